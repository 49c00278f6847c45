package wallet

import "example.com/relay/protocol"

// signed takes the signatures of universal payments from their receivers' wallet.
func (w *Wallet) signed(receiver string, m *protocol.Signed) {
	payments := m.Payments[:min(len(m.Payments), protocol.MaxSigned)]
	for i := range payments {
		w.replays.Recalled(w.config.Network, receiver, &payments[i])
	}
	if len(payments) == 1 && payments[0].Signature == (protocol.Signature{}) {
		return // It has none of the one that we asked for.
	}
	if m.Spare {
		w.sender.KeepSpares(receiver, payments)
	} else {
		w.claimFor(receiver, payments)
	}
}

// claimFor acts for a receivers' wallet that has lost its ledger, or that we have lost.
func (w *Wallet) claimFor(receiver string, payments []protocol.PaymentSignature) {
	for i := range payments {
		first, hops := w.sender.Unclaimed(receiver, payments[i].Payment)
		w.replays.Signed(w.config.Network, receiver, &first, hops, &payments[i])
	}
}

// asked takes a restored ledger's question.
func (w *Wallet) asked(ledger string, m *protocol.Reconcile) {
	switch {
	case ledger == w.home.Ledger.ID:
		w.replays.Asked(m)
	case m.Stubs:
		w.arrivals.AskedForStubs(ledger, w.config.Network.Ledger(ledger).Wallet, m)
	default:
		w.arrivals.Asked(ledger, m)
	}
}
