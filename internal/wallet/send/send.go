package send

import (
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is the life of an outgoing payment. Each attempt is planned and
// proposed (propose.go), prepared in the next slot under the order's key, and
// followed until it settles (follow.go). The payment ends when an attempt
// executes, or when we void the next slot. Every answer to the customer comes
// from what the ledger has in those slots, never from our own memory.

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
	slot    protocol.Slot // Of the current attempt.
	terms   protocol.Terms
	id      protocol.PaymentID
	stage   stage
	letIn   protocol.Instant // Zero unless it is in the gate's window.
	ordered protocol.Instant // Zero if that was before we started.
	covered protocol.Amount  // Of the sender's balance, until the ledger has locked it. Zero unless we looked.
	saved   *client.Payment  // As the ledger last showed it. Nil until it has.
	waiters []waiter
	refused []*market.Peer // Connectors not to ask again for this payment.

	wake protocol.Instant
	then func(*payment) // What to do at wake, if anything.

	proposal
	pursuit
}

// party is whose turn a payment's requests to ledgers take.
func (p *payment) party() ledgerclient.Party { return ledgerclient.Party{Account: p.Order.Sender} }

type stage uint8

const (
	queued stage = iota
	proposing
	preparing
	held
	refunded // And we are finding out whether another attempt is safe and worthwhile.
	closing
	ended
)

type waiter struct {
	order *order // If not nil, what the waiter believes was ordered.
	final bool
	done  customer.Answer[client.Payment]
}

// Pay takes an order, unless it returns a refusal. It calls saved, if that is
// not nil, once the ledger has the payment or its failure.
func (s *Sender) Pay(in client.Order, saved customer.Answer[client.Payment]) *client.Error {
	o, refusal := s.parse(in)
	if refusal != nil {
		return refusal
	}
	slot := protocol.Slot{Payer: o.Sender, Key: protocol.KeyOf(o.Key)}
	p := s.payments[paymentKey{slot.Payer, slot.Key}]
	switch {
	case p == nil && !s.shares.roomFor(o.Sender):
		return failure{Refusal: protocol.Busy}.explain()
	case p == nil:
		p = s.take(slot, s.newNote(o))
		p.ordered = s.now
		defer s.admit(p)
	case p.Order != o:
		return failure{Refusal: protocol.KeyReused}.explain()
	}
	if saved != nil {
		p.wait(waiter{order: &o, done: saved})
	}
	return nil
}

func (s *Sender) take(slot protocol.Slot, n note) *payment {
	p := &payment{note: n, slot: slot}
	s.payments[paymentKey{slot.Payer, slot.Key}] = p
	s.shares.opened(slot.Payer)
	return p
}

func (p *payment) wait(wt waiter) {
	if len(p.waiters) >= maxWaiters {
		wt.done(client.Payment{}, failure{Refusal: protocol.Busy}.explain())
		return
	}
	p.waiters = append(p.waiters, wt)
	if p.saved != nil {
		p.answer()
	}
}

func (p *payment) answer() {
	waiters := p.waiters
	p.waiters = nil
	for _, wt := range waiters {
		switch {
		case wt.order != nil && *wt.order != p.Order:
			wt.done(client.Payment{}, failure{Refusal: protocol.KeyReused}.explain())
		case !wt.final || p.saved.State.Final():
			wt.done(*p.saved, nil)
		default:
			p.waiters = append(p.waiters, wt)
		}
	}
}

func (s *Sender) after(d time.Duration, p *payment, then func(*payment)) {
	p.wake, p.then = s.now.Add(d), then
	s.paymentTimers.Add(p.wake, p)
}

// wakePayments serves the timers that are due, each sender's in turn: one may have thousands due at once.
func (s *Sender) wakePayments() {
	due := func(p *payment) bool { return p.then != nil && p.wake <= s.now }
	for p := range s.paymentTimers.Due(s.now) {
		if due(p) {
			s.woken.Push(p, 1, p.Order.Sender)
		}
	}
	for range min(s.woken.Len(), customer.MaxChores) {
		if p, _ := s.woken.Pop(); due(p) {
			then := p.then
			p.then = nil
			then(p)
		}
	}
	if s.woken.Len() > 0 {
		s.out.WakeAt(s.now)
	}
}

// enter moves a payment on, and ends whatever it was waiting for.
func (s *Sender) enter(p *payment, next stage) {
	p.stage, p.then = next, nil
	s.hangUp(p)
	if next > preparing {
		s.cover(p, 0)
	}
}

func (s *Sender) setTerms(p *payment, terms protocol.Terms) {
	delete(s.attempts, p.id)
	p.terms, p.id = terms, terms.ID()
	s.attempts[p.id] = p
}

func (s *Sender) prepare(p *payment) {
	s.enter(p, preparing)
	p.Failure = failure{}
	first, slot := p.Hops[0], p.slot
	prepare := &protocol.Prepare{
		Slot: slot, Payee: first.Payee, Amount: first.Amount, Terms: p.terms, Expiry: first.Expiry,
		Route: s.route(p), Note: s.noteFor(p),
	}
	s.home.Prepare(s.now, prepare, p.plan.Charter, func(r *protocol.Reply) {
		if p.stage != preparing || p.slot != slot || r.Refusal == protocol.OK && r.Body == nil {
			return // The ledger's changes tell the rest.
		}
		s.release(p, nil)
		switch connector := s.market.Peer(first.Payee); {
		case r.Refusal == protocol.UnknownAccount && len(p.Hops) > 1:
			s.noAccount(p)
		case s.inSlot(r):
		case r.Refusal == protocol.OverLimit && len(p.Hops) > 1 && connector != nil && !p.crowded:
			// The limit is the sender's own, or the connector leaves its changes unread. One try without it tells which.
			p.crowded, p.Failure, p.refused = true, failure{r.Refusal, s.home.Ledger.ID}, append(p.refused, connector)
			s.propose(p)
		default:
			s.doubt(p)
			s.close(p, failure{r.Refusal, s.home.Ledger.ID})
		}
	})
}

// noAccount finds out which end of the first hop has no account. If it is the
// connector, we route round it: any member can list the best price on our ledger,
// and could otherwise fail all our payments. Only one Prepare can fill the slot.
func (s *Sender) noAccount(p *payment) {
	same := p.sameAttempt()
	s.home.IsCustomer(p.party(), p.Order.Sender, func(ours bool) {
		if p.stage != preparing || !same() {
			return
		}
		if connector := s.market.Peer(p.Hops[0].Payee); ours && connector != nil {
			connector.Penalize(s.now, p.Order.Sender)
			p.Failure, p.refused = failure{protocol.NoSuchPair, connector.Name}, append(p.refused, connector)
			s.propose(p)
		} else {
			s.doubt(p)
			s.close(p, failure{protocol.UnknownAccount, s.home.Ledger.ID})
		}
	})
}

// sameAttempt returns a test of whether the payment is still in this slot, on this
// route. The slot may turn out to hold another route, from before we started.
func (p *payment) sameAttempt() func() bool {
	slot, hops := p.slot, p.Hops
	return func() bool { return p.slot == slot && slices.Equal(p.Hops, hops) }
}

// route writes each payee's letter.
func (s *Sender) route(p *payment) protocol.Route {
	r := protocol.Route{Origin: s.config.Name, Letters: make([][]byte, len(p.Hops))}
	last := len(p.Hops) - 1
	for i, id := range p.escrows() {
		var reader *market.Peer
		var content wire.Value
		if i < last {
			reader, content = s.market.Peer(p.Hops[i].Payee), s.leg(p, i)
		} else {
			reader, content = s.market.WalletOf(p.Order.Receiver.Ledger), s.invitation(p)
		}
		if reader != nil {
			r.Letters[i] = s.postbox.Seal(reader.Key, p.id, id, content)
		}
	}
	return r
}

// escrows lists the IDs that the current attempt's escrows must have.
func (p *payment) escrows() []protocol.EscrowID {
	ids, slot := make([]protocol.EscrowID, len(p.Hops)), p.slot
	for i, hop := range p.Hops {
		ids[i] = slot.On(hop.Ledger)
		slot = ids[i].Onward(hop.Payee)
	}
	return ids
}

func (s *Sender) invitation(p *payment) *protocol.Invitation {
	in := &protocol.Invitation{Details: s.details(&p.note), Ledgers: make([]string, len(p.Hops))}
	for i, hop := range p.Hops {
		in.Ledgers[i] = hop.Ledger
	}
	return in
}

// close ends a payment by voiding its next slot. Even a refusal waits for that:
// the key may have been used before a crash that we remember nothing of.
func (s *Sender) close(p *payment, why failure) {
	s.enter(p, closing)
	p.Failure = why
	slot := p.slot
	s.home.Do(s.now, &protocol.Void{Slot: slot, Note: s.noteFor(p)}, func(r *protocol.Reply) {
		if p.stage != closing || p.slot != slot || s.inSlot(r) {
			return
		}
		// We cannot use this slot at all, so nothing of ours can be locked in it.
		p.Failure = failure{r.Refusal, s.home.Ledger.ID}
		if r.Body != nil {
			p.Failure.Refusal = protocol.KeyReused
		}
		s.sent(&protocol.Escrow{Prepare: protocol.Prepare{Slot: slot}, State: protocol.Voided, SettledAt: s.now}, &p.note)
	})
}

// inSlot acts on the attempt that a reply found in a slot, if it found one.
func (s *Sender) inSlot(r *protocol.Reply) bool {
	e, ok := r.Body.(*protocol.Escrow)
	if !ok {
		return false
	}
	n := s.noteOf(e)
	switch {
	case n == nil:
	case e.State == protocol.Refunded, e.State == protocol.Executed && e.Terms.Mode == protocol.Atomic && e.Proof == nil:
		// A later slot may have ended the payment, and a receipt needs its proof.
		s.home.Do(s.now, &protocol.Find{Payer: e.Payer, Key: e.Key}, func(r *protocol.Reply) {
			if latest, ok := r.Body.(*protocol.Escrow); ok && s.noteOf(latest) != nil {
				e = latest
			}
			s.sent(e, s.noteOf(e))
		})
	default:
		s.sent(e, n)
	}
	return n != nil
}

// sent acts on the ledger's word about one of our slots.
func (s *Sender) sent(e *protocol.Escrow, n *note) {
	p := s.payments[paymentKey{e.Payer, e.Key}]
	if p == nil {
		p = s.take(e.Slot, *n) // From before we started.
	} else if e.Attempt < p.slot.Attempt || e.Attempt == p.slot.Attempt && p.stage == held && e.State == protocol.Prepared {
		return
	}
	if p.saved == nil {
		s.shares.saved(e.Payer)
	}
	view := s.outgoing(e, n)
	p.note, p.slot, p.saved = *n, e.Slot, &view
	if e.State != protocol.Voided && p.terms != e.Terms {
		s.setTerms(p, e.Terms)
	}
	s.home.Announce(e, view)
	p.answer()
	delete(s.loose, paymentKey{e.Payer, e.Key})
	switch e.State {
	case protocol.Prepared:
		s.enter(p, held)
		s.after(s.patience(p), p, s.investigate)
	case protocol.Refunded:
		s.enter(p, refunded)
		s.loose[paymentKey{e.Payer, e.Key}] = e.Cursor
		s.reconsider(p)
	default:
		s.enter(p, ended)
		if e.Cursor > s.cursor { // Otherwise this only answers a repeated order.
			s.count(p)
		}
		if e.State == protocol.Executed {
			s.arrived(p)
		}
		s.park(p)
		s.shares.ended(e.Payer)
		delete(s.payments, paymentKey{e.Payer, e.Key})
		delete(s.attempts, p.id)
	}
}

// nextSlot leaves a refunded attempt behind.
func (s *Sender) nextSlot(p *payment) {
	delete(s.attempts, p.id)
	p.slot.Attempt++
	p.Last, p.pursuit = p.id, pursuit{}
}
