package wallet

import (
	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// postings implements replay.Bank.
type postings struct{ *Wallet }

func (w postings) MayHavePosted(e *protocol.Escrow) bool {
	return w.home.InPool(e.Payer) || w.home.InPool(e.Payee)
}

func (w postings) SignIfPosted(e *protocol.Prepare, done func(*protocol.Signature, bool)) {
	id := e.Terms.ID()
	offer := &client.Payment{ID: id.String(), Mode: client.Universal, Sender: w.home.Address(e.Payer).String(), Receiver: w.home.Address(e.Payee).String()}
	w.out.Notify(customer.Posting{Offer: offer, Done: func(found protocol.Refusal) {
		if key, held := w.config.Holding(e.Terms.Signer()); held && found == customer.AlreadyPosted {
			done(new(key.Sign(id.Acceptance())), true)
		} else {
			done(nil, found != protocol.Unavailable)
		}
	}})
}
