package sim

import (
	"slices"

	"example.com/relay/client"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is the audit of what no proof has decided after a restore, and the operator's part in that.

// heard notes a final answer to either end of a payment.
func (d *disaster) heard(o *order, answer client.Payment) {
	var id protocol.PaymentID
	switch {
	case id.UnmarshalText([]byte(answer.ID)) != nil:
	case answer.State == client.Paid:
		d.toldPaid[id] = o
	case answer.State == client.Refunded && d.counts["restores"] == len(d.restored):
		d.toldRefunded[id] = d.toldRefunded[id] || !answer.Incoming
	}
}

// noteUnpaid takes every message as it is sent.
func (d *disaster) noteUnpaid(message wire.Value) {
	if m, ok := message.(*protocol.Replay); ok && m.Terms.Mode == protocol.Universal && m.Proof == nil && !m.Refunded && !m.Prices && d.counts["restores"] < len(d.restored) {
		d.onceReplayed[m.Terms.ID()] = true
	}
	if m, ok := message.(*protocol.Changes); ok {
		for i := range m.Escrows {
			if e := &m.Escrows[i]; e.Terms.Mode == protocol.Universal && e.State == protocol.Refunded {
				d.onceRefunded[e.Terms.ID()] = true
			}
		}
	}
}

// mayDoubt reports whether a universal payment has a hop that has not executed, or has none left of those that were refunded.
func (d *disaster) mayDoubt(b *books, id protocol.PaymentID) bool {
	return d.onceRefunded[id] && len(b.executed[id]) == 0 || slices.ContainsFunc(b.all, func(e *entry) bool {
		return e.Terms.ID() == id && e.Terms.Mode == protocol.Universal && e.State != protocol.Executed
	})
}

// lostAfterReplay reports whether a break holds the key of a payment whose last hop was shown to its origin, and then lost by a second restore.
// That hop may have executed in between, and nothing is left to tell.
func (d *disaster) lostAfterReplay(b *books, ledger string, x protocol.Break) bool {
	return x.Other == ledger && len(d.restored) > 1 && d.onceReplayed[x.Payment] &&
		!slices.ContainsFunc(b.all, func(e *entry) bool { return e.Terms.ID() == x.Payment })
}

func (b *books) lists(wanted func(protocol.Break) bool) bool {
	for _, breaks := range b.breaks {
		if slices.ContainsFunc(breaks, wanted) {
			return true
		}
	}
	return false
}

func openDoubt(x protocol.Break) bool { return x.Kind == protocol.InDoubt && !x.Closed }

// delivered reports whether a payment has executed on a hop that pays a customer.
func (d *disaster) delivered(b *books, id protocol.PaymentID) bool {
	return slices.ContainsFunc(b.executed[id], func(e *entry) bool { return d.named[e.Payee] == nil })
}

// checkDoubts expects a payment that was told as paid to have reached its receiver, or to be listed if any ledger has a record of it.
// One that its sender was told had come back, once every ledger was restored, must stay so.
func (d *disaster) checkDoubts(b *books) {
	for _, e := range b.all {
		id := e.Terms.ID()
		if e.Terms.Mode == protocol.Plain {
			continue
		}
		listed := b.lists(func(x protocol.Break) bool { return x.Payment == id })
		if o := d.toldPaid[id]; o != nil && !d.delivered(b, id) && !listed && !d.waived {
			d.breach("what is not put back is listed", "%s was told as paid, and has left only %s", o.Key, describe(&e.Escrow))
		}
		if d.toldRefunded[id] && e.State == protocol.Executed && d.named[e.Payer] == nil && !d.waived {
			d.breach("a refund is final", "a sender was told of a refund after the restore, and has paid %s", describe(&e.Escrow))
		}
	}
	for _, l := range d.spec.ledgers {
		for _, x := range b.breaks[l.id] {
			if e := b.byID[x.Escrow]; x.Kind == protocol.InDoubt && e != nil && e.State == protocol.Executed && e.Terms.ID() == x.Payment && (!x.Closed || x.Advanced > 0) {
				d.breach("what is in doubt is paid at most once", "%s has paid %s, and lists %+v", l.id, describe(&e.Escrow), x)
			}
		}
	}
}

// endDoubts does as the guide says, once no break is blocked. The operators know which of their customers were told that they were paid, and pay those.
func (d *disaster) endDoubts(b *books) *books {
	blocked := func(x protocol.Break) bool { return x.Kind == protocol.Blocked && !x.Closed }
	for round := 0; b.lists(openDoubt) && !b.lists(blocked); round++ {
		for _, l := range d.spec.ledgers {
			for _, x := range b.breaks[l.id] {
				if !openDoubt(x) {
					continue
				}
				other := b.lists(func(y protocol.Break) bool { return y.Escrow == x.Escrow && y.Payment == x.Payment && y.ID() != x.ID() })
				owed := d.toldPaid[x.Payment] != nil && d.named[x.Payee] == nil && !other
				if owed {
					d.fundFor(l.id, x)
					d.counts["doubts paid from suspense"]++
				}
				if r := d.do(l.id, &protocol.Settle{Break: x.ID(), Dismiss: !owed}); r.Refusal != protocol.OK && r.Refusal != protocol.NotFound || round > protocol.MaxHops {
					d.breach("a break can be settled", "%s answers %q for %+v", l.id, r.Refusal, x)
				}
				d.counts["doubts ended"]++
			}
		}
		d.reconciled = 0 // A wallet that never finishes needs the time to check these refunds too.
		b = d.awaitBooks()
	}
	return b
}
