package notary

import (
	"slices"
	"time"

	"example.com/relay/internal/protocol"
)

// A rumour is a payment that only another member has spoken of, in a batch or in the
// log. It must be decided like any other, but a faulty member can make up more than the
// log can carry. So each member's are published at a slow pace. An honest member's seldom
// wait for that: the wallet's own Submit or a ledger's question is close behind.

const (
	rumourGap      = 10 * time.Millisecond
	rumoursPerTurn = 10
	// Each item of a batch costs a signature to check, so the collector may be only so far
	// ahead of the wallets' own Submits: over 2 s, at 50 million payments an hour.
	maxUnbacked = 1 << 15
	// forgiven is taken off that with each round of chores, for Submits that were lost.
	forgiven = 250
)

// rumours is the part of a seat that keeps them in check.
type rumours struct {
	withheld   [][]*payment // Due to be published, by the member that spoke of them.
	nextRumour protocol.Instant
	unbacked   int // The collector's items, less the Submits since.
}

// entertain reports whether to look at a batch of so many items.
func (s *seat) entertain(items int) bool {
	if s.unbacked+items > maxUnbacked {
		return false
	}
	s.unbacked += items
	return true
}

// back notes that so many of the collector's items are accounted for.
func (s *seat) back(items int) { s.unbacked = max(s.unbacked-items, 0) }

func (s *seat) withhold(p *payment) {
	p.due, p.urgent = never, true
	s.withheld[p.teller] = append(s.withheld[p.teller], p)
}

// believe makes a rumour an ordinary payment.
func (s *seat) believe(p *payment) {
	if !p.rumour {
		return
	}
	p.rumour = false
	s.owe(p, waiting < p.stage && p.stage < filed && p.page == nil)
	if p.stage == saved && p.due == never { // It was withheld.
		s.publishAfter(p, 0)
	}
}

// releaseRumours believes the next few of each member's.
func (s *seat) releaseRumours(chores bool) {
	if chores {
		s.back(forgiven)
	}
	if !slices.ContainsFunc(s.withheld, func(queue []*payment) bool { return len(queue) > 0 }) || !s.due(s.nextRumour) {
		return
	}
	// If our own tallies are piling up, a caller is telling each of us of different
	// payments. The others' rumours are then honest, and they need us as we need them.
	crowded := s.count.Members[s.me].Open >= maxOpen/2
	for member, queue := range s.withheld {
		for left := rumoursPerTurn; len(queue) > 0 && (left > 0 || crowded); queue[0], queue = nil, queue[1:] {
			if p := queue[0]; p.rumour && p.stage == saved {
				s.believe(p)
				left--
			}
		}
		s.withheld[member] = queue
	}
	s.nextRumour = s.clock.Add(rumourGap)
	s.wakeAt(s.nextRumour)
}
