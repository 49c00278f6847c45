package ration

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/protocol"
)

// A tally has this many pages, of this many parties: 384 kB at most. When a page
// is full, its smaller half is forgotten.
const pages, perPage = 128, 256

// A tally keeps a number for each party, which fades with time. The numbers
// rank parties and are never money, so they need not be exact.
type tally struct {
	secret   protocol.Hash // Or a wallet could choose pseudonyms that crowd one page.
	halfLife time.Duration
	at       protocol.Instant // Each value is kept as what it would have been then.
	pages    [pages]*page
}

// A page's lines are used from the first, and end at the first party that is zero.
type page struct {
	parties [perPage]uint64
	values  [perPage]float32
}

func (t *tally) party(k key) uint64 {
	data := append(make([]byte, 0, 128), t.secret[:]...)
	data = binary.BigEndian.AppendUint64(append(data, byte(k.kind)), k.pseudonym)
	sum := sha256.Sum256(append(data, k.name...))
	return max(binary.BigEndian.Uint64(sum[:]), 1)
}

// worth is what is left by now of a value of one.
func (t *tally) worth(now protocol.Instant) float64 {
	return math.Exp2(-float64(max(now.Sub(t.at), 0)) / float64(t.halfLife))
}

// find returns a party's value, or nil.
func (t *tally) find(party uint64) *float32 {
	if p := t.pages[party%pages]; p != nil {
		for i, other := range &p.parties {
			if other == party {
				return &p.values[i]
			} else if other == 0 {
				break
			}
		}
	}
	return nil
}

func (t *tally) insert(party uint64, value float32) {
	p := t.pages[party%pages]
	if p == nil {
		p = new(page)
		t.pages[party%pages] = p
	}
	i := slices.Index(p.parties[:], 0)
	if i < 0 {
		sorted := p.values
		slices.Sort(sorted[:])
		i = p.keepAbove(sorted[perPage/2])
	}
	p.parties[i], p.values[i] = party, value
}

// keepAbove forgets the other parties, and returns how many are left.
func (p *page) keepAbove(least float32) (n int) {
	for i, value := range p.values {
		if value > least {
			p.parties[n], p.values[n] = p.parties[i], value
			n++
		}
	}
	clear(p.parties[n:])
	clear(p.values[n:])
	return n
}

// age brings the values up to date once in a few half-lives, and forgets those that have faded away.
func (t *tally) age(now protocol.Instant) {
	if now.Sub(t.at).Abs() < 4*t.halfLife { // The clock may have been put back.
		return
	}
	worth := float32(t.worth(now))
	t.at = now
	for i, p := range t.pages {
		if p == nil {
			continue
		}
		for j := range p.values {
			p.values[j] *= worth
		}
		if p.keepAbove(1) == 0 {
			t.pages[i] = nil
		}
	}
}

func (t *tally) get(now protocol.Instant, k key) float64 {
	if v := t.find(t.party(k)); v != nil {
		return float64(*v) * t.worth(now)
	}
	return 0
}

func (t *tally) add(now protocol.Instant, k key, value float64) {
	if value <= 0 {
		return
	}
	t.age(now)
	party, more := t.party(k), float32(value/t.worth(now))
	if v := t.find(party); v != nil {
		*v += more
	} else {
		t.insert(party, more)
	}
}

// take subtracts as much of a value as there is, and returns the rest.
func (t *tally) take(now protocol.Instant, k key, value float64) (rest float64) {
	if value <= 0 {
		return 0
	}
	t.age(now)
	v := t.find(t.party(k))
	if v == nil {
		return value
	}
	worth := t.worth(now)
	has := float64(*v) * worth
	*v = float32(max(has-value, 0) / worth)
	return max(value-has, 0)
}
