package connector

import (
	"time"

	"example.com/relay/protocol"
)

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
	f.from.owed.follow(f)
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
			if claimable(out) && f.in.Terms.Accepted(&protocol.Proof{Signature: out.Acceptance.Signature}) {
				c.claim(f, v, out, nil)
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
