package connector

import (
	"time"

	"example.com/relay/internal/connector/earnings"
	"example.com/relay/protocol"
)

// This file takes up an escrow whose onward slot we cannot assume to be empty. No healthy payment comes here.

// takeUp takes an escrow on which an earlier run may have acted.
func (c *Connector) takeUp(f *forward, in *protocol.Escrow) {
	switch to := c.accounts[f.leg.Out.Ledger]; {
	case !f.from.recovers(in, f.place.Party, f.place.size):
	case to == nil: // We may have forwarded it before its origin changed its key or left the directory.
		c.trace(f, nil)
		f.from.seek(&c.now, in, c.venues.rest)
	default:
		c.track(f, to)
		f.await()
		to.whenRebuilt(func() { c.resume(f) })
	}
}

// await has a forward wait for its slot to be read. That may be filled, so its incoming escrow counts against the ceiling meanwhile.
func (f *forward) await() {
	f.enter(waiting)
	f.from.position.expect(&f.in)
}

// awaitLedger keeps a new escrow until the outgoing ledger's stream has caught up. That may never be, so the wait takes its room.
func (c *Connector) awaitLedger(f *forward, to *account) {
	if to.room.fits(&f.place) {
		c.track(f, to)
		f.await()
		var meanwhile seat
		meanwhile.take(&to.room, &f.place)
		to.whenRebuilt(func() {
			meanwhile.leave()
			c.resume(f)
		})
	}
}

// resume reads a forward's outgoing slot first, because a claim may be due and a read is quicker than a commit.
func (c *Connector) resume(f *forward) {
	if f.stage == ended {
		return
	}
	if out, filled := f.to.outgoing[f.key]; filled {
		c.adopt(f, out)
		return
	}
	f.to.readOnward(&c.now, &f.in, func(out *protocol.Escrow, forgotten bool) {
		if forgotten && f.stage == waiting { // We may have paid out, so the escrow is neither forwarded nor handed back.
			c.untrack(f)
			return
		}
		if out != nil && out.State != protocol.Voided {
			c.found(f, out)
			return
		}
		if f.stage == waiting {
			f.enter(tracing)
		}
		c.trace(f, func(elsewhere bool) {
			if f.stage == tracing {
				f.enter(waiting)
			}
			switch {
			case f.stage != waiting: // A Prepare from before we started has come in.
			case elsewhere:
				c.untrack(f)
			case !c.found(f, out):
				f.from.position.settle(f.in.ID) // It is judged as a new one is, and must not stand in its own way.
				c.payOut(f)
			}
		})
	})
}

// thirdLedgerTime is how long an older escrow waits for ledgers that are neither its own nor the one that its letter names.
// Safety does not rest on their answers: a letter has one meaning, so no run of ours has forwarded it there. What a Lock
// with another letter had us prepare there needs a consent that we never give. They are asked as a second line of defence,
// and the wait is well short of the second after which a sender takes us to be stalling.
const thirdLedgerTime = 200 * time.Millisecond

// A search is the wait for the ledgers that trace has asked.
type search struct {
	incoming bool // The incoming ledger has yet to answer. It must, since an earlier release may be handing the escrow back.
	thirds   int  // So many others have yet to.
	overdue  bool // They have had their time.
	filled   bool
	done     func(filled bool) // Nil once it has been called.
}

func (s *search) endIfDue() {
	if done := s.done; done != nil && !s.incoming && (s.thirds == 0 || s.overdue) {
		s.done = nil
		done(s.filled)
	}
}

// trace looks for an old escrow's outgoing slot on every ledger but the one that its letter names, and claims
// if that has executed, however late the answer comes. It tells done, unless that is nil, whether any was filled.
// Such an escrow is never handed back, or one ledger's lie could cost us money on two others.
func (c *Connector) trace(f *forward, done func(elsewhere bool)) {
	f.from.owed.follow(f, false)
	if _, followed := f.from.owed[f.in.ID]; followed {
		f.from.traced[f.in.ID] = &f.in
	}
	s := new(search)
	for _, v := range c.venues.all {
		if f.to != nil && v == &f.to.venue {
			continue
		}
		third := v != &f.from.venue
		if third {
			s.thirds++
		} else {
			s.incoming = true
		}
		v.findOnward(&c.now, &f.in, func(out *protocol.Escrow) {
			f.from.owed.note(f.in.ID, out)
			if stillHeld := f.from.owed[f.in.ID].paidOut || f.from.claims.Holds(f.in.ID); stillHeld && mayPay(out) {
				f.from.position.expect(&f.in)
			}
			if claimable(out) && f.in.Terms.Accepted(&protocol.Proof{Signature: out.Acceptance.Signature}) {
				c.collect(f, c.accounts[v.id], out, earnings.Receivable{})
			}
			if third { // The question does not show it the terms, so it cannot make up such an escrow.
				s.thirds--
				s.filled = s.filled || out != nil && out.Terms == f.in.Terms
			} else {
				s.incoming = false
				s.filled = s.filled || out != nil
			}
			s.endIfDue()
		})
	}
	s.done = done
	if done != nil && s.thirds > 0 {
		c.searches.Add(c.now, s)
	}
	s.endIfDue()
}

// endSearches goes on without the third ledgers that have had their time.
func (c *Connector) endSearches() {
	for s := range c.searches.Due(c.now) {
		s.overdue = true
		s.endIfDue()
	}
	c.out.WakeAt(c.searches.Next())
}
