package wallet

import (
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// Status is what a wallet's operator can see. Counts are since it started.
type Status struct {
	Ledger   string   `json:"ledger"`
	Sending  int      `json:"sending"` // Payments under way.
	Offers   int      `json:"offers"`  // Incoming ones.
	Unheard  []string `json:"unheard"` // Members that it cannot reach.
	Avoiding []string `json:"avoiding"`

	Sent     map[client.State]uint64 `json:"sent"`
	Failures map[string]uint64       `json:"failures"` // By code.
	Received map[client.State]uint64 `json:"received"`
	Latency  Histogram               `json:"latency"` // Of those paid, from order to receipt.
}

// A Histogram counts durations. Counts[i] are above Bounds[i-1] and at most
// Bounds[i], and the last count is of those above every bound.
type Histogram struct {
	Bounds []float64 `json:"bounds"` // In seconds, as is Sum.
	Counts []uint64  `json:"counts"`
	Sum    float64   `json:"sum"`
}

var latencyBounds = [...]float64{.01, .025, .05, .075, .1, .15, .25, .5, .75, 1, 2.5, 5, 10, 30, 120}

type counts struct {
	sent, received map[client.State]uint64
	failures       map[string]uint64
	latencies      [len(latencyBounds) + 1]uint64
	latency        time.Duration
}

func newCounts() counts {
	return counts{sent: map[client.State]uint64{}, received: map[client.State]uint64{}, failures: map[string]uint64{}}
}

// count notes a payment that has just ended.
func (w *Wallet) count(p *payment) {
	c := &w.counts
	c.sent[p.saved.State]++
	if why := p.saved.Failure; why != nil {
		c.failures[why.Code]++
	} else if p.ordered != 0 {
		took := max(w.now.Sub(p.ordered), 0)
		bucket, _ := slices.BinarySearch(latencyBounds[:], took.Seconds())
		c.latencies[bucket]++
		c.latency += took
	}
}

// Status takes time in proportion to the directory.
func (w *Wallet) Status(now protocol.Instant) Status {
	c := &w.counts
	s := Status{
		Ledger: w.home.Ledger.ID, Sending: len(w.payments), Offers: len(w.offers), Unheard: []string{}, Avoiding: []string{},
		Sent: maps.Clone(c.sent), Failures: maps.Clone(c.failures), Received: maps.Clone(c.received),
		Latency: Histogram{latencyBounds[:], slices.Clone(c.latencies[:]), c.latency.Seconds()},
	}
	for _, member := range w.config.Network.Members {
		if p := w.market.peers[member.Name]; p != nil && !p.reachable() {
			s.Unheard = append(s.Unheard, p.Name)
		} else if p != nil && p.avoided(now, p.witness) {
			s.Avoiding = append(s.Avoiding, p.Name)
		}
	}
	return s
}

// Unready says why the wallet cannot answer customers, or is nil.
func (w *Wallet) Unready() error {
	if w.stopping {
		return errors.New("it is stopping")
	}
	if !w.Serving() || !w.home.Live() {
		return errors.New("it has not caught up with its ledger")
	}
	return nil
}
