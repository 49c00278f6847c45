// Package iso reads and writes the XML of ISO 20022, and knows the shape of the parts that a gateway passes on.
// An element is read by path and written in order, so one type serves every message and version.
package iso

import (
	"bytes"
	"encoding/xml"
	"slices"
	"strings"
)

const namespace = "urn:iso:std:iso:20022:tech:xsd:"

// An Element has either text or children. Nil stands for one that is absent, and every method takes that.
type Element struct {
	Name, Text string
	Currency   string // Of an amount. No other attribute means anything.
	Children   []*Element
}

// All returns the children that have a name.
func (e *Element) All(name string) (all []*Element) {
	if e != nil {
		for _, c := range e.Children {
			if c.Name == name {
				all = append(all, c)
			}
		}
	}
	return all
}

// At follows a path such as "PmtId/UETR". It never chooses among elements of one name, and is then nil.
func (e *Element) At(path string) *Element {
	for name := range strings.SplitSeq(path, "/") {
		all := e.All(name)
		if len(all) != 1 {
			return nil
		}
		e = all[0]
	}
	return e
}

// Get is the text at the first of some paths that exists, without the spaces around it.
func (e *Element) Get(paths ...string) string {
	for _, path := range paths {
		if found := e.At(path); found != nil {
			return trim(found.Text)
		}
	}
	return ""
}

func trim(text string) string { return strings.Trim(text, " \t\r\n") }

// Without returns a copy that lacks the children of some names.
func (e *Element) Without(names ...string) *Element {
	if e == nil {
		return nil
	}
	named := func(c *Element) bool { return slices.Contains(names, c.Name) }
	return &Element{Name: e.Name, Children: slices.DeleteFunc(slices.Clone(e.Children), named)}
}

// With returns a copy in which some children take the place of any that have their names.
func (e *Element) With(children ...*Element) *Element {
	for _, c := range children {
		if c != nil {
			e = e.Without(c.Name)
			e.Children = append(e.Children, c)
		}
	}
	return e
}

// New nests elements along a path. It is nil if it would be empty, since no schema allows empty text.
func New(path string, children ...*Element) *Element {
	children = slices.DeleteFunc(slices.Clone(children), func(c *Element) bool { return c == nil })
	if len(children) == 0 {
		return nil
	}
	return nest(path, Element{Children: children})
}

// Text is New for an element that has text.
func Text(path, text string) *Element {
	if text == "" {
		return nil
	}
	return nest(path, Element{Text: text})
}

func nest(path string, inner Element) *Element {
	name, rest, nested := strings.Cut(path, "/")
	if nested {
		return &Element{Name: name, Children: []*Element{nest(rest, inner)}}
	}
	inner.Name = name
	return &inner
}

// Lines puts text into as many elements as it takes, of so many characters each.
func Lines(name, text string, width int) (lines []*Element) {
	for line := range slices.Chunk([]rune(text), width) {
		lines = append(lines, Text(name, string(line)))
	}
	return lines
}

// Writable reports whether XML can hold a text. Any other is written with U+FFFD for what it cannot.
func Writable(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xFFFE || r == 0xFFFF })
}

func (e *Element) write(b *bytes.Buffer) {
	escape := func(text string) { _ = xml.EscapeText(b, []byte(text)) } // A buffer takes everything.
	if b.WriteString("<" + e.Name); e.Currency != "" {
		b.WriteString(` Ccy="`)
		escape(e.Currency)
		b.WriteByte('"')
	}
	b.WriteByte('>')
	escape(e.Text)
	for _, c := range e.Children {
		c.write(b)
	}
	b.WriteString("</" + e.Name + ">")
}

// Document writes a message of some kind, such as "pacs.002.001.10".
func Document(kind string, body *Element) string {
	b := bytes.NewBufferString(xml.Header + `<Document xmlns="` + namespace + kind + `">`)
	body.write(b)
	b.WriteString("</Document>\n")
	return b.String()
}
