package openpayments_test

import (
	"context"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

// A heldRound is a core whose round, once it is asked to, lasts until it is released.
type heldRound struct {
	node.Core
	hold, held *atomic.Bool
	release    <-chan struct{}
}

func (h heldRound) Ready(now protocol.Instant) node.Effects {
	if h.hold.Load() {
		h.held.Store(true)
		<-h.release
	}
	return h.Core.Ready(now)
}

func TestAnAcceptanceForABillDoesNotWaitForALongRound(t *testing.T) {
	bugs.Open(t, 1101, bugs.Always)
	c := newApp(t)
	var hold, held atomic.Bool
	round, release := context.WithCancel(t.Context())
	defer release()
	c.Restart("B/wallet", func(n *pocket.Node) {
		n.Wrap = func(core node.Core) node.Core { return heldRound{core, &hold, &held, round.Done()} }
	})
	ctx, sender, merchant := t.Context(), c.Wallet("A"), c.Wallet("B")
	c.Check(merchant.SetAutoAccept(ctx, "B:2", false))
	order := client.Order{
		Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 100, MaxCost: 200, Memo: "open-payments/" + path.Base(c.bill(yen(100))),
	}
	_, err := sender.Pay(ctx, order)
	c.Check(err)
	var offers []client.Payment
	c.Eventually("the offer", func() bool {
		offers, _ = merchant.Offers(ctx)
		return len(offers) == 1
	})

	hold.Store(true)
	go merchant.Offers(ctx)
	c.Eventually("the long round", held.Load)
	accepted := make(chan error, 1)
	go func() { accepted <- merchant.Accept(ctx, offers[0].ID) }()
	patient, stop := context.WithTimeout(ctx, time.Minute)
	defer stop()
	if p, err := sender.Wait(patient, order.Sender, order.Key); p.State != client.Paid {
		t.Errorf("while the round lasts, the payment is %s (%v)", p.State, err)
	}
	release()
	c.Check(<-accepted)
}
