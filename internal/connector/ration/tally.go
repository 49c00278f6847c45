package ration

import (
	"math"
	"slices"
	"time"

	"example.com/relay/internal/protocol"
)

// maxEntries bounds a tally. When it is full, the smaller half is forgotten.
const maxEntries = 1 << 15

// A tally keeps a number for each party, which fades with time. The numbers
// rank parties and are never money, so they need not be exact.
type tally struct {
	halfLife time.Duration
	origins  map[origin]map[uint64]entry // By pseudonym. Under whole keys they took three times the memory.
	size     int
}

// An origin is what the keys of one wallet's senders, or of its receivers, have in common.
type origin struct {
	name string
	kind Kind
}

func (k key) origin() origin { return origin{k.name, k.kind} }

type entry struct {
	value float64
	at    protocol.Instant
}

func newTally(halfLife time.Duration) tally {
	return tally{halfLife: halfLife, origins: map[origin]map[uint64]entry{}}
}

func (t *tally) faded(now protocol.Instant, e entry) float64 {
	if e.value == 0 || now <= e.at {
		return e.value
	}
	return e.value * math.Exp2(-float64(now.Sub(e.at))/float64(t.halfLife))
}

func (t *tally) get(now protocol.Instant, k key) float64 {
	return t.faded(now, t.origins[k.origin()][k.pseudonym])
}

func (t *tally) set(o origin, pseudonym uint64, e entry) {
	entries := t.origins[o]
	if entries == nil {
		entries = map[uint64]entry{}
		t.origins[o] = entries
	}
	before := len(entries)
	entries[pseudonym] = e
	t.size += len(entries) - before
}

func (t *tally) add(now protocol.Instant, k key, value float64) {
	if value <= 0 {
		return
	}
	t.set(k.origin(), k.pseudonym, entry{t.get(now, k) + value, now})
	if t.size > maxEntries {
		t.thin(now)
	}
}

// take subtracts as much of a value as there is, and returns the rest.
func (t *tally) take(now protocol.Instant, k key, value float64) (rest float64) {
	if value <= 0 {
		return 0
	}
	has := t.get(now, k)
	if has > value {
		t.set(k.origin(), k.pseudonym, entry{has - value, now})
		return 0
	}
	if has > 0 {
		delete(t.origins[k.origin()], k.pseudonym)
		t.size--
	}
	return value - has
}

// thin drops all that is not above the median, whatever order the maps are in.
// It makes new maps, since a map never gives memory back.
func (t *tally) thin(now protocol.Instant) {
	values := make([]float64, 0, t.size)
	for _, entries := range t.origins {
		for _, e := range entries {
			values = append(values, t.faded(now, e))
		}
	}
	slices.Sort(values)
	kept := newTally(t.halfLife)
	for o, entries := range t.origins {
		for pseudonym, e := range entries {
			if t.faded(now, e) > values[len(values)/2] {
				kept.set(o, pseudonym, e)
			}
		}
	}
	*t = kept
}
