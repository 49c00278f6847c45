package send

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/protocol"
)

// followEra drops what we knew of our ledger if it has begun a new era, or has forgotten what we missed.
// Each order under way goes back to its first slot, and so finds whatever its slots have now.
// The ledger fills no empty slot until it has had its lost payments back.
func (s *Sender) followEra() {
	was, lapsed := s.era, s.lapses != s.home.Lapses()
	if s.era, s.lapses = s.home.Era(), s.home.Lapses(); !lapsed && (was == s.era || was == (protocol.EraID{})) {
		return
	}
	byKey := func(a, b paymentKey) int { return cmp.Or(strings.Compare(a.sender, b.sender), a.key.Compare(b.key)) }
	for _, key := range slices.SortedFunc(maps.Keys(s.payments), byKey) {
		p := s.payments[key]
		if p == nil {
			continue
		}
		placed, shown := !p.unplaced(), p.shown()
		if placed {
			p = s.takeAgain(p)
		} else if p.keeping == kept {
			p.keeping = writing // Its row may have been lost.
		}
		if p.overtaken = shown; was != s.era && was != (protocol.EraID{}) {
			s.endOvertaken(p, placed)
		} else if placed {
			s.start(p)
		}
	}
	// The backup may end between a refund and its sequel.
	clear(s.loose)
	if s.swept, s.rests = false, nil; was != s.era {
		s.tidy = s.mark(0)
	}
	if s.started != 0 { // Otherwise the stream may not have begun, and CaughtUp will sweep.
		s.sweep(&sweep{from: protocol.Present, later: map[paymentKey]bool{}})
	}
}

// halted reports whether our ledger has been restored, and we lack the provider's word that money may leave.
func (s *Sender) halted() bool {
	if !s.rows.Serving() {
		era := s.home.Eras().Current()
		return era.Restored()
	}
	return halt.InForce(s.rows.Peek())
}

// awaitWord has a payment wait for that, and reports whether it must.
func (s *Sender) awaitWord(p *payment) bool {
	if !s.halted() {
		return false
	}
	s.release(p, nil)
	s.giveUpTurn(p)
	s.await(p, failure{customer.Halted, s.home.Ledger.ID})
	return true
}

// endOvertaken makes no attempt at an order from before a restore. Another process may have ended it in the lost time,
// while we were paused, and its sender have paid some other way since. Its key stays free if nobody can know of it.
func (s *Sender) endOvertaken(p *payment, placed bool) {
	s.release(p, nil)
	s.giveUpTurn(p)
	if placed || p.mustEnd() {
		s.close(p, failure{customer.Halted, s.home.Ledger.ID})
	} else {
		s.drop(p, protocol.Unavailable)
	}
}

// mayBeLost reports whether an order's own times show that a restore may have lost an attempt at it, and so that it cannot be called refused.
// If a bank's core has posted it, its failure says more than that.
func (s *Sender) mayBeLost(p *payment) bool {
	switch era, deadline := s.home.Eras().Current(), p.Order.Deadline; {
	case !era.Restored(), customer.Posted(p.Failure.Refusal):
		return false
	case p.slot.Time != 0 && p.slot.Time <= era.Began:
		return true
	default: // A later time in its key shows nothing, since the clock that made it may be ahead.
		return deadline != 0 && deadline <= min(s.now, era.Began.Add(customer.MaxDeadline))
	}
}

func (s *Sender) takeAgain(old *payment) *payment {
	s.release(old, nil)
	s.enter(old, ended)
	old.attempts++
	s.forget(old)
	first := old.slot
	first.Attempt = 0
	locked := old.Locked || old.saved != nil // Then it cannot be called refused.
	p := s.take(first, note{Order: old.Order, Deal: old.Deal, Deadline: old.Deadline, MaxLock: old.MaxLock, Locked: locked})
	p.ordered, p.unattended, p.serial = old.ordered, old.unattended || old.saved != nil, true
	if old.keeping >= writing {
		p.keeping = writing // Its row may have been lost, so its callers wait for its slot.
	}
	p.waiters, old.waiters = old.waiters, nil
	return p
}

// passOver follows a slot that the ledger voided to make way for a later attempt, which is waiting for its money.
// The order has been paid, so it must not be tried again, and has no final answer until that break is mended.
func (s *Sender) passOver(e *protocol.Escrow) {
	p := s.payments[paymentKey{e.Payer, e.Key}]
	if p == nil {
		return
	}
	s.release(p, nil)
	s.retract(p)
	s.drop(p, protocol.Unavailable)
}

// Rebuild returns the command for the first escrow, with no proof, and the route of the attempt that a stub was sealed for, or nil if it is not ours.
func (s *Sender) Rebuild(terms *protocol.Terms, sealed []byte) (*protocol.Reinstate, []protocol.Hop) {
	attempt, n, vouched := s.scribe.OpenStub(terms, sealed)
	if n == nil || len(n.Hops) == 0 || len(n.Hops) > protocol.MaxHops {
		return nil, nil
	}
	p := &payment{note: *n, slot: protocol.SlotOf(n.Order.Sender, n.Order.Key)}
	p.Tidy, p.slot.Attempt = s.mark(0), attempt
	if receiver := s.market.WalletOf(p.Order.Receiver.Ledger); receiver != nil {
		p.Grant.Identity, p.Grant.Name, p.Grant.Use, p.Grant.Key = receiver.Identity(), receiver.Firm.Name, protocol.Signing, terms.Receiver
	}
	first := &protocol.Reinstate{Unvouched: !vouched, Prepare: protocol.Prepare{
		Slot: p.slot, Payee: p.Hops[0].Payee, Amount: p.Hops[0].Amount, Terms: *terms, Expiry: p.Hops[0].Expiry, Note: s.writer.Note(&p.note),
		Rider: p.Rider(),
	}}
	// If a payee has left, or an early one has changed its key, the letters cannot be written again. A later hop that is lost too is then a break.
	if a := s.attempt(p, *terms); a != nil && a.Terms == *terms && a.Route.Valid() {
		first.Route = a.Route
	}
	if !s.knowsLedgers(p.Hops) {
		return first, nil
	}
	return first, p.Hops
}

// knowsLedgers reports whether the directory has all of a route's. A lost disk may have taken part of it.
func (s *Sender) knowsLedgers(hops []protocol.Hop) bool {
	return !slices.ContainsFunc(hops, func(hop protocol.Hop) bool { return s.config.Network.Ledger(hop.Ledger) == nil })
}
