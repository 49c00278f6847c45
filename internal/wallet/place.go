package wallet

import "example.com/relay/internal/wallet/customer"

// A Place is notified after each round in which a wallet that has caught up has followed its ledger further.
type Place struct {
	Through  uint64 // Every outcome up to this cursor has been notified, unless it came before the first Place of the stream.
	Furthest uint64 // None beyond this has been. The ledger may send some ahead of their turn.
	// Stream changes when the wallet starts afresh, and so may have passed over some outcomes.
	Stream uint64
}

// An Outcome is notified for each payment that ends, with its own cursor, if NotifyOutcomes was called.
type Outcome = customer.Outcome

// NotifyOutcomes must be called before the first step.
func (w *Wallet) NotifyOutcomes() { w.home.NotifyOutcomes = true }

func (w *Wallet) notifyPlace() {
	if at := (Place{Through: w.Cursor(), Furthest: w.furthest}); w.rebuilt && (w.place == nil || at != *w.place) {
		w.place = &at
		w.out.Notify(at)
	}
}
