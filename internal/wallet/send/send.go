package send

import (
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

const (
	maxWaiters  = 64 // On one payment.
	maxAttempts = 4
)

type paymentKey struct {
	sender string
	key    protocol.Hash
}

type payment struct {
	note
	slot        protocol.Slot // Of the current attempt.
	terms       protocol.Terms
	id          protocol.PaymentID
	stage       stage
	place       admission.Place[*payment]
	queuedUntil protocol.Instant // When it is turned away, if it is still waiting for a place.
	ordered     protocol.Instant // Zero if that was before we started.
	covered     protocol.Amount  // Of the sender's balance, until the ledger has locked it. Zero unless we looked.
	saved       *client.Payment  // As the ledger last showed it. Nil until it has.
	previous    *note            // Of the last attempt that was refunded, if any.
	waiters     []waiter
	unattended  bool // A caller has been told that it was taken, and waits only for events.
	keeping     keeping
	reading     bool           // For waiters.
	confirming  bool           // Our term, for waiters.
	refused     []*market.Peer // Connectors not to ask again for this payment.

	// These count changes of slot, hops or terms, and entries into a stage, for tickets.
	attempts, visits uint32
	wake             protocol.Instant // When its timer was set to fire. Zero if it has none.

	turn          turn
	needsApproval bool // Its receiver's wallet has declined a prompt attempt.
	serial        bool // Its attempts lock hop by hop.

	proposal
	locking
	*pursuit // Nil while the attempt goes well.
}

func (p *payment) key() paymentKey { return paymentKey{p.slot.Payer, p.slot.Key} }

type waiter struct {
	order   *order // If not nil, what the waiter believes was ordered.
	final   bool
	first   bool // Its call began the payment.
	batched bool // It is told only whether the order was taken.
	read    bool // It came before the read that is under way.
	gone    customer.Gone
	done    customer.Answer[client.Payment]
}

// Pay takes an order, unless it returns a refusal. It calls saved, if that is
// not nil, once the ledger has the payment or its failure.
func (s *Sender) Pay(in client.Order, saved customer.Answer[client.Payment]) *client.Error {
	return s.PayFor(nil, in, saved)
}

// PayFor is Pay for a caller that may give up.
func (s *Sender) PayFor(gone customer.Gone, in client.Order, saved customer.Answer[client.Payment]) *client.Error {
	return s.order(in, waiter{gone: gone, done: saved}, nil)
}

// order takes an order for a waiter, unless it returns a refusal. It adds the order to the intake, if there is one.
func (s *Sender) order(in client.Order, wt waiter, call *intake) *client.Error {
	o, refusal := s.parse(in)
	if refusal != nil {
		return refusal
	}
	slot := protocol.SlotOf(o.Sender, o.Key)
	p := s.payments[paymentKey{slot.Payer, slot.Key}]
	wt.order, wt.first = &o, p == nil
	switch {
	case p == nil:
		if refusal := s.noRoom(&o); refusal != nil {
			return refusal
		}
		p = s.take(slot, s.newNote(o))
		p.ordered = s.now
		defer s.start(p)
	case p.Order != o && p.saved == nil && wt.done != nil:
		s.arbitrate(in, o, wt.done)
		return nil
	case p.Order != o:
		return failure{Refusal: protocol.KeyReused}.explain()
	}
	if call != nil {
		call.orders = append(call.orders, paymentKey{slot.Payer, slot.Key})
	}
	if wt.done != nil {
		s.wait(p, wt)
	} else {
		p.unattended = true
	}
	return nil
}

// arbitrate answers an order whose key another, unsaved order has here. This one may be the key's true owner, paid long ago.
func (s *Sender) arbitrate(in client.Order, o order, done customer.Answer[client.Payment]) {
	reused := failure{Refusal: protocol.KeyReused}.explain()
	failed := func(none client.Payment, refusal *client.Error) {
		if customer.RefusalOf(refusal) == protocol.NotFound {
			refusal = reused
		}
		done(none, refusal)
	}
	s.find(in.Sender, o.Key, failed, func(e *protocol.Escrow, n *note) {
		if view := s.outgoing(e, n); n.Order == o {
			if view.State.Final() {
				s.home.Announce(e, view) // As for any repeat.
			}
			done(view, nil)
		} else {
			done(client.Payment{}, reused)
		}
	})
}

func (s *Sender) take(slot protocol.Slot, n note) *payment {
	p := &payment{note: n, slot: slot, visits: 1}
	s.payments[paymentKey{slot.Payer, slot.Key}] = p
	s.gate.Open(&p.place, p, slot.Payer)
	return p
}

func (s *Sender) wait(p *payment, wt waiter) {
	onlyKept := p.keeping == kept && !wt.batched
	if !onlyKept && s.answer(p, wt) {
		return
	}
	p.waiters = slices.DeleteFunc(p.waiters, func(wt waiter) bool { return wt.gone != nil && wt.gone() })
	if len(p.waiters) >= maxWaiters {
		wt.done(client.Payment{}, failure{Refusal: protocol.Busy}.explain())
		return
	}
	p.waiters = append(p.waiters, wt)
	s.readFor(p)
	s.confirmFor(p)
}

// answer reports whether what we remember of a payment has answered a waiter.
func (s *Sender) answer(p *payment, wt waiter) bool {
	switch {
	case p.keeping == kept && !wt.final && (wt.batched || p.unplaced()):
		wt.done(s.waiting(p), nil)
	case p.saved == nil:
		return false
	case wt.order != nil && *wt.order != p.Order:
		wt.done(client.Payment{}, failure{Refusal: protocol.KeyReused}.explain())
	case p.saved.State.Final(), wt.first, wt.batched:
		wt.done(*p.saved, nil)
	default:
		return false
	}
	return true
}

func (s *Sender) answerWaiters(p *payment) {
	p.waiters = slices.DeleteFunc(p.waiters, func(wt waiter) bool { return s.answer(p, wt) })
}

// readFor asks the ledger on behalf of the waiters that would be told "pending". Our stream
// may be behind, and another read may already have shown the payment's end.
func (s *Sender) readFor(p *payment) {
	if p.saved == nil || p.reading {
		return
	}
	for i := range p.waiters {
		p.waiters[i].read = !p.waiters[i].final
		p.reading = p.reading || p.waiters[i].read
	}
	if !p.reading {
		return
	}
	s.home.Do(s.now, p.slot.Find(), func(r *protocol.Reply) {
		view := *p.saved
		if e, ok := r.Body.(*protocol.Escrow); ok && s.noteOf(e) != nil {
			view = s.outgoing(e, s.noteOf(e))
		}
		p.waiters = slices.DeleteFunc(p.waiters, func(wt waiter) bool {
			if wt.read {
				wt.done(view, nil)
			}
			return wt.read
		})
		p.reading = false
		s.readFor(p)
	})
}

// confirmFor is readFor for an order that has only a row. Another process may have taken over, and ended it.
func (s *Sender) confirmFor(p *payment) {
	if p.keeping != kept || p.confirming {
		return
	}
	for i := range p.waiters {
		wt := &p.waiters[i]
		wt.read = !wt.final && p.unplaced()
		p.confirming = p.confirming || wt.read
	}
	if !p.confirming {
		return
	}
	s.rows.Confirm(func(err error) {
		if p.confirming = false; err == nil { // Otherwise they wait for the rows to be read again, or for its slot.
			p.waiters = slices.DeleteFunc(p.waiters, func(wt waiter) bool { return wt.read && s.answer(p, wt) })
			s.confirmFor(p)
		}
	})
}

// setHops makes stale every reply about other hops, which would be read against these.
func (p *payment) setHops(hops []protocol.Hop) {
	if !slices.Equal(hops, p.Hops) {
		p.Hops, p.pursuit = hops, nil
		p.attempts++
	}
}

func (s *Sender) setTerms(p *payment, terms protocol.Terms) {
	delete(s.attempts, p.id)
	p.terms, p.id, p.pursuit = terms, terms.ID(), nil
	p.attempts++
	s.attempts[p.id] = p
}
