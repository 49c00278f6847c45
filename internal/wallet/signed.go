package wallet

import (
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// promiseProofs tells an origin, ahead of our listing, that our signatures will come with our ledger's word.
func (w *Wallet) promiseProofs(origin string) {
	if w.config.Network.Is(origin, config.Wallet) {
		w.out.Send(origin, &protocol.Signed{Spare: true})
	}
}

// soundOut greets the ledger of a wallet that has not promised that. Once it is lost, it cannot say whether it gave its word.
func (w *Wallet) soundOut(receiver string) {
	if w.config.Network.Is(receiver, config.Wallet) && !w.proving[receiver] {
		w.ledgers.Of(w.config.Network.Member(receiver).Ledger)
	}
}

// signed takes the signatures of universal payments from their receivers' wallet.
func (w *Wallet) signed(receiver string, m *protocol.Signed) {
	payments := m.Payments[:min(len(m.Payments), protocol.MaxSigned)]
	if len(payments) == 0 && w.config.Network.Is(receiver, config.Wallet) {
		w.proving[receiver] = true
	}
	for i := range payments {
		w.replays.Recalled(w.config.Network, receiver, &payments[i])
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
