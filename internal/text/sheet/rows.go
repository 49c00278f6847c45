package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A Row is one that is not empty. Its cells have no space around them.
type Row struct {
	Line  int
	Cells []string

	header *header
	all    []string // In the file's order.
	quoted []bool
}

var total = regexp.MustCompile(`(?i)^((grand )?totals?|sum):?$`)

// IsTotal reports whether a cell is the label of a row that adds up the others.
func IsTotal(cell string) bool { return total.MatchString(cell) }

// Other returns the row's cell in a column that is not wanted.
func (r Row) Other(o Other) string {
	if o.at >= len(r.all) {
		return ""
	}
	return trim(r.all[o.at])
}

// Longer returns what else a wanted cell could be, if the commas after it were typed as part of it and the row's last cells left out.
func (r Row) Longer(column int) (texts []string) {
	const most = 6 // Commas in a number.
	h, at := r.header, r.header.places[column]
	if h.separator != ',' || at < h.lastDistinct() {
		return nil
	}
	for text, next := r.Cells[column], at+1; next < len(r.all) && next <= at+most && !r.quoted[at] && !r.quoted[next]; next++ {
		text += "," + trim(r.all[next])
		texts = append(texts, text)
	}
	return texts
}

// lastDistinct is the place up to which a cell too many, or too few, would be noticed. It may be -1.
func (h *header) lastDistinct() int {
	last := -1
	for i, c := range h.Columns {
		if c.Distinct {
			last = max(last, h.places[i])
		}
	}
	return last
}

// mayBeShort reports whether a row's required cells are in their places, whichever others it has left out.
func (h *header) mayBeShort() bool {
	from := h.lastDistinct()
	last, required := from, 0
	for i, c := range h.Columns {
		if c.Required && h.places[i] > from {
			last, required = max(last, h.places[i]), required+1
		}
	}
	return last-from == required
}

func (h *header) wanted(all []string) []string {
	cells := make([]string, len(h.places))
	for i, at := range h.places {
		if 0 <= at && at < len(all) {
			cells[i] = trim(all[at])
		}
	}
	return cells
}

// split reads one line by itself. If its quotation marks do not pair up, they count for nothing.
func (h *header) split(line string) []string {
	if cells, err := reader(line, h.separator).Read(); err == nil {
		return cells
	}
	return strings.Split(strings.ReplaceAll(line, `"`, ""), string(h.separator))
}

func (h *header) looksLikeRow(line string) bool { return h.IsRow(h.wanted(h.split(line))) }

// swallows reports whether a record's quotation marks were not meant as a pair, as ditto marks are not.
func (h *header) swallows(record string, cells []string) bool {
	separator := string(h.separator)
	ditto := func(cell string) bool {
		cell = strings.Trim(cell, " ")
		return cell == separator || strings.Contains(cell, "\n") && strings.Contains(cell, separator) && strings.IndexAny(cell, "\n"+separator) == 0
	}
	rows := 0
	if record = strings.Trim(record, "\n"); strings.Contains(record, "\n") {
		for line := range strings.SplitSeq(record, "\n") {
			if h.looksLikeRow(line) || h.looksLikeRow(withoutLastQuote(line)) {
				rows++
			}
		}
	}
	return rows > 1 || slices.ContainsFunc(cells, ditto)
}

func withoutLastQuote(line string) string {
	if at := strings.LastIndexByte(line, '"'); at >= 0 {
		return line[:at] + line[at+1:]
	}
	return line
}

func (h *header) rows(text string) (rows []Row, _ error) {
	width, start, lines := len(h.headings), 0, 0 // The text before start has so many lines.
	for r := reader(text, h.separator); ; {
		cells, err := r.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d has a stray quotation mark: put the whole cell in quotation marks, and double any within it", h.line+bad.StartLine)
		} else if err != nil {
			break
		}
		record := text[start:r.InputOffset()]
		line, _ := r.FieldPos(0)
		row := Row{Line: h.line + line, Cells: h.wanted(cells), header: h, all: cells, quoted: quoted(r, len(cells), record, lines)}
		start, lines = start+len(record), lines+strings.Count(record, "\n")
		switch {
		case trim(strings.Join(cells, "")) == "":
			continue
		case slices.EqualFunc(cells, h.headings, func(a, b string) bool { return strings.EqualFold(trim(a), trim(b)) }):
			continue // As on each page of a report.
		case h.isHeader(cells):
			return nil, fmt.Errorf("line %d is another header than the one on line %d: put each table in a file of its own", row.Line, h.line)
		case h.swallows(record, cells):
			return nil, fmt.Errorf("line %d has a quotation mark that takes in the cells or rows after it: write a ditto mark out, and keep each row on one line", row.Line)
		case len(cells) > width:
			return nil, fmt.Errorf("line %d has %d cells, and the header has %d: put any cell with %q in quotation marks", row.Line, len(cells), width, h.separator)
		case len(cells) < width && !strings.HasSuffix(record, "\n"):
			return nil, fmt.Errorf("line %d stops after %d of its %d cells: the file may have been cut short", row.Line, len(cells), width)
		case len(cells) < width && !h.mayBeShort():
			return nil, fmt.Errorf("line %d has only %d of its %d cells, and does not show which it lacks: write a %q for each empty one", row.Line, len(cells), width, h.separator)
		case len(rows) == MaxRows:
			return nil, fmt.Errorf("it has more than %d rows: split it", MaxRows)
		}
		rows = append(rows, row)
	}
	if len(rows) == 0 {
		return nil, errors.New("it has no rows below its header")
	}
	return rows, nil
}

func (h *header) isHeader(cells []string) bool {
	other, _ := h.header(cells)
	return other != nil
}

// quoted says which cells were in quotation marks, of the record that was just read after so many lines.
func quoted(r *csv.Reader, cells int, record string, before int) []bool {
	is := make([]bool, cells)
	if strings.Contains(record, `"`) {
		lines := strings.Split(record, "\n")
		for i := range is {
			line, column := r.FieldPos(i)
			text := lines[line-before-1]
			is[i] = column <= len(text) && text[column-1] == '"'
		}
	}
	return is
}
