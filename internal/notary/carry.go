package notary

import (
	"slices"
	"time"

	"example.com/relay/internal/notary/ballot"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
)

// This file puts each batch into the log once, with the votes of f+1 members, which spares them all from publishing it.
// If that entry is lost or never made, their own observations follow.
//
// Every member has the seal of a sealed batch, and nobody waits for the log to have it. So members take turns to log all
// such batches together, which makes one block, and whatever one leaves out the next takes up. A batch with no seal is its carrier's.

const (
	// A member's turn comes at a multiple of turnTime. It uses that once the oldest batch has waited for gatherTime, since a block costs every member some milliseconds.
	turnTime   = 250 * time.Millisecond
	gatherTime = 3 * turnTime
	// A sealed batch that some member has offered is left to that entry for offerTime. After sealedLife the members publish it themselves.
	offerTime  = 1500 * time.Millisecond
	sealedLife = 5 * time.Second
	// Batches with no seal gather for only relayEvery.
	relayEvery = 10 * time.Millisecond
	// carriedEntry is the weight at which batches go sooner. An entry has up to twice that, which is 200 to 500 KB.
	carriedEntry = 2048
)

// carrying is the part of a seat that carries batches.
type carrying struct {
	unsealed []*candidate // Those that it will log without a seal, once they have waited for one.
	backed   []*candidate // Those of them that have their backing.
	logged   protocol.Instant

	gathering []*candidate // The gathered ones that it has voted for, until they are decided.

	sealed []sealed
	turn   protocol.Instant // Its next, by the wall clock. Zero while nothing is sealed.
}

// A sealed is a batch that has its seal, and that the log may lack.
type sealed struct {
	*candidate
	at       protocol.Instant
	offerers uint64           // The set of members that have offered it to the log. Each is believed once.
	offered  protocol.Instant // When the last did,
	height   uint64           // and how far the log then was.
}

// weigh is about the size of some batches in the log, in answers.
func weigh(batches []*candidate) (weight int) {
	for _, c := range batches {
		weight += len(c.Of.Payments) + 4 + len(c.Backing)
	}
	return weight
}

// needed reports whether the log would take a batch. Votes of a past epoch count for nothing there, and the flush has covered them.
func (s *seat) needed(c *candidate) bool {
	return c.Backing[0].Votes().Epoch == s.count.EpochHistory &&
		slices.ContainsFunc(c.Of.Payments, func(p *observe.Payment) bool { return p.Stage() != observe.Filed })
}

// carrySealed keeps a batch until this member's turn.
func (s *seat) carrySealed(c *candidate) {
	b := sealed{candidate: c, at: s.clock}
	for member := range s.names {
		if c.Offerers&(1<<member) != 0 || c.Carried && member == s.me {
			s.noteOffer(&b, member)
		}
	}
	s.sealed = append(s.sealed, b)
}

func (s *seat) noteOffer(b *sealed, member int) {
	if b.offerers&(1<<member) == 0 {
		b.offerers, b.offered, b.height = b.offerers|1<<member, s.clock, s.count.Height
	}
}

// offered takes note of an entry that is in line for a block.
func (s *seat) offered(member int, e *tally.Entry) {
	if len(e.Carried.Batches) == 0 || len(s.sealed)+len(s.gathering) == 0 {
		return
	}
	carried := make(map[protocol.Signature]bool, len(e.Carried.Batches))
	for i := range e.Carried.Batches {
		carried[e.Carried.Batches[i].Signature] = true
	}
	for i := range s.sealed {
		if carried[s.sealed[i].Of.Answers.Signature] {
			s.noteOffer(&s.sealed[i], member)
		}
	}
	for _, c := range s.gathering {
		if carried[c.Of.Answers.Signature] {
			c.Offerers |= 1 << member
		}
	}
}

// dropSealed forgets the batches that no turn of this member's need carry.
func (s *seat) dropSealed() {
	s.sealed = slices.DeleteFunc(s.sealed, func(b sealed) bool {
		return b.offerers&(1<<s.me) != 0 || s.clock.Sub(b.at) > sealedLife || !s.needed(b.candidate)
	})
}

// logSealed takes this member's turn, if that has come.
func (s *seat) logSealed() {
	round := turnTime * time.Duration(len(s.names))
	if len(s.sealed) == 0 {
		s.turn = 0
		return
	}
	if s.turn != 0 && s.turn <= s.now {
		s.takeTurn()
	}
	if s.turn <= s.now || s.turn > s.now.Add(round) {
		s.turn = s.now.Add(round - (s.now.Sub(0)+round-turnTime*time.Duration(s.me))%round)
	}
	s.out.WakeAt(s.turn)
}

func (s *seat) takeTurn() {
	s.dropSealed()
	var due []*candidate
	oldest := s.clock
	for _, b := range s.sealed {
		if b.offerers == 0 || s.clock.Sub(b.offered) >= offerTime && s.count.Height > b.height {
			due, oldest = append(due, b.candidate), min(oldest, b.at)
		}
	}
	// Where too few pass to share a block, there is nothing to wait for.
	if s.clock.Sub(oldest) >= gatherTime || weigh(due) >= carriedEntry || s.executions.perSecond < 1 {
		s.logBatches(due)
	}
}

// logUnsealed takes up the batches that the log must decide, as soon as f+1 have voted for them.
func (s *seat) logUnsealed() {
	s.unsealed = slices.DeleteFunc(s.unsealed, func(c *candidate) bool {
		switch {
		case !s.fast.Open(c):
			return true
		case !c.Quiet && !s.due(c.Began.Add(s.fast.Patience(c.Caller))), !s.fast.Back(c):
			return false
		}
		s.backed, c.Carried = append(s.backed, c), true
		return true
	})
	if len(s.backed) > 0 && (weigh(s.backed) >= carriedEntry || s.due(s.logged.Add(relayEvery))) {
		s.logBatches(slices.DeleteFunc(s.backed, func(c *candidate) bool { return !s.needed(c) }))
		s.backed, s.logged = nil, s.clock
	}
}

func (s *seat) logBatches(batches []*candidate) {
	e, size, included := new(tally.Entry), 0, map[*ballot.Ballot]bool{}
	for i, c := range batches {
		e.Carried.Batches, size = append(e.Carried.Batches, *c.Of.Answers), size+len(c.Of.Payments)+4
		for _, b := range c.Backing {
			if m := b.Votes(); !included[b] {
				included[b], size = true, size+len(m.Roots)+2
				e.Carried.Votes = append(e.Carried.Votes, tally.Vote{Member: m.Member, Roots: m.Roots, Signature: m.Signature})
			}
		}
		if size >= 2*carriedEntry || i == len(batches)-1 {
			s.enter(e)
			s.offered(s.me, e)
			e, size = new(tally.Entry), 0
			clear(included)
		}
	}
}
