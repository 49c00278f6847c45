package send

import (
	"errors"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A restore of our ledger may lose all of an order that was refunded. Its sender may have paid some other way since it was
// told, so a repeat must not be paid. If a hop survives on another ledger, its connector brings the stub back, and the order is ended again.
//
// The Void for that must wait until the ledger opens, since a later attempt may yet be proven to have paid. So a row keeps the order meanwhile.

// LostRefund takes the stub of a refunded hop. It calls done once no repeat can be paid, and not at all if the connector must bring the stub again.
func (s *Sender) LostRefund(party ledgerclient.Party, terms *protocol.Terms, stub []byte, done func()) {
	_, n, vouched := s.scribe.OpenStub(terms, stub)
	if n == nil || !vouched {
		done()
		return
	}
	slot := protocol.SlotOf(n.Order.Sender, n.Order.Key)
	s.home.DoFor(s.now, party, slot.Find(), func(r *protocol.Reply) {
		p := s.payments[paymentKey{slot.Payer, slot.Key}]
		switch {
		case !s.serving || !s.rows.Serving(): // We may not have heard of the restore yet.
		case !s.inLostWindow(terms):
			done()
		case r.Refusal != protocol.NotFound, p != nil && (p.saved != nil || p.terms == *terms || p.Order != n.Order):
			done() // The key has a slot, or an order of this era's.
		default:
			s.endAgain(slot, n, p, done)
		}
	})
}

// inLostWindow reports whether an attempt may have been made in the time that our ledger's last restore lost, or before it.
func (s *Sender) inLostWindow(terms *protocol.Terms) bool {
	era := s.home.Eras().Current()
	return era.Restored() && terms.Deadline <= era.Began.Add(customer.MaxDeadline+clockSlack)
}

// endAgain is given the payment of a repeat that has come already, or nil.
func (s *Sender) endAgain(slot protocol.Slot, lost *note, p *payment, done func()) {
	lost.Locked = true // That tells its row from those of orders that are to go on.
	switch {
	case p == nil:
		p = s.take(slot, *lost)
	case p.stage == preparing:
		s.retract(p)
		p.forgone = true
	}
	p.Locked, p.keeping = true, writing
	if p.previous == nil {
		s.release(p, nil)
		s.giveUpTurn(p)
		s.closeLost(p, lost)
	}
	s.rows.Update(func(t *state.Tx) error {
		if p.stage != ended && p.saved == nil {
			t.Set(state.Row{Key: p.rowKey(), Value: s.writer.Note(lost)})
		}
		return nil
	}, func(err error) {
		if err == nil || errors.Is(err, protocol.OverLimit) || errors.Is(err, protocol.DiskFull) { // With no room for the row, our memory must do.
			done()
		}
	})
}

// closeLost ends an order whose refunded attempt a restore has lost.
func (s *Sender) closeLost(p *payment, lost *note) {
	p.Deadline = lost.Deadline // The refund's webhook is named by it, and a repeat may have had another by default.
	if p.previous = lost; p.stage != closing {
		s.close(p, failure{Refusal: customer.LostInRestore})
	}
}
