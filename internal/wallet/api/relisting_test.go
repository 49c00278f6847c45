package api_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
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
	if r, ok := input.(*protocol.Reply); ok {
		if b, ok := r.Body.(*protocol.Balance); ok && b.Account == "3" {
			b.Shown = w.last.Stream // As a ledger says of an account that has nothing in its backlog.
		}
	}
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
	slow.Medium(t)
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

// The wallet is told that older escrows are still to come, and the ledger says that none of those pays B:3.
func TestAProvidersListForOneAccountDoesNotWaitForTheOthers(t *testing.T) {
	slow.Medium(t)
	n, open := pocket.New(t, local.Options{}), new(atomic.Bool)
	offer(n, "k")
	if _, err := customer(n, "B:3").OffersTo(t.Context(), "B:2"); !refused(err, protocol.NotAuthorized) {
		t.Errorf("a customer asks for another's offers: %v", err)
	}
	for account, want := range map[string]int{"B:2": 1, "B:3": 0, "A:2": 0} {
		if offers, err := n.Wallet("B").OffersTo(t.Context(), account); err != nil || len(offers) != want {
			t.Errorf("%s has %d offers of %d: %v", account, len(offers), want, err)
		}
	}
	n.Restart("B/wallet", func(w *pocket.Node) { w.Wrap = func(c node.Core) node.Core { return &windowed{Core: c, open: open} } })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := n.Wallet("B").OffersTo(ctx, "B:3")
	n.Check(err)
}
