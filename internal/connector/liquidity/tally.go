package liquidity

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// A tally has this many pages, of this many parties: 384 kB at most. When a page
// is full, its smaller half is forgotten.
const pages, perPage = 64, 512

// A tally keeps a number for each party, which fades with time. The numbers
// rank parties and are never money, so they need not be exact.
type tally struct {
	secret   protocol.Hash // Or a wallet could choose pseudonyms that fill one page.
	halfLife time.Duration
	at       protocol.Instant // Each value is kept as what it would have been then.
	pages    [pages]page
}

type page struct {
	parties []uint64
	values  []float32
}

func (t *tally) party(k key) uint64 {
	data := append(make([]byte, 0, 128), t.secret[:]...)
	data = binary.BigEndian.AppendUint64(append(data, byte(k.kind), byte(k.class)), k.pseudonym)
	sum := sha256.Sum256(append(data, k.name...))
	return binary.BigEndian.Uint64(sum[:])
}

// worth is what is left by now of a value of one.
func (t *tally) worth(now protocol.Instant) float64 {
	return math.Exp2(-float64(max(now.Sub(t.at), 0)) / float64(t.halfLife))
}

// find returns a party's value, or nil.
func (t *tally) find(party uint64) *float32 {
	p := &t.pages[party%pages]
	if i := slices.Index(p.parties, party); i >= 0 {
		return &p.values[i]
	}
	return nil
}

func (t *tally) insert(party uint64, value float32) {
	p := &t.pages[party%pages]
	if p.parties == nil {
		*p = page{make([]uint64, 0, perPage), make([]float32, 0, perPage)}
	} else if len(p.parties) == perPage {
		p.keepAbove(slices.Sorted(slices.Values(p.values))[perPage/2])
	}
	p.parties, p.values = append(p.parties, party), append(p.values, value)
}

// keepAbove forgets the other parties.
func (p *page) keepAbove(least float32) {
	kept := page{p.parties[:0], p.values[:0]}
	for i, value := range p.values {
		if value > least {
			kept = page{append(kept.parties, p.parties[i]), append(kept.values, value)}
		}
	}
	*p = kept
}

// age brings the values up to date once in a few half-lives, and forgets those that have faded away.
func (t *tally) age(now protocol.Instant) {
	if now.Sub(t.at).Abs() < 4*t.halfLife { // The clock may have been put back.
		return
	}
	worth := float32(t.worth(now))
	t.at = now
	for i := range t.pages {
		p := &t.pages[i]
		for j := range p.values {
			p.values[j] *= worth
		}
		if p.keepAbove(1); len(p.parties) == 0 {
			*p = page{}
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
