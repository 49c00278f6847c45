package ledger

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A connector that was waived may have the only trace of a lost payment, under any key. So until it reports,
// a customer's key is in doubt unless its own time shows that it is later than the restore.
// If it will not come back, the operator has the receivers' wallets bring what it has paid out, and that ends the doubt too.

// maxKeyLead is how far ahead a key may be dated, if a connector is to be paid under it. Without a limit, no key's time would show that it is new.
// A shorter one refuses more clients for their clocks, and a longer one keeps all orders out for longer after a restore with a waiver.
const maxKeyLead = 5 * time.Minute

// notBefore is the earliest time in the log at which a command keeps to that limit, or zero. The intake judges it, since
// the refusal is final, and so must rest on the time that a majority of the replicas have reached.
func (l *leader) notBefore(c *caller, command wire.Value) protocol.Instant {
	if m, prepares := command.(*protocol.Prepare); prepares && c.Wallet && m.Time != 0 && l.directory.Is(m.Payee, config.Connector) {
		return m.Time.Add(-maxKeyLead)
	}
	return 0
}

func (r *Replica) doubtsKey(keyTime protocol.Instant) bool {
	w := r.book.Window()
	// An earlier release may have taken a key of any time. The window takes in each earlier one that was not finished.
	if !w.Restored() || w.Finished || keyTime > w.Began.Add(maxKeyLead+settled.KeyLead) && !r.book.History().LostEarlier(w.Kept) {
		return false
	}
	return slices.ContainsFunc(r.reporters(), w.Silent) && !r.keysFound()
}

// doubtsSlot also knows the keys of payments that had no stub, as far as their connectors do.
func (r *Replica) doubtsSlot(s protocol.Slot) bool {
	return r.doubtsKey(s.Time) || r.paidOut(s)
}

func (r *Replica) paidOut(s protocol.Slot) bool {
	return r.book.Breaks().PaidOut(r.ledger.ID, s, func(id protocol.EscrowID) bool { return r.book.Escrow(id, false) == nil })
}

// keysFound reports whether every key that has reached a receiver has been brought back without the connectors.
func (r *Replica) keysFound() bool {
	return r.book.Window().Excused(restore.UnknownKeys) && len(r.withStubs()) == 0
}

// withStubs are the other ledgers' wallets that have yet to do their part in that.
func (r *Replica) withStubs() []string {
	return slices.DeleteFunc(slices.Clone(r.directory.Names(config.Wallet)), func(name string) bool {
		return name == r.ledger.Wallet || !r.book.Window().AwaitsStubs(name)
	})
}

// askedForStubs is withStubs, unless every connector has reported after all.
func (r *Replica) askedForStubs() []string {
	w := r.book.Window()
	if w.Finished || !slices.ContainsFunc(r.reporters(), func(name string) bool { return w.Silent(name) || w.Unheard(name) }) {
		return nil
	}
	return r.withStubs()
}

// lostUnmarked reports whether a restore may have lost payments that a bank's core has posted, and cannot recognise.
// An earlier release left no mark of an order there, so its repeat would be credited again. Only the operator can take that risk.
func (r *Replica) lostUnmarked() bool { return r.book.History().LostEarlier(0) && r.book.Pooled() }

// doubtsOrder reports whether a wallet's command would begin or end an attempt under such a key. A repeat is still told what is in its slot.
func (l *leader) doubtsOrder(c *caller, r *protocol.Request) bool {
	if m, prepares := r.Body.(*protocol.Prepare); prepares && l.lostUnmarked() { // The ledger may have opened before it had the pool again.
		return l.book.Escrow(m.On(l.ledger.ID), false) == nil
	}
	slot := orderSlot(c, r.Body)
	_, ends := r.Body.(*protocol.Void)
	return slot != nil && (l.doubtsKey(slot.Time) || !(ends && r.Again) && l.paidOut(*slot)) && l.book.Escrow(slot.On(l.ledger.ID), false) == nil
}

// orderSlot is nil unless a command is the wallet's, and prepares or ends a customer's order.
func orderSlot(c *caller, command wire.Value) (slot *protocol.Slot) {
	if !c.Wallet {
		return nil
	}
	switch m := command.(type) {
	case *protocol.Prepare:
		slot = &m.Slot
	case *protocol.Void:
		if len(m.Note) == 0 || m.Note[0] != protocol.InscriptionMark && m.Note[0] != protocol.RecordMark {
			slot = &m.Slot
		}
	}
	return slot
}
