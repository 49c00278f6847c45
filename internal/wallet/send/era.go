package send

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/internal/wallet/state"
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
	byKey := func(a, b slots.Key) int {
		return cmp.Or(strings.Compare(a.Sender, b.Sender), a.Digest.Compare(b.Digest))
	}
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
	if s.Sweep.Reset(was != s.era); s.started != 0 { // Otherwise the stream may not have begun, and CaughtUp will sweep.
		s.Sweep.Begin(protocol.Present)
	}
}

// awaitWord has a payment wait until its provider lets money leave, and reports whether it must.
// That word is in the rows, with its lists and its accounts' holders. Rows that have not been read look as if they forbade nothing.
func (s *Sender) awaitWord(p *payment) bool {
	why := failure{customer.Halted, s.home.Ledger.ID}
	switch {
	case s.Restores.Halted():
	case !s.rows.Serving():
		why = failure{protocol.Unavailable, s.config.Name}
	default:
		return false
	}
	s.standDown(p)
	s.await(p, why)
	return true
}

// endOvertaken makes no attempt at an order from before a restore. Another process may have ended it in the lost time,
// while we were paused, and its sender have paid some other way since. Its key stays free if nobody can know of it.
func (s *Sender) endOvertaken(p *payment, placed bool) {
	s.standDown(p)
	if placed || p.mustEnd() {
		s.close(p, failure{customer.Halted, s.home.Ledger.ID})
	} else {
		s.drop(p, protocol.Unavailable)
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
	p.locksLeft = old.locksLeft
	if old.keeping >= writing {
		p.keeping = writing // Its row may have been lost, so its callers wait for its slot.
	}
	p.waiters, old.waiters = old.waiters, nil
	return p
}

// passOver follows a slot that the ledger voided to make way for a later attempt, which is waiting for its money.
// The order has been paid, so it must not be tried again, and has no final answer until that break is mended.
func (s *Sender) passOver(e *protocol.Escrow) {
	p := s.payments[slots.KeyOf(&e.Slot)]
	if p == nil {
		return
	}
	s.release(p, nil)
	s.retract(p)
	s.drop(p, protocol.Unavailable)
}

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
		p := s.payments[slots.KeyOf(&slot)]
		switch {
		case !s.serving || !s.rows.Serving(): // We may not have heard of the restore yet.
		case !s.Restores.Attempt(terms):
			done()
		case r.Refusal != protocol.NotFound, p != nil && (p.saved != nil || p.terms == *terms || p.Order != n.Order):
			done() // The key has a slot, or an order of this era's.
		default:
			s.endAgain(slot, n, p, done)
		}
	})
}

// endAgain is given the payment of a repeat that has come already, or nil.
func (s *Sender) endAgain(slot protocol.Slot, lost *note, p *payment, done func()) {
	lost.Locked = true // That tells its row from those of orders that are to go on.
	if s.toldRefunded(slot) {
		lost.Failure.Refusal = customer.LostInRestore // So that its row says so to a process that lacks our disk.
	}
	switch {
	case p == nil:
		p = s.take(slot, *lost)
	case p.stage == preparing:
		s.retract(p)
		p.forgone = true
	}
	p.Locked, p.keeping = true, writing
	if p.previous == nil {
		s.standDown(p)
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

func (s *Sender) toldRefunded(slot protocol.Slot) bool {
	return s.ToldRefunded != nil && s.ToldRefunded(slot)
}

// closeLost ends an order whose refunded attempt a restore has lost.
func (s *Sender) closeLost(p *payment, lost *note) {
	p.Deadline = lost.Deadline // The refund's webhook is named by it, and a repeat may have had another by default.
	p.endsAgain = lost.Failure.Refusal == customer.LostInRestore
	if p.previous = lost; p.stage != closing {
		s.close(p, failure{Refusal: customer.LostInRestore})
	}
}
