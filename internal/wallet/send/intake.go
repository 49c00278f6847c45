package send

import (
	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// An intake is a call that waits for its orders to be saved.
type intake struct {
	gone    customer.Gone
	orders  []entry
	left    int // Those that have no answer yet.
	refused map[int]*client.Error
	done    func(refused map[int]*client.Error) // Nil unless it is a batch.
}

type entry struct {
	*orders.Request
	payment  *payment // Nil unless the call waits for it.
	favoured bool     // It has won an appeal.
}

func (call *intake) answered(index int, refusal *client.Error) {
	if refusal != nil && call.done != nil {
		call.refused[index] = refusal
	}
	if index < len(call.orders) {
		call.orders[index].payment = nil
	}
	if call.left--; call.left == 0 {
		if call.orders = nil; call.done != nil {
			call.done(call.refused)
		}
	}
}

// Take takes a batch's orders, whose outcomes will come as events. Once the rest are saved, it names those
// that it has not taken, by their places.
func (s *Sender) Take(gone customer.Gone, batch []orders.Request, done func(refused map[int]*client.Error)) {
	call := &intake{gone: gone, orders: make([]entry, len(batch)), left: len(batch) + 1, refused: map[int]*client.Error{}, done: done}
	for i := range batch {
		call.orders[i].Request = &batch[i]
		if refusal := s.order(&call.orders[i], waiter{gone: gone, call: call, index: i}); refusal != nil {
			call.answered(i, refusal)
		}
	}
	call.answered(len(batch), nil)
	s.keepAfter(keepBatchAfter, call)
}

// Order is PayFor for a caller that is told pending, if the order has to wait long for its route.
func (s *Sender) Order(gone customer.Gone, r *orders.Request, saved customer.Answer[client.Payment]) {
	call := &intake{gone: gone, orders: []entry{{Request: r}}, left: 1}
	wt := waiter{gone: gone, done: saved, call: call}
	if refusal := s.order(&call.orders[0], wt); refusal != nil {
		wt.tell(client.Payment{}, refusal)
	}
	s.keepAfter(keepOrderAfter, call)
}

// PayFor takes an order, unless it returns a refusal. It calls saved, if that is not nil, once the ledger has the payment or its failure.
func (s *Sender) PayFor(gone customer.Gone, in client.Order, saved customer.Answer[client.Payment]) *client.Error {
	return s.order(&entry{Request: new(orders.Read(s.home.Ledger.ID, &in))}, waiter{gone: gone, done: saved})
}

// order takes an entry for a waiter, unless it returns a refusal.
func (s *Sender) order(e *entry, wt waiter) *client.Error {
	if e.Refusal != nil {
		return e.Refusal
	}
	o, slot := &e.Order, e.Slot
	p, attended := s.payments[slots.KeyOf(&slot)], wt.done != nil || wt.call != nil
	wt.order, wt.first = o, p == nil
	switch {
	case p == nil && s.Restores.Halted():
		if !attended {
			return halt.Refusal
		}
		s.onlyRepeat(wt, refusing(halt.Refusal))
		return nil
	case p == nil && s.orders.TooFar(o):
		if !attended {
			return orders.RefuseTooFar()
		}
		deadline := o.Deadline
		s.onlyRepeat(wt, func(done func(*client.Error)) { s.orders.JudgeTooFar(deadline, done) })
		return nil
	case p == nil:
		if refusal := s.orders.ReadFees(); refusal != nil {
			return refusal
		}
		if refusal := s.noRoom(e); refusal == s.busy && attended && s.appeal(e, wt) {
			return nil
		} else if refusal != nil {
			return refusal
		}
		p = s.take(slot, s.orders.Note(e.Request))
		if p.ordered = s.now; e.favoured {
			s.gate.Favour(&p.place)
		}
	case p.Order != *o && p.saved == nil && attended:
		s.onlyRepeat(wt, refusing(failure{Refusal: protocol.KeyReused}.explain())) // This one may be the key's true owner, paid long ago.
		return nil
	case p.Order != *o:
		return failure{Refusal: protocol.KeyReused}.explain()
	}
	if e.payment = p; attended {
		s.wait(p, wt)
	} else {
		p.unattended = true
	}
	if wt.first {
		s.start(p)
	}
	return nil
}

// onlyRepeat answers an order that cannot be taken as a new one, with what our ledger has under its key.
func (s *Sender) onlyRepeat(wt waiter, ifNew func(done func(*client.Error))) {
	o, done := *wt.order, wt.tell
	failed := func(none client.Payment, refusal *client.Error) {
		if customer.RefusalOf(refusal) == protocol.NotFound {
			ifNew(func(refusal *client.Error) { done(none, refusal) })
		} else {
			done(none, refusal)
		}
	}
	s.Slots.Find(s.home.Address(o.Sender).String(), o.Key, failed, func(e *protocol.Escrow, n *note) {
		if view := s.Slots.Payment(e, n); n.Order == o {
			if view.State.Final() {
				s.home.Announce(e, view) // As for any repeat.
			}
			done(s.ifKnown(view))
		} else {
			done(client.Payment{}, failure{Refusal: protocol.KeyReused}.explain())
		}
	})
}

func refusing(refusal *client.Error) func(func(*client.Error)) {
	return func(done func(*client.Error)) { done(refusal) }
}
