package send

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/client"
)

// A Histogram counts durations. Counts[i] are above Bounds[i-1] and at most
// Bounds[i], and the last count is of those above every bound.
type Histogram struct {
	Bounds []float64 `json:"bounds"` // In seconds, as is Sum.
	Counts []uint64  `json:"counts"`
	Sum    float64   `json:"sum"`
}

var latencyBounds = [...]float64{.01, .025, .05, .075, .1, .15, .25, .5, .75, 1, 2.5, 5, 10, 30, 120}

type counts struct {
	sent      map[client.State]uint64
	failures  map[string]uint64
	latencies [len(latencyBounds) + 1]uint64
	latency   time.Duration
}

func newCounts() counts {
	return counts{sent: map[client.State]uint64{}, failures: map[string]uint64{}}
}

// count notes a payment that has just ended.
func (s *Sender) count(p *payment) {
	c := &s.counts
	c.sent[p.saved.Payment.State]++
	if why := p.saved.Payment.Failure; why != nil {
		c.failures[why.Code]++
	} else if p.ordered != 0 {
		took := max(s.now.Sub(p.ordered), 0)
		bucket, _ := slices.BinarySearch(latencyBounds[:], took.Seconds())
		c.latencies[bucket]++
		c.latency += took
	}
}

// Counts are a sender's since it started.
type Counts struct {
	Open     int
	Ended    map[client.State]uint64
	Failures map[string]uint64 // By code.
	Latency  Histogram         // Of those paid, from order to receipt.
}

// Counts returns a copy of them.
func (s *Sender) Counts() Counts {
	c := &s.counts
	return Counts{
		len(s.payments), maps.Clone(c.sent), maps.Clone(c.failures),
		Histogram{latencyBounds[:], slices.Clone(c.latencies[:]), c.latency.Seconds()},
	}
}
