package api_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

// slowToRecall is a ledger that does not get round to pages of history, and does all else.
type slowToRecall struct {
	node.Core
	slow *atomic.Bool
}

func (s slowToRecall) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok && s.slow.Load() {
		if _, page := m.Body.(*protocol.History); page {
			return
		}
	}
	s.Core.Step(now, from, input)
}

// After a power cut, a hub that kept changing its leader took half a minute over its wallet's first page.
func TestAResumedStreamShowsOffersBeforeItsFirstPageHasCome(t *testing.T) {
	bugs.Open(t, 68, bugs.Always)
	for name, after := range map[string]uint64{"from now": client.Now, "resumed": 0} {
		t.Run(name, func(t *testing.T) {
			n, slow := pocket.New(t, local.Options{}), new(atomic.Bool)
			n.Restart("B/0", func(l *pocket.Node) { l.Wrap = func(c node.Core) node.Core { return slowToRecall{c, slow} } })
			b := n.Wallet("B")
			offer := func(key string) {
				_, err := n.Wallet("A").Pay(t.Context(), client.Order{
					Key: key, Memo: key, Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 3, Deadline: time.Now().Add(time.Minute),
				})
				n.Check(err)
			}
			offer("before")
			n.Eventually("the offer", func() bool { offers, _ := b.Offers(t.Context()); return len(offers) == 1 })
			slow.Store(true)

			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			stream, err := b.Events(ctx, after)
			n.Check(err)
			defer stream.Close()
			offer("since")
			for shown := map[string]bool{}; len(shown) < 2; {
				e, err := stream.Next()
				if err != nil {
					offers, _ := b.Offers(t.Context())
					t.Fatalf("the wallet lists %d offers, and in 10 s its open stream has shown %d", len(offers), len(shown))
				}
				if e.Payment.State == client.Offered {
					shown[e.Payment.Memo] = true
				}
			}
		})
	}
}
