package wallet

import (
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/node"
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

type sending struct {
	payments      map[paymentKey]*payment
	attempts      map[protocol.PaymentID]*payment
	questions     map[uint64]question // Proposals that await an answer, by tag.
	tag           uint64
	covered       map[string]protocol.Amount // The sum of payment.covered, by sender.
	paymentTimers node.Timers[*payment]
	woken         flow.Queue[*payment] // Those whose timers have fired, by sender.
}

func newSending() sending {
	return sending{
		payments: map[paymentKey]*payment{}, attempts: map[protocol.PaymentID]*payment{}, questions: map[uint64]question{},
		covered: map[string]protocol.Amount{},
	}
}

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
	refused []*peer // Connectors not to ask again for this payment.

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
	done  Answer[client.Payment]
}

// An Answer is called once, with a result or with a refusal.
type Answer[T any] func(T, *client.Error)

// Pay takes an order, unless it returns a refusal. It calls saved, if that is
// not nil, once the ledger has the payment or its failure.
func (w *Wallet) Pay(in client.Order, saved Answer[client.Payment]) *client.Error {
	o, refusal := w.parse(in)
	if refusal != nil {
		return refusal
	}
	slot := protocol.Slot{Payer: o.Sender, Key: protocol.KeyOf(o.Key)}
	p := w.payments[paymentKey{slot.Payer, slot.Key}]
	switch {
	case p == nil && !w.shares.roomFor(o.Sender):
		return failure{Refusal: protocol.Busy}.explain()
	case p == nil:
		p = w.take(slot, w.newNote(o))
		p.ordered = w.now
		defer w.admit(p)
	case p.Order != o:
		return failure{Refusal: protocol.KeyReused}.explain()
	}
	if saved != nil {
		p.wait(waiter{order: &o, done: saved})
	}
	return nil
}

func (w *Wallet) take(slot protocol.Slot, n note) *payment {
	p := &payment{note: n, slot: slot}
	w.payments[paymentKey{slot.Payer, slot.Key}] = p
	w.shares.opened(slot.Payer)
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

func (w *Wallet) after(d time.Duration, p *payment, then func(*payment)) {
	p.wake, p.then = w.now.Add(d), then
	w.paymentTimers.Add(p.wake, p)
}

// wakePayments serves the timers that are due, each sender's in turn: one may have thousands due at once.
func (w *Wallet) wakePayments() {
	due := func(p *payment) bool { return p.then != nil && p.wake <= w.now }
	for p := range w.paymentTimers.Due(w.now) {
		if due(p) {
			w.woken.Push(p, 1, p.Order.Sender)
		}
	}
	for range min(w.woken.Len(), maxChores) {
		if p, _ := w.woken.Pop(); due(p) {
			then := p.then
			p.then = nil
			then(p)
		}
	}
	if w.woken.Len() > 0 {
		w.out.WakeAt(w.now)
	}
}

// enter moves a payment on, and ends whatever it was waiting for.
func (w *Wallet) enter(p *payment, s stage) {
	p.stage, p.then = s, nil
	w.hangUp(p)
	if s > preparing {
		w.cover(p, 0)
	}
}

func (w *Wallet) setTerms(p *payment, terms protocol.Terms) {
	delete(w.attempts, p.id)
	p.terms, p.id = terms, terms.ID()
	w.attempts[p.id] = p
}

func (w *Wallet) prepare(p *payment) {
	w.enter(p, preparing)
	p.Failure = failure{}
	first, slot := p.Hops[0], p.slot
	prepare := &protocol.Prepare{
		Slot: slot, Payee: first.Payee, Amount: first.Amount, Terms: p.terms, Expiry: first.Expiry,
		Route: w.route(p), Note: w.noteFor(p),
	}
	w.home.Prepare(w.now, prepare, p.plan.charter, func(r *protocol.Reply) {
		if p.stage != preparing || p.slot != slot || r.Refusal == protocol.OK && r.Body == nil {
			return // The ledger's changes tell the rest.
		}
		w.release(p, nil)
		switch connector := w.market.peers[first.Payee]; {
		case r.Refusal == protocol.UnknownAccount && len(p.Hops) > 1:
			w.noAccount(p)
		case w.inSlot(r):
		case r.Refusal == protocol.OverLimit && len(p.Hops) > 1 && connector != nil && !p.crowded:
			// The limit is the sender's own, or the connector leaves its changes unread. One try without it tells which.
			p.crowded, p.Failure, p.refused = true, failure{r.Refusal, w.home.Ledger.ID}, append(p.refused, connector)
			w.propose(p)
		default:
			w.doubt(p)
			w.close(p, failure{r.Refusal, w.home.Ledger.ID})
		}
	})
}

// noAccount finds out which end of the first hop has no account. If it is the
// connector, we route round it: any member can list the best price on our ledger,
// and could otherwise fail all our payments. Only one Prepare can fill the slot.
func (w *Wallet) noAccount(p *payment) {
	same := p.sameAttempt()
	w.isCustomer(p.party(), p.Order.Sender, func(ours bool) {
		if p.stage != preparing || !same() {
			return
		}
		if connector := w.market.peers[p.Hops[0].Payee]; ours && connector != nil {
			connector.penalize(w.now, p.Order.Sender)
			p.Failure, p.refused = failure{protocol.NoSuchPair, connector.Name}, append(p.refused, connector)
			w.propose(p)
		} else {
			w.doubt(p)
			w.close(p, failure{protocol.UnknownAccount, w.home.Ledger.ID})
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
func (w *Wallet) route(p *payment) protocol.Route {
	r := protocol.Route{Origin: w.config.Name, Letters: make([][]byte, len(p.Hops))}
	last := len(p.Hops) - 1
	for i, id := range p.escrows() {
		var reader *peer
		var content wire.Value
		if i < last {
			reader, content = w.market.peers[p.Hops[i].Payee], w.leg(p, i)
		} else {
			reader, content = w.walletOf(p.Order.Receiver.Ledger), w.invitation(p)
		}
		if reader != nil {
			r.Letters[i] = w.postbox.Seal(reader.Key, p.id, id, content)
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

func (w *Wallet) invitation(p *payment) *protocol.Invitation {
	in := &protocol.Invitation{Details: w.details(&p.note), Ledgers: make([]string, len(p.Hops))}
	for i, hop := range p.Hops {
		in.Ledgers[i] = hop.Ledger
	}
	return in
}

// close ends a payment by voiding its next slot. Even a refusal waits for that:
// the key may have been used before a crash that we remember nothing of.
func (w *Wallet) close(p *payment, why failure) {
	w.enter(p, closing)
	p.Failure = why
	slot := p.slot
	w.home.Do(w.now, &protocol.Void{Slot: slot, Note: w.noteFor(p)}, func(r *protocol.Reply) {
		if p.stage != closing || p.slot != slot || w.inSlot(r) {
			return
		}
		// We cannot use this slot at all, so nothing of ours can be locked in it.
		p.Failure = failure{r.Refusal, w.home.Ledger.ID}
		if r.Body != nil {
			p.Failure.Refusal = protocol.KeyReused
		}
		w.sent(&protocol.Escrow{Prepare: protocol.Prepare{Slot: slot}, State: protocol.Voided, SettledAt: w.now}, &p.note)
	})
}

// inSlot acts on the attempt that a reply found in a slot, if it found one.
func (w *Wallet) inSlot(r *protocol.Reply) bool {
	e, ok := r.Body.(*protocol.Escrow)
	if !ok {
		return false
	}
	n := w.noteOf(e)
	switch {
	case n == nil:
	case e.State == protocol.Refunded, e.State == protocol.Executed && e.Terms.Mode == protocol.Atomic && e.Proof == nil:
		// A later slot may have ended the payment, and a receipt needs its proof.
		w.home.Do(w.now, &protocol.Find{Payer: e.Payer, Key: e.Key}, func(r *protocol.Reply) {
			if latest, ok := r.Body.(*protocol.Escrow); ok && w.noteOf(latest) != nil {
				e = latest
			}
			w.sent(e, w.noteOf(e))
		})
	default:
		w.sent(e, n)
	}
	return n != nil
}

// sent acts on the ledger's word about one of our slots.
func (w *Wallet) sent(e *protocol.Escrow, n *note) {
	p := w.payments[paymentKey{e.Payer, e.Key}]
	if p == nil {
		p = w.take(e.Slot, *n) // From before we started.
	} else if e.Attempt < p.slot.Attempt || e.Attempt == p.slot.Attempt && p.stage == held && e.State == protocol.Prepared {
		return
	}
	if p.saved == nil {
		w.shares.saved(e.Payer)
	}
	view := w.outgoing(e, n)
	p.note, p.slot, p.saved = *n, e.Slot, &view
	if e.State != protocol.Voided && p.terms != e.Terms {
		w.setTerms(p, e.Terms)
	}
	w.announce(e, view)
	p.answer()
	delete(w.loose, paymentKey{e.Payer, e.Key})
	switch e.State {
	case protocol.Prepared:
		w.enter(p, held)
		w.after(w.patience(p), p, w.investigate)
	case protocol.Refunded:
		w.enter(p, refunded)
		w.loose[paymentKey{e.Payer, e.Key}] = e.Cursor
		w.reconsider(p)
	default:
		w.enter(p, ended)
		if e.Cursor > w.cursor { // Otherwise this only answers a repeated order.
			w.count(p)
		}
		if e.State == protocol.Executed {
			w.arrived(p)
		}
		w.park(p)
		w.shares.ended(e.Payer)
		delete(w.payments, paymentKey{e.Payer, e.Key})
		delete(w.attempts, p.id)
	}
}

// nextSlot leaves a refunded attempt behind.
func (w *Wallet) nextSlot(p *payment) {
	delete(w.attempts, p.id)
	p.slot.Attempt++
	p.Last, p.pursuit = p.id, pursuit{}
}
