package iso

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"
)

const (
	// MaxSize bounds the bytes of a message, with its envelope.
	MaxSize  = 1 << 20
	maxDepth = 32
)

// A Fault is why a message cannot be read.
type Fault struct{ Code, Words string }

// Faultf makes one.
func Faultf(code, format string, args ...any) *Fault {
	return &Fault{code, fmt.Sprintf(format, args...)}
}

// Read returns the kind and the body of the one Document in a message, whatever envelope is around that.
func Read(data []byte) (kind string, body *Element, _ *Fault) {
	switch {
	case len(data) > MaxSize:
		return "", nil, Faultf("too_large", "the message has more than %d bytes", MaxSize)
	case !utf8.Valid(data), bytes.IndexByte(data, 0) >= 0:
		return "", nil, Faultf("not_utf8", "the message must be text in UTF-8")
	}
	var r reader
	d := xml.NewDecoder(bytes.NewReader(data))
	d.CharsetReader = func(string, io.Reader) (io.Reader, error) { return nil, errCharset }
	for {
		token, err := d.Token()
		if errors.Is(err, errCharset) {
			return "", nil, Faultf("not_utf8", "the message declares another encoding than UTF-8")
		} else if err == io.EOF {
			break
		} else if err != nil {
			return "", nil, Faultf("malformed", "%v", err)
		}
		if fault := r.take(token); fault != nil {
			return "", nil, fault
		}
	}
	switch {
	case r.document == nil:
		return "", nil, Faultf("malformed", "there is no Document in a namespace that begins with %s", namespace)
	case len(r.document.Children) != 1:
		return "", nil, Faultf("malformed", "the Document must have one element, and has %d", len(r.document.Children))
	}
	return r.space[len(namespace):], r.document.Children[0], nil
}

var errCharset = errors.New("it is not UTF-8")

type reader struct {
	document *Element
	space    string     // Its namespace.
	open     []*Element // It, and those within it.
	text     []byte     // Since the last tag.
	depth    int        // With the envelope's.
}

func (r *reader) take(token xml.Token) *Fault {
	switch t := token.(type) {
	case xml.Directive:
		return Faultf("doctype", "a DOCTYPE is not allowed")
	case xml.CharData:
		r.text = append(r.text, t...)
	case xml.StartElement:
		if r.depth++; r.depth > maxDepth {
			return Faultf("too_deep", "elements are nested more than %d deep", maxDepth)
		}
		return r.start(t)
	case xml.EndElement:
		if r.depth--; len(r.open) == 0 {
			return nil
		}
		if e := r.open[len(r.open)-1]; e.Children == nil {
			e.Text, r.text = string(r.text), r.text[:0]
		}
		fault := r.between()
		r.open = r.open[:len(r.open)-1]
		return fault
	}
	return nil
}

// between refuses text beside elements, which would be lost.
func (r *reader) between() *Fault {
	stray := len(r.open) > 0 && trim(string(r.text)) != ""
	if r.text = r.text[:0]; stray {
		return Faultf("malformed", "%.40s has both text and elements", r.open[len(r.open)-1].Name)
	}
	return nil
}

func (r *reader) start(t xml.StartElement) *Fault {
	if fault := r.between(); fault != nil {
		return fault
	}
	e := &Element{Name: t.Name.Local}
	for _, a := range t.Attr {
		if a.Name == (xml.Name{Local: "Ccy"}) {
			if e.Currency != "" {
				return Faultf("malformed", "%.40s has two currencies", e.Name)
			}
			e.Currency = a.Value
		}
	}
	switch {
	case len(r.open) > 0:
		if t.Name.Space != r.space {
			e.Name = "foreign:" + e.Name // So no path finds it.
		}
		parent := r.open[len(r.open)-1]
		parent.Children, r.open = append(parent.Children, e), append(r.open, e)
	case e.Name != "Document" || !strings.HasPrefix(t.Name.Space, namespace):
	case r.document != nil:
		return Faultf("malformed", "the message has more than one Document")
	default:
		r.document, r.space, r.open = e, t.Name.Space, []*Element{e}
	}
	return nil
}
