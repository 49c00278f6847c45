package sheet

import (
	"encoding/csv"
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

// A Layout is what a reader wants of a file.
type Layout struct {
	Columns []Column
	// IsRow reports whether some cells, one for each column, may be meant as a row, even a mistyped one.
	// Such a line is never taken for a title, or for part of another row's cell.
	IsRow func(cells []string) bool
}

// A Column is one that a reader wants. Its names are in lower case, and the first is the usual one.
type Column struct {
	Names    []string
	Required bool
	Distinct bool // The reader would refuse another column's cell in its place.
}

// A Table has the wanted columns of a file, in the order in which they were asked for.
type Table struct {
	Rows       []Row
	Units      []string // What each column's heading has in brackets, as in "Amount (KES)".
	Separator  rune
	HeaderLine int
	Titles     []Title
	Others     []Other
}

// A Title is a line above the header.
type Title struct {
	Line int
	Text string
}

// An Other is a column that is not wanted, and has a heading or some text.
type Other struct {
	Heading string
	at      int
}

func (o Other) String() string {
	if o.Heading == "" {
		return fmt.Sprintf("column %d (no heading)", o.at+1)
	}
	return fmt.Sprintf("the column %q", o.Heading)
}

// Ignored names all that the file has beside its wanted cells. A reader must tell its user.
func (t *Table) Ignored() (parts []string) {
	for _, title := range t.Titles {
		parts = append(parts, fmt.Sprintf("the title %.40q on line %d", title.Text, title.Line))
	}
	for _, other := range t.Others {
		parts = append(parts, other.String())
	}
	return parts
}

// Open reads a CSV file whose header names the required columns. An error names the file, and the line if it can.
func Open(path string, layout Layout) (*Table, error) {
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
	t, err := parse(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)), layout)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

func parse(text string, layout Layout) (*Table, error) {
	if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
		line := slices.IndexFunc(strings.Split(text, "\n"), func(l string) bool { return !utf8.ValidString(l) || strings.Contains(l, "\x00") })
		return nil, fmt.Errorf("line %d is not text in UTF-8: save the file as \"CSV UTF-8\"", line+1)
	}
	lines := strings.SplitN(text, "\n", maxTitles+1)
	for i, line := range lines[:min(len(lines), maxTitles)] {
		for _, separator := range ",;\t|" {
			headings, _ := reader(line, separator).Read() // A title may be anything.
			if h, err := layout.header(headings); err != nil {
				return nil, fmt.Errorf("line %d: %w", i+1, err)
			} else if h != nil {
				h.line, h.separator = i+1, separator
				return h.table(lines[:i], strings.Join(lines[i+1:], "\n"))
			}
		}
	}
	var required []string
	for _, c := range layout.Columns {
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

// A header says where a file has each column.
type header struct {
	Layout
	line      int
	separator rune
	headings  []string
	places    []int // Of each wanted column, or -1.
	units     []string
}

// nameOf splits a heading into its words, in lower case, and what it has in brackets.
func nameOf(heading string) (name, unit string) {
	name = trim(heading)
	if parts := withUnit.FindStringSubmatch(name); parts != nil {
		name, unit = parts[1], trim(parts[2])
	}
	return strings.Join(strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return unicode.IsSpace(r) || r == '_' || r == '-' }), " "), unit
}

// header returns nil if some headings lack a required column.
func (l Layout) header(headings []string) (h *header, twice error) {
	h = &header{Layout: l, headings: headings, places: slices.Repeat([]int{-1}, len(l.Columns)), units: make([]string, len(l.Columns))}
	for at, heading := range headings {
		name, unit := nameOf(heading)
		switch i := slices.IndexFunc(l.Columns, func(c Column) bool { return slices.Contains(c.Names, name) }); {
		case i < 0:
		case h.places[i] >= 0:
			twice = fmt.Errorf("both %q and %q could be the %s: rename one", headings[h.places[i]], heading, l.Columns[i].Names[0])
		default:
			h.places[i], h.units[i] = at, unit
		}
	}
	for i, c := range l.Columns {
		if c.Required && h.places[i] < 0 {
			return nil, nil
		}
	}
	return h, twice
}

// table accounts for every line and column of a file.
func (h *header) table(above []string, below string) (t *Table, err error) {
	t = &Table{Units: h.units, Separator: h.separator, HeaderLine: h.line}
	for i, line := range above {
		if h.looksLikeRow(line) {
			return nil, fmt.Errorf("line %d looks like a row, but is above the header on line %d: move the header to the top, or remove the line", i+1, h.line)
		}
		if text := trim(strings.Join(h.split(line), " ")); text != "" && !strings.EqualFold(text, "sep=") {
			t.Titles = append(t.Titles, Title{i + 1, text})
		}
	}
	if t.Rows, err = h.rows(below); err != nil {
		return nil, err
	}
	for at, heading := range h.headings {
		other := Other{trim(heading), at}
		if !slices.Contains(h.places, at) && (other.Heading != "" || slices.ContainsFunc(t.Rows, func(r Row) bool { return r.Other(other) != "" })) {
			t.Others = append(t.Others, other)
		}
	}
	return t, nil
}
