package ledger

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/settled"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A connector that was waived may have the only trace of a lost payment, under any key. So until it reports, or leaves the
// directory, a customer's key is in doubt unless its own time shows that it is later than the restore.

// maxKeyLead is how far ahead a key may be dated, if a connector is to be paid under it. Without a limit, no key's time would show that it is new.
// A shorter one refuses more clients for their clocks, and a longer one keeps all orders out for longer after a restore with a waiver.
const maxKeyLead = 5 * time.Minute

// datedAhead reports whether a wallet's command breaks that limit. A repeat is still told what is in its slot.
func (l *leader) datedAhead(c *caller, command wire.Value) bool {
	m, prepares := command.(*protocol.Prepare)
	return prepares && c.wallet && m.Time > l.now.Add(maxKeyLead) &&
		l.directory.Is(m.Payee, config.Connector) && l.book.Escrow(m.On(l.ledger.ID), false) == nil
}

func (r *Replica) doubtsKey(keyTime protocol.Instant) bool {
	w := r.book.Window()
	if !w.Restored() || w.Finished || keyTime > w.Began.Add(maxKeyLead+settled.KeyLead) {
		return false
	}
	return slices.ContainsFunc(r.connectors(), w.MayHideKeys)
}

// doubtsOrder reports whether a wallet's command would begin or end an attempt under such a key. A repeat is still told what is in its slot.
func (l *leader) doubtsOrder(c *caller, command wire.Value) bool {
	slot := c.orderSlot(command)
	return slot != nil && l.doubtsKey(slot.Time) && l.book.Escrow(slot.On(l.ledger.ID), false) == nil
}

// orderSlot is nil unless a command is the wallet's, and prepares or ends a customer's order.
func (c *caller) orderSlot(command wire.Value) (slot *protocol.Slot) {
	if !c.wallet {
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
