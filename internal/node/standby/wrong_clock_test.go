package standby_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func TestAStandbyTakesOverFromANodeWhoseClockIsWrong(t *testing.T) {
	slow.Medium(t)
	for _, name := range []string{"A/wallet", "AB"} {
		for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(name, " ", ahead), func(t *testing.T) {
				t.Parallel()
				n := pocket.NewPaired(t, local.Options{AutoAccept: true})
				pay := func() (client.Payment, error) {
					o := client.Order{Key: fmt.Sprint(time.Now().UnixNano()), Sender: "A:1", Receiver: "B:1", Amount: 1, MaxCost: 10}
					ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
					defer cancel()
					if p, err := n.Wallet("A").Pay(ctx, o); err != nil {
						return p, err
					}
					return n.Wallet("A").Wait(ctx, o.Sender, o.Key)
				}
				paid := func() bool { p, _ := pay(); return p.State == client.Paid }
				n.Stop(name + "/2") // So that the first is the active one.
				n.Eventually("a payment", paid)
				n.Start(name + "/2")
				n.Nodes[name].Ahead.Store(int64(ahead))
				for began := time.Now(); ; time.Sleep(time.Second) {
					if p, err := pay(); p.State == client.Paid {
						return
					} else if time.Since(began) > 30*time.Second {
						t.Fatalf("after 30 s a payment is still %s: %v, %v", p.State, p.Failure, err)
					}
				}
			})
		}
	}
}
