package wallet

import (
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// A Place is notified after each round in which a wallet that has caught up has followed its ledger further.
type Place struct {
	Through  uint64 // Every outcome up to this cursor has been notified, unless it came before the first Place of the era.
	Furthest uint64 // None beyond this has been. The ledger may send some ahead of their turn.
	// In a new Era the wallet starts afresh, and may pass over some outcomes. So it does each time that it has fallen beyond the ledger's horizon.
	Era    protocol.EraID
	Lapses int
}

// An Outcome is notified for each payment that ends, with its own cursor, if the wallet has webhooks, Open Payments or a bank.
type Outcome = customer.Outcome

// Eras returns those of the wallet's ledger. They must not be changed.
func (w *Wallet) Eras() protocol.Lineage { return w.home.Eras() }

// notifyPlace tells of a new era in the round that it begins, since no follower may take that era's events for the next in its own.
func (w *Wallet) notifyPlace() {
	at := Place{Through: w.Cursor(), Furthest: w.furthest, Era: w.home.Era(), Lapses: w.home.Lapses()}
	if w.place == nil && w.rebuilt || w.place != nil && at != *w.place {
		w.place = new(at)
		w.out.Notify(at)
	}
}
