package send

import (
	"slices"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// An order with a deadline of its own can give the same terms each time that it is taken. If our ledger has lost its escrow,
// a repeat would be settled by the lost payment's verdict or signature, whether or not anybody passed the money on.
// That is right if the receiver's ledger still has that payment: the connector is repaid, and nobody is paid twice.
// Otherwise the repeat needs new terms. Either way it is the slot, which is filled once, that keeps a key from being charged twice.
//
// A ledger skips whenever it may have lost something. So a nonce that is made from its latest skip is no lost
// attempt's, and after the next skip we can make it again, to ask what became of it.

// A recall is what an attempt knows of those that our ledger may have lost.
type recall struct {
	stands  map[protocol.Probe]bool // What the receiver's ledger has answered: whether it has each last hop.
	sought  map[protocol.Probe]bool // It has our question, since we last began to recall.
	renewed bool                    // The nonce has been made from the time.
}

// A guess is what may have been different about a lost attempt on the same route.
type guess struct {
	nonce  protocol.Hash
	prompt bool
	early  uint8
}

// Skipped says where our ledger's cursor last skipped to, which is a time in microseconds. It may have lost escrows from before that.
// The earlier skips include any that it has lost too.
func (s *Sender) Skipped(to uint64, earlier []uint64) { s.skipped, s.earlierSkips = to, earlier }

// mayPrecede reports whether an order may have been taken before a skip. One with no deadline of its own never has the same terms twice.
func (p *payment) mayPrecede(skip uint64) bool {
	return p.Order.Deadline != 0 && skip != 0 && p.Deadline.Add(-customer.MaxDeadline-clockSlack) <= protocol.Instant(skip)
}

// nonce is that of an attempt which is made when some skip is the latest.
func (s *Sender) nonce(p *payment, skip uint64) protocol.Hash {
	nonce := s.config.Key.Secret("nonce", &p.slot, &p.Order, &p.Deadline)
	if p.mayPrecede(skip) {
		return s.config.Key.Secret("nonce after a skip", &nonce, &skip)
	}
	return nonce
}

// mustRecall reports whether our ledger may have lost an attempt at an order.
func (s *Sender) mustRecall(p *payment) bool {
	return p.Order.Deadline != 0 && len(p.Hops) > 1 && (s.started == 0 || p.mayPrecede(s.skipped))
}

// skipsUnknown reports whether our ledger has yet to say, on its present link, which skip is its latest.
func (s *Sender) skipsUnknown() bool { return s.started == 0 || !s.current() }

// wentBack reports whether our ledger has lost a skip and made no other, as with a snapshot of its machine.
// Then a lost attempt may have the nonce of its latest skip, and only the time gives a new one.
func (s *Sender) wentBack() bool {
	return slices.ContainsFunc(s.earlierSkips, func(skip uint64) bool { return skip > s.skipped })
}

// guesses lists the ways in which a lost attempt may have been made. Whether it was prompt, and who
// locked early, came of what its process knew at the time, and are no part of the order.
func (s *Sender) guesses(p *payment) (all []guess) {
	nonces := []protocol.Hash{s.nonce(p, 0)}
	for _, skip := range s.earlierSkips {
		if p.mayPrecede(skip) {
			nonces = append(nonces, s.nonce(p, skip))
		}
	}
	if p.renewed {
		nonces = append(nonces, s.nonce(p, s.skipped))
	}
	early := []uint8{0}
	if everyone := uint8(1<<len(p.plan.Edges) - 1); p.Mode == protocol.Atomic {
		early = append(early, everyone, everyone&^1, p.Early)
		slices.Sort(early)
	}
	early = slices.Compact(early)
	for _, nonce := range nonces {
		for _, e := range early {
			all = append(all, guess{nonce, false, e}, guess{nonce, true, e})
		}
	}
	return all
}

// guessed returns the outline that a guess makes of the present attempt, or nil if somebody has left the directory.
func (s *Sender) guessed(p *payment, g guess, terms protocol.Terms) *protocol.Plan {
	lost := &payment{note: p.note, slot: p.slot}
	lost.Nonce, lost.Early = g.nonce, g.early
	details := s.details(&lost.note)
	terms.Details, terms.Prompt = details.Digest(), g.prompt
	return s.outline(lost, terms)
}

// recall asks the receiver's ledger about each guess that it has not answered, and locks the attempt once there is none.
func (s *Sender) recall(p *payment, a *protocol.Attempt) {
	switch {
	case s.skipsUnknown():
		s.release(p, nil)
		s.enter(p, recalling)
		s.after(pause, p)
		return
	case p.renewed:
	case s.wentBack():
		s.release(p, nil)
		p.Nonce, p.renewed = s.config.Key.Secret("nonce again", &p.Nonce, &s.now), true
		s.propose(p)
		return
	case p.Nonce != s.nonce(p, s.skipped):
		s.release(p, nil)
		p.Nonce = s.nonce(p, s.skipped)
		s.propose(p)
		return
	}
	s.enter(p, recalling)
	s.after(answerTime+s.market.RoundTrip(p.plan.Receiver), p)
	p.sought = map[protocol.Probe]bool{}
	if p.stands == nil {
		p.stands = map[protocol.Probe]bool{}
	}
	for _, g := range s.guesses(p) {
		lost := s.guessed(p, g, a.Terms)
		if lost == nil {
			continue
		}
		asked := readLost{g, lost, lost.LastHop(), a.Terms}
		if stands, answered := p.stands[asked.question]; !answered {
			s.seek(p, asked)
		} else if stands && s.finishLost(p, asked) {
			return
		}
	}
	if len(p.sought) == 0 {
		s.lock(p, a)
	}
}

// seek asks about one guess. An answer that comes after the timer is kept for the next try, or a distant ledger would never be heard.
func (s *Sender) seek(p *payment, asked readLost) {
	question, stands, reply := asked.question, p.stands, s.replyTo(p.ticket(), asked)
	p.sought[question] = true
	// If there is no room for the question, the timer brings another try.
	s.probe(p.Order.Sender, p.Order.Receiver.Ledger, &question, func(r *protocol.Reply) {
		if hop, ok := r.Body.(*protocol.Sighting); ok { // A refusal says no more than silence does.
			stands[question] = hop.Found && (hop.State == protocol.Prepared || hop.State == protocol.Executed)
			reply(r)
		}
	})
}

// recalled follows an answer that has come in time.
func (s *Sender) recalled(p *payment, asked readLost) {
	delete(p.sought, asked.question)
	if p.stands[asked.question] && s.finishLost(p, asked) {
		return
	}
	if len(p.sought) == 0 {
		s.prepare(p, asked.draft)
	}
}

// finishLost makes the first escrow again of an attempt that the receiver's ledger has, and reports whether it could.
// No attempt was ever made whose letters are too long, whatever that ledger says.
func (s *Sender) finishLost(p *payment, found readLost) bool {
	lost := s.seal(p, found.lost)
	if !lost.Route.Valid() {
		return false
	}
	s.release(p, nil)
	s.park(p) // It may wait for its deadline, since its verdict may have come and gone.
	p.Nonce, p.Early, p.renewed, p.locking = found.nonce, found.early, false, locking{}
	lost.Locks = nil // Every hop has been locked already.
	s.lock(p, lost)
	return true
}

// recallAgain follows a wait. A new payment could pay the receiver twice, so silence only brings the questions again.
func (s *Sender) recallAgain(p *payment) {
	if s.skipsUnknown() && s.now < p.Deadline {
		s.after(pause, p)
	} else {
		p.rounds = 0 // Everybody agreed, so only the deadline ends this.
		s.propose(p)
	}
}
