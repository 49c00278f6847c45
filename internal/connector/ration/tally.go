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
	entries  map[key]entry
}

type entry struct {
	value float64
	at    protocol.Instant
}

func newTally(halfLife time.Duration) tally { return tally{halfLife, map[key]entry{}} }

func (t *tally) faded(now protocol.Instant, e entry) float64 {
	if e.value == 0 || now <= e.at {
		return e.value
	}
	return e.value * math.Exp2(-float64(now.Sub(e.at))/float64(t.halfLife))
}

func (t *tally) get(now protocol.Instant, k key) float64 { return t.faded(now, t.entries[k]) }

func (t *tally) add(now protocol.Instant, k key, value float64) {
	if value <= 0 {
		return
	}
	t.entries[k] = entry{t.get(now, k) + value, now}
	if len(t.entries) > maxEntries {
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
		t.entries[k] = entry{has - value, now}
		return 0
	}
	if has > 0 {
		delete(t.entries, k)
	}
	return value - has
}

// thin drops all that is not above the median, whatever order the map is in.
func (t *tally) thin(now protocol.Instant) {
	values := make([]float64, 0, len(t.entries))
	for _, e := range t.entries {
		values = append(values, t.faded(now, e))
	}
	slices.Sort(values)
	for k, e := range t.entries {
		if t.faded(now, e) <= values[len(values)/2] {
			delete(t.entries, k)
		}
	}
}
