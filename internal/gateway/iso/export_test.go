package iso

import (
	"math/rand/v2"
	"strconv"
	"strings"
)

// candidates has texts at the edges of what the shapes allow, and beyond them.
var candidates = strings.Fields(`0 1 true +1 -1 1. .5 . 1.12345 1.123456 0.1234567891 12345678901 123456789012 999999999999999999 1999999999999999999 00000000000000000000001.0
	1e3 2024-02-29 2023-02-29 0000-01-01 2024-01-01Z 2024-01-01+14:00 2024-01-01-14:01 2024-01-01+13:60 2024-1-1 DE de EUR AAAADEFF AAAADEFFXXX AAAADEFFX DE00x AB1c
	+49-(0)30 529900T8BM49AURSDO55 8a562c67-ca16-48ba-b074-65581be6f011`)

// Make returns an element that a shape allows.
func (s Shape) Make(name string, random *rand.Rand) *Element {
	e, r := &Element{Name: name}, rules()[s]
	if most, err := strconv.Atoi(string(s)); err == nil {
		e.Text = string([]rune(strings.Repeat("😀<\r é&", most))[:most])
		return e
	} else if s == amount {
		e.Currency = "EUR"
	}
	texts := candidates
	if r.pattern != nil {
		texts = append(strings.Split(strings.Trim(r.pattern.String(), "^()$"), "|"), append(texts, "MM12", "QTR4")...)
	}
	for r.parts == nil && !s.Allows(e.Text) {
		e.Text = texts[random.IntN(len(texts))]
	}
	chosen := random.IntN(max(len(r.parts), 1))
	for i, p := range r.parts {
		count := p.least
		if r.choice && i == chosen || !r.choice && random.IntN(2) == 0 {
			count = map[bool]int{true: p.most, false: 2}[p.most <= 10]
		}
		for range count {
			e.Children = append(e.Children, p.shape.Make(p.name, random))
		}
	}
	return e
}
