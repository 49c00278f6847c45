package api_test

import (
	"context"
	"fmt"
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

// plodding is a core that always has work, and whose rounds take some time, as on a machine that is short of CPU.
type plodding struct {
	node.Core
	round *atomic.Int64
}

func (p plodding) Ready(now protocol.Instant) node.Effects {
	effects := p.Core.Ready(now)
	if d := time.Duration(p.round.Load()); d > 0 {
		time.Sleep(d)
		effects.Wake = now
	}
	return effects
}

// After a power cut of every node on one machine, busy wallets' rounds took from 1 to 3 s for half a minute.
func TestAStreamOpensAtAWalletWhoseRoundsAreLong(t *testing.T) {
	bugs.Open(t, 67, bugs.Always)
	for _, round := range []time.Duration{300 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(fmt.Sprint("rounds of ", round), func(t *testing.T) {
			n, slow := pocket.New(t, local.Options{}), new(atomic.Int64)
			n.Restart("B/wallet", func(w *pocket.Node) { w.Wrap = func(c node.Core) node.Core { return plodding{c, slow} } })
			b := n.Wallet("B")
			_, err := n.Wallet("A").Pay(t.Context(), client.Order{
				Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 3, Deadline: time.Now().Add(time.Minute),
			})
			n.Check(err)
			n.Eventually("the offer", func() bool { offers, _ := b.Offers(t.Context()); return len(offers) == 1 })
			slow.Store(int64(round))
			defer slow.Store(0)
			_, err = b.Account(t.Context(), "B:2") // It is up, and answers.
			n.Check(err)

			// The application resumes its stream, and tries again at each break, as openapi.yaml says.
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			var breaks []error
			for {
				stream, err := b.Events(ctx, 0)
				for err == nil {
					var e client.Event
					if e, err = stream.Next(); err != nil || e.Payment.State == client.Offered {
						stream.Close()
					}
					if err == nil && e.Payment.State == client.Offered {
						return
					}
				}
				if ctx.Err() != nil {
					t.Fatalf("in 15 s the application was not shown the offer that waits for it; its stream broke %d times: %v", len(breaks), breaks[:min(1, len(breaks))])
				}
				breaks = append(breaks, err)
			}
		})
	}
}
