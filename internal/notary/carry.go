package notary

import (
	"slices"
	"time"

	"example.com/relay/internal/notary/ballot"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
)

// This file is a carrier's work for the log. It puts each batch there once, with the votes of f+1 members, which
// spares them all from publishing it. If that entry is lost or never made, their own observations follow.

const (
	// Nobody waits for sealed batches, so they gather until the next multiple of logEvery. All the carriers' then share a block or two,
	// each of which costs every member some milliseconds. Other batches gather for only relayEvery.
	logEvery   = time.Second
	relayEvery = 10 * time.Millisecond
	// carriedEntry is the weight at which they go sooner. It makes an entry of 100 to 250 KB.
	carriedEntry = 2048
)

// carrying is the part of a seat that carries batches.
type carrying struct {
	unsealed []*candidate // Those that it will log without a seal, once they have waited for one.
	unlogged []*candidate // Those that have their backing.
	weight   int          // Of the unlogged.
	nextLog  protocol.Instant
	logged   protocol.Instant
}

// weigh is about the size of a batch in the log, in answers.
func weigh(c *candidate) int { return len(c.Of.Payments) + 4 + len(c.Backing) }

// carry has a batch logged by some time.
func (s *seat) carry(c *candidate, by protocol.Instant) {
	if s.weight += weigh(c); s.weight >= carriedEntry {
		by = s.clock
	}
	if len(s.unlogged) == 0 || by < s.nextLog {
		s.nextLog = by
	}
	s.unlogged, c.Carried = append(s.unlogged, c), true
}

// carrySealed has one logged on the next beat of the wall clock, or sooner if too few pass to share a block.
func (s *seat) carrySealed(c *candidate) {
	wait := logEvery - s.now.Sub(0)%logEvery
	if s.executions.perSecond < 1 {
		wait = choreEvery
	}
	s.carry(c, s.clock.Add(wait))
}

// carryUnsealed takes up the batches that the log must decide, as soon as f+1 have voted for them.
func (s *seat) carryUnsealed() {
	s.unsealed = slices.DeleteFunc(s.unsealed, func(c *candidate) bool {
		switch {
		case c.Carried || !s.fast.Open(c):
			return true
		case !c.Quiet && !s.due(c.Began.Add(s.fast.Patience(c.Caller))), !s.fast.Back(c):
			return false
		}
		s.carry(c, s.logged.Add(relayEvery))
		return true
	})
}

// logCarried hands the log those that it still needs. Votes of a past epoch count for nothing there, and the flush has covered them.
func (s *seat) logCarried() {
	if s.carryUnsealed(); len(s.unlogged) == 0 || !s.due(s.nextLog) {
		return
	}
	needed := slices.DeleteFunc(s.unlogged, func(c *candidate) bool {
		return c.Backing[0].Votes().Epoch != s.count.EpochHistory ||
			!slices.ContainsFunc(c.Of.Payments, func(p *observe.Payment) bool { return p.Stage() != observe.Filed })
	})
	e, size, included := new(tally.Entry), 0, map[*ballot.Ballot]bool{}
	for i, c := range needed {
		e.Carried.Batches, size = append(e.Carried.Batches, *c.Of.Answers), size+len(c.Of.Payments)+4
		for _, b := range c.Backing {
			if m := b.Votes(); !included[b] {
				included[b], size = true, size+len(m.Roots)+2
				e.Carried.Votes = append(e.Carried.Votes, tally.Vote{Member: m.Member, Roots: m.Roots, Signature: m.Signature})
			}
		}
		if size >= 2*carriedEntry || i == len(needed)-1 {
			s.enter(e)
			e, size = new(tally.Entry), 0
			clear(included)
		}
	}
	s.unlogged, s.weight, s.logged = nil, 0, s.clock
}
