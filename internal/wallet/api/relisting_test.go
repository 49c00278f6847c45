package api_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

// offer has A:1 offer B:2 a payment, and returns once it is listed.
func offer(n *pocket.Network, key string) {
	_, err := n.Wallet("A").Pay(n.Context(), client.Order{
		Key: key, Memo: key, Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 3, Deadline: time.Now().Add(5 * time.Minute),
	})
	n.Check(err)
	n.Eventually("the offer", func() bool {
		offers, _ := n.Wallet("B").Offers(n.Context())
		return len(offers) > 0 && offers[len(offers)-1].Memo == key
	})
}

// A windowed wallet is shown the escrows that pay it only after its stream is live, as when there are many.
type windowed struct {
	node.Core
	open *atomic.Bool
	last protocol.Changes
	held []protocol.Escrow
}

func (w *windowed) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Changes); ok && !w.open.Load() {
		w.last, w.held = *m, append(w.held, m.Escrows...)
		m.Escrows, m.Older = nil, m.Cursor
	} else if w.open.Load() && w.held != nil {
		w.last.Escrows, w.held = w.held, nil
		w.Core.Step(now, "B/0", &w.last)
	}
	w.Core.Step(now, from, input)
}

func TestARestartedWalletListsAllItsOffersOrWaits(t *testing.T) {
	n, open := pocket.New(t, local.Options{}), new(atomic.Bool)
	offer(n, "k")
	n.Restart("B/wallet", func(w *pocket.Node) { w.Wrap = func(c node.Core) node.Core { return &windowed{Core: c, open: open} } })
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if offers, err := n.Wallet("B").Offers(ctx); err == nil {
		t.Fatalf("it lists %d offers of 1", len(offers))
	}
	open.Store(true)
	offers, err := n.Wallet("B").Offers(t.Context())
	if n.Check(err); len(offers) != 1 {
		t.Errorf("once it has been shown the escrow, it lists %d offers of 1", len(offers))
	}
}
