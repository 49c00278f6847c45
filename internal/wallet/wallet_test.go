package wallet

import (
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

func TestAConnectorCannotTakeACustomersName(t *testing.T) {
	w, err := New(wallettest.New(t).Config, wallettest.Clock)
	if err != nil {
		t.Fatal(err)
	}
	var prepare *protocol.Prepare
	// round passes on what the wallet sends to itself, and has its ledger keep records, until it is quiet.
	var round func(from string, input any)
	round = func(from string, input any) {
		w.Step(wallettest.Clock, from, input)
		for _, e := range slices.Clone(w.Ready(wallettest.Clock).Send) {
			if r, ok := e.Message.(*protocol.Request); ok {
				prepare, _ = r.Body.(*protocol.Prepare)
				if void, ok := r.Body.(*protocol.Void); ok {
					kept := &protocol.Escrow{Prepare: protocol.Prepare{Slot: void.Slot, Note: void.Note}, State: protocol.Voided}
					round("A/0", &protocol.Reply{Tag: r.Tag, Body: kept})
				}
			} else if e.To == "A/wallet" {
				round(e.To, e.Message)
			}
		}
	}
	round("A/0", &protocol.Leading{Term: 1})
	round("A/0", &protocol.Changes{Stream: 1, Live: true})
	round("", Call(func(w *Wallet) {
		w.Pay(client.Order{Key: "k", Sender: "A:0", Receiver: "A:1", Amount: 10, MaxCost: 20, Mode: client.Universal}, nil)
	}))
	round("A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{{ID: prepare.On("A"), Prepare: *prepare}}})
	if len(w.Offers("A:1")) != 1 {
		t.Error("the customer got no offer")
	}
	if len(w.Offers("A:0")) > 0 {
		t.Error("another customer's call makes a view of it")
	}
}
