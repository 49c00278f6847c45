package iso

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"
)

// A Shape names what an element may be. shapes.go has them all.
type Shape string

// Those that other packages need. Transfer and Return are the transactions of a pacs.008 and a pacs.004.
const (
	Transfer Shape = "Transfer"
	Return   Shape = "Return"
	UETR     Shape = "UETR"
	BIC      Shape = "BIC"
	Currency Shape = "Currency"
	Ref      Shape = "35"
	amount   Shape = "amount"
)

type rule struct {
	parts   []part
	choice  bool
	pattern *regexp.Regexp
}

type part struct {
	name        string
	shape       Shape
	least, most int
}

var rules = sync.OnceValue(func() map[Shape]rule {
	all := map[Shape]rule{}
	for line := range strings.Lines(shapes) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		var r rule
		for _, word := range words[1:] {
			if word == "|" {
				r.choice = true
			} else if word[0] == '~' {
				r.pattern = regexp.MustCompile("^(" + word[1:] + ")$")
			} else {
				r.parts = append(r.parts, partOf(word, r.choice))
			}
		}
		all[Shape(words[0])] = r
	}
	return all
})

func partOf(word string, optional bool) part {
	name, shape, _ := strings.Cut(word, ":")
	p := part{name: name, shape: Shape(shape), least: 1, most: 1}
	if i := strings.IndexAny(name, "?*+"); i >= 0 {
		if p.name, optional = name[:i], name[i] != '+'; name[i] != '?' {
			p.most = math.MaxInt
		}
		if most, err := strconv.Atoi(name[i+1:]); err == nil {
			p.most = most
		}
	}
	if optional {
		p.least = 0
	}
	return p
}

func (r rule) part(name string) (part, bool) {
	if i := slices.IndexFunc(r.parts, func(p part) bool { return p.name == name }); i >= 0 {
		return r.parts[i], true
	}
	return part{}, false
}

// Allows reports whether an element of this shape may have a text.
func (s Shape) Allows(text string) bool {
	if most, err := strconv.Atoi(string(s)); err == nil {
		return text != "" && utf8.RuneCountInString(text) <= most && Writable(text)
	}
	number := func(total, decimals int) bool {
		whole, fraction, ok := digits(text)
		return ok && len(text) <= 24 && len(whole+fraction) <= total && len(fraction) <= decimals // Some readers take no more characters.
	}
	switch s {
	case amount:
		return number(18, MaxScale)
	case "rate":
		return number(11, 10)
	case "date":
		return isDate(text)
	}
	return rules()[s].pattern.MatchString(text)
}

// Rebuild returns a copy of an element that has only what the shape allows, in the shape's order.
// It leaves nothing out: what has no place there is an error, which names its path.
func (s Shape) Rebuild(e *Element) (*Element, error) {
	built, err := s.rebuild(e)
	if err != nil {
		return nil, fmt.Errorf("%s%w", e.Name, err)
	}
	return built, nil
}

func (s Shape) rebuild(e *Element) (*Element, error) {
	r, built := rules()[s], &Element{Name: e.Name}
	if s == amount && !Currency.Allows(e.Currency) || s != amount && e.Currency != "" {
		return nil, errors.New(" has a wrong Ccy, or none")
	}
	if r.parts == nil {
		if built.Text, built.Currency = e.Text, e.Currency; s[0] > '9' { // Only free text keeps its spaces.
			built.Text = trim(e.Text)
		}
		if e.Children != nil || !s.Allows(built.Text) {
			return nil, fmt.Errorf(" is empty, too long or not allowed: %.40q", e.Text)
		}
		return built, nil
	}
	for _, c := range e.Children {
		if _, known := r.part(c.Name); !known {
			return nil, fmt.Errorf("/%.40s cannot be passed on", c.Name)
		}
	}
	switch {
	case trim(e.Text) != "":
		return nil, errors.New(" must have elements, and not text")
	case r.choice && len(e.Children) != 1:
		return nil, errors.New(" must have exactly one element")
	}
	for _, p := range r.parts {
		all := e.All(p.name)
		if len(all) < p.least {
			return nil, fmt.Errorf("/%s is missing", p.name)
		} else if len(all) > p.most {
			return nil, fmt.Errorf("/%s comes too often", p.name)
		}
		for _, c := range all {
			child, err := p.shape.Rebuild(c)
			if err != nil {
				return nil, fmt.Errorf("/%w", err)
			}
			built.Children = append(built.Children, child)
		}
	}
	return built, nil
}
