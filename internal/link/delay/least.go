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
	// A delay has risen if, in a series of higher samples, the lowest few agree to within steady. That must not grow with
	// the delay: the queues of a saturated machine are long, and fairly constant.
	series   = 6
	agreeing = 3
	steady   = 5 * time.Millisecond
)

// A Least is the least that something has lately taken. It falls at once. It rises only when a series of
// samples are all higher and the lowest of them agree, since distance is steady and load is not.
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
	case sample <= l.value+margin+noise+scarcity:
		l.higher = nil
		return false
	}
	l.higher = append(l.higher, sample)
	slices.Sort(l.higher)
	if len(l.higher) > agreeing && l.higher[agreeing-1]-l.higher[0] <= steady {
		l.value, l.higher = l.higher[0], nil
		return true
	}
	if len(l.higher) == series {
		l.higher = nil
	}
	return false
}

// rising reports whether a series is under way.
func (l *Least) rising() bool { return len(l.higher) > 0 }
