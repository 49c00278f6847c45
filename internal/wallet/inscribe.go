package wallet

import (
	"example.com/relay/internal/migrate"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Inscribe has the ledger keep a short text under a name, unless it already has
// one, and answers with the text that it has. With no text it only reads. This
// is for the few facts besides payments that must outlive the wallet's disk.
func (w *Wallet) Inscribe(address, name string, text []byte, done Answer[[]byte]) {
	key := migrate.InscriptionKey(name) // Not a key that a customer can choose.
	ask := func(account string) wire.Value {
		if text == nil {
			return &protocol.Find{Payer: account, Key: key}
		}
		return &protocol.Void{Slot: protocol.Slot{Payer: account, Key: key}, Note: append([]byte{protocol.InscriptionMark}, text...)}
	}
	customer.Read(w.home, address, ask, done, func(e *protocol.Escrow) { done(e.Note[min(1, len(e.Note)):], nil) })
}

// Anchor answers with the account that holds the wallet's own notes, or with none if it has yet to use any that it owns.
func (w *Wallet) Anchor(done Answer[string]) {
	if account, known := w.receiver.Anchor(); known {
		done(account, nil)
	} else {
		done("", Refuse(protocol.Unavailable, "the wallet is catching up with its ledger"))
	}
}
