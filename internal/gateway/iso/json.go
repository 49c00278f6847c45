package iso

import (
	"maps"
	"slices"
	"strings"
)

// Value is an element as JSON has it, which takes about half the bytes, and shows names as they are to a firm that screens them.
// It is an object of the children, with a list for a name that is repeated, or else the text. An amount is as in "EUR 12.50".
func (e *Element) Value() any {
	if e.Currency != "" {
		return e.Currency + " " + e.Text
	} else if e.Children == nil {
		return e.Text
	}
	object := map[string]any{}
	for _, c := range e.Children {
		switch earlier := object[c.Name].(type) {
		case nil:
			object[c.Name] = c.Value()
		case []any:
			object[c.Name] = append(earlier, c.Value())
		default:
			object[c.Name] = []any{earlier, c.Value()}
		}
	}
	return object
}

// FromValue undoes Value. Its result is a stranger's until it has been rebuilt.
func (s Shape) FromValue(name string, value any) *Element {
	e := &Element{Name: name}
	switch value := value.(type) {
	case string:
		if e.Text = value; s == amount {
			e.Currency, e.Text, _ = strings.Cut(value, " ")
		}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			p, _ := rules()[s].part(name)
			list, repeated := value[name].([]any)
			if !repeated {
				list = []any{value[name]}
			}
			for _, one := range list {
				e.Children = append(e.Children, p.shape.FromValue(name, one))
			}
		}
	default:
		e.Children = []*Element{{Name: "(neither text nor an object)"}}
	}
	return e
}
