package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/relay/internal/config"
)

const (
	// MaxBytes and MaxRows bound a file, all of which is read before any of it is acted on.
	MaxBytes = 256 << 20
	MaxRows  = 1_000_000
	// The header may follow so many lines of titles.
	maxTitles = 50
)

// A Column is one that a reader wants. Its names are in lower case, and the first is the usual one.
type Column struct {
	Names    []string
	Required bool
}

// A Table has the wanted columns of a file, in the order in which they were asked for.
type Table struct {
	Rows      []Row
	Units     []string // What each column's heading has in brackets, as in "Amount (KES)".
	Ignored   []string // The other columns' headings.
	Separator rune
}

// A Row is one that is not empty. Its cells have no space around them.
type Row struct {
	Line  int
	Cells []string
}

// Open reads a CSV file whose header names the required columns. An error names the file, and the line if it can.
func Open(path string, columns []Column) (*Table, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxBytes+1))
	if len(data) > MaxBytes {
		err = fmt.Errorf("it is larger than %d MiB: split it", MaxBytes>>20)
	}
	if err == nil {
		data, err = config.Text(data)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	t, err := parse(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)), columns)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

func parse(text string, columns []Column) (*Table, error) {
	if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
		line := slices.IndexFunc(strings.Split(text, "\n"), func(l string) bool { return !utf8.ValidString(l) || strings.Contains(l, "\x00") })
		return nil, fmt.Errorf("line %d is not text in UTF-8: save the file as \"CSV UTF-8\"", line+1)
	}
	for line, rest := 1, text; line <= maxTitles && rest != ""; line++ {
		var header string
		header, rest, _ = strings.Cut(rest, "\n")
		for _, separator := range ",;\t|" {
			headings, _ := reader(header, separator).Read() // A title may be anything.
			t := &Table{Separator: separator}
			if places, err := t.place(headings, columns); err != nil {
				return nil, fmt.Errorf("line %d: %w", line, err)
			} else if places != nil {
				return t, t.read(rest, line, len(headings), places)
			}
		}
	}
	var required []string
	for _, c := range columns {
		if c.Required {
			required = append(required, c.Names[0])
		}
	}
	return nil, fmt.Errorf("it has no header: begin it with the line %q", strings.Join(required, ","))
}

func reader(text string, separator rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t'
	return r
}

var withUnit = regexp.MustCompile(`^(.*?)\s*[(\[](.*)[)\]]$`)

// trim also takes off what cannot be seen, and comes with text that is copied from a web page.
func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

// place finds each column among some headings, or gives it -1. It returns nil if they lack a required one.
func (t *Table) place(headings []string, columns []Column) (places []int, twice error) {
	places, t.Units = slices.Repeat([]int{-1}, len(columns)), make([]string, len(columns))
	for at, heading := range headings {
		name, unit := trim(heading), ""
		if parts := withUnit.FindStringSubmatch(name); parts != nil {
			name, unit = parts[1], trim(parts[2])
		}
		name = strings.Join(strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return unicode.IsSpace(r) || r == '_' || r == '-' }), " ")
		switch i := slices.IndexFunc(columns, func(c Column) bool { return slices.Contains(c.Names, name) }); {
		case name == "":
		case i < 0:
			t.Ignored = append(t.Ignored, trim(heading))
		case places[i] >= 0:
			twice = fmt.Errorf("both %q and %q could be the %s: rename one", headings[places[i]], heading, columns[i].Names[0])
		default:
			places[i], t.Units[i] = at, unit
		}
	}
	for i, c := range columns {
		if c.Required && places[i] < 0 {
			return nil, nil
		}
	}
	return places, twice
}

func (t *Table) read(text string, headerLine, width int, places []int) error {
	for r := reader(text, t.Separator); ; {
		cells, err := r.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d has a stray quotation mark: put the whole cell in quotation marks, and double any within it", headerLine+bad.StartLine)
		} else if err != nil {
			break
		}
		line, _ := r.FieldPos(0)
		row := Row{headerLine + line, make([]string, len(places))}
		switch {
		case trim(strings.Join(cells, "")) == "":
			continue
		case len(cells) > width:
			return fmt.Errorf("line %d has %d cells, and the header has %d: put any cell with %q in quotation marks", row.Line, len(cells), width, t.Separator)
		case len(cells) < width && int(r.InputOffset()) == len(text) && !strings.HasSuffix(text, "\n"):
			return fmt.Errorf("line %d stops after %d of its %d cells: the file may have been cut short", row.Line, len(cells), width)
		case len(t.Rows) == MaxRows:
			return fmt.Errorf("it has more than %d rows: split it", MaxRows)
		}
		for i, at := range places {
			if 0 <= at && at < len(cells) {
				row.Cells[i] = trim(cells[at])
			}
		}
		t.Rows = append(t.Rows, row)
	}
	if len(t.Rows) == 0 {
		return errors.New("it has no rows below its header")
	}
	return nil
}
