// Package delay measures how long distance and commits take, apart from load.
// Its types are parts for cores, with no I/O of their own.
package delay

import (
	"slices"
	"time"

	"example.com/relay/internal/node"
)

const (
	// noise is what scheduling and a sync add in one machine room. Less than this counts as nothing.
	noise = 8 * time.Millisecond
	// A process that waits for a CPU does so several times for each sample, as does its peer. So a rise must exceed this many waits.
	waitsPerSample = 20
	// series is how many samples in a row must agree that a delay has risen.
	series = 4
)

// A Least is the least that something has lately taken. It falls at once. It rises only when a series of
// samples are all higher by more than they differ, since distance is steady and load is not.
// It ignores small changes, so that choices made by it are stable.
type Least struct {
	value  time.Duration
	known  bool
	higher []time.Duration
}

// Value returns the delay, and whether there has been any sample.
func (l *Least) Value() (time.Duration, bool) { return l.value, l.known }

// Add takes a sample, and reports whether the value has changed.
func (l *Least) Add(sample time.Duration, strain node.Strain) bool {
	scarcity := waitsPerSample * time.Duration(strain)
	if !l.known {
		sample -= scarcity
	}
	if sample < noise {
		sample = 0
	}
	margin := noise/2 + l.value/16
	switch {
	case !l.known || sample < l.value-margin:
		*l = Least{value: sample, known: true}
		return true
	case sample <= l.value+margin+scarcity:
		l.higher = nil
		return false
	}
	l.higher = append(l.higher, sample)
	if len(l.higher) < series {
		return false
	}
	low, high := slices.Min(l.higher), slices.Max(l.higher)
	l.higher = nil
	if low-(high-low) <= l.value+margin+noise {
		return false
	}
	l.value = low
	return true
}

// rising reports whether a series is under way.
func (l *Least) rising() bool { return len(l.higher) > 0 }
