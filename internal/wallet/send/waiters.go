package send

import (
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// A waiter is a call that waits for a payment to be saved, or to end.
type waiter struct {
	order *order // If not nil, what the waiter believes was ordered.
	final bool
	first bool // Its call began the payment.
	read  bool // It came before the read that is under way.
	gone  customer.Gone
	done  customer.Answer[client.Payment] // Nil if it is in a batch.
	call  *intake
	index int // In its batch.
}

// batched reports whether the waiter is told only whether its order was taken.
func (wt *waiter) batched() bool { return wt.done == nil }

func (wt *waiter) tell(p client.Payment, refusal *client.Error) {
	if wt.call != nil {
		wt.call.answered(wt.index, refusal)
	}
	if wt.done != nil {
		wt.done(p, refusal)
	}
}

// taken writes no receipt for a batch.
func (wt *waiter) taken(saved *customer.Event) {
	if wt.batched() {
		wt.call.answered(wt.index, nil)
	} else {
		wt.tell(saved.Whole(), nil)
	}
}

func (s *Sender) wait(p *payment, wt waiter) {
	onlyKept := p.keeping == kept && !wt.batched()
	if !onlyKept && s.answer(p, wt) {
		return
	}
	p.waiters = slices.DeleteFunc(p.waiters, func(wt waiter) bool { return wt.gone != nil && wt.gone() })
	if len(p.waiters) >= maxWaiters {
		wt.tell(client.Payment{}, failure{Refusal: protocol.Busy}.explain())
		return
	}
	p.waiters = append(p.waiters, wt)
	s.readFor(p)
	s.confirmFor(p)
}

// answer reports whether what we remember of a payment has answered a waiter.
func (s *Sender) answer(p *payment, wt waiter) bool {
	switch {
	case p.keeping == kept && !wt.final && (wt.batched() || p.unplaced()):
		wt.tell(s.waiting(p), nil)
	case p.saved == nil:
		return false
	case wt.order != nil && *wt.order != p.Order:
		wt.tell(client.Payment{}, failure{Refusal: protocol.KeyReused}.explain())
	case wt.first && !wt.batched() && s.Restores.Forgotten(&p.saved.Payment):
		wt.tell(s.ifKnown(p.saved.Payment))
	case p.saved.Payment.State.Final(), wt.first, wt.batched():
		wt.taken(p.saved)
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
	s.Slots.Latest(p.slot.Find(), func(r *protocol.Reply) {
		view := p.saved.Whole()
		if e, ok := r.Body.(*protocol.Escrow); ok && slots.Note(e) != nil {
			view = s.Slots.Payment(e, slots.Note(e))
		}
		p.waiters = slices.DeleteFunc(p.waiters, func(wt waiter) bool {
			if wt.read {
				wt.tell(s.ifKnown(view))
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
