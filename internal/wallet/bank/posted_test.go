package bank_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// unasked is a connector that may not hear that it should reconcile.
type unasked struct {
	node.Core
	deaf *atomic.Bool
}

func (c unasked) Step(now protocol.Instant, from string, input any) {
	if _, asks := input.(*protocol.Reconcile); !asks || !c.deaf.Load() {
		c.Core.Step(now, from, input)
	}
}

// The wallet loses its memory and its disk with the ledger, so only the core knows how the offer ended.
func TestAUniversalPaymentThatTheCoreHasPostedIsPaidAfterARestore(t *testing.T) {
	slow.Medium(t)
	for _, c := range []struct {
		sender, receiver string
		end              client.State
		core             map[string]int64
	}{
		{"A:2542", "A:2541", client.Paid, map[string]int64{"2541": 1100, "2542": 8900}},
		{"A:1", "A:2541", client.Paid, map[string]int64{"2541": 1100}},
		{"A:2542", "A:1", client.Paid, map[string]int64{"2542": 8900}},
		{"A:1", "A:2541", client.Refunded, map[string]int64{"2541": 1000}},
		{"A:2542", "A:1", client.Refunded, map[string]int64{"2542": 9000}},
	} {
		t.Run(fmt.Sprint(c.sender, " to ", c.receiver, " ", c.end), func(t *testing.T) {
			w, o := newWorld(t), order("a", c.sender, c.receiver, 100)
			o.Mode, o.Deadline = client.Universal, time.Now().Add(10*time.Minute)
			w.Check(w.Wallet("A").SetAutoAccept(t.Context(), o.Receiver, false))
			_, err := w.Wallet("A").Pay(t.Context(), o)
			w.Check(err)
			var offers []client.Payment
			w.Eventually("the offer", func() bool { offers, _ = w.Wallet("A").Offers(t.Context()); return len(offers) > 0 })
			backup, answer := w.Backup("A/0"), w.Wallet("A").Accept
			if c.end == client.Refunded {
				answer = w.Wallet("A").Decline
			}
			w.Eventually("the answer", func() bool { return answer(t.Context(), offers[0].ID) == nil })
			ends := func() {
				t.Helper()
				var p client.Payment
				w.Eventually("its end", func() bool { p, _ = w.Wallet("A").Payment(t.Context(), o.Sender, o.Key); return p.State.Final() })
				if p.State != c.end || p.ID != offers[0].ID {
					t.Fatalf("it ends as %+v: %v", p, p.Failure)
				}
			}
			ends()
			w.agree(w.a, "A", c.core)
			var deaf atomic.Bool // The escrow stays frozen meanwhile, however slow the wallet is.
			deaf.Store(c.end == client.Paid)
			w.Restart("AB", func(n *pocket.Node) { n.Wrap = func(c node.Core) node.Core { return unasked{c, &deaf} } })
			if w.restore("A", backup); c.end == client.Refunded {
				w.DismissDoubt("A")
			}
			ends()
			deaf.Store(false)
			w.agree(w.a, "A", c.core)
		})
	}
}
