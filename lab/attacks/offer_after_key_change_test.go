package attacks_test

// An offer waits for its customer. Meanwhile the sender's wallet makes a routine change of key, and the receiver's wallet is restarted.

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
)

func TestAnOfferOutlastsAKeyChangeAndARestart(t *testing.T) {
	bugs.Open(t, 53, bugs.Always)
	for _, c := range []struct {
		name            string
		change, restart bool
	}{{"control, only the change", true, false}, {"control, only the restart", false, true}, {"both", true, true}} {
		t.Run(c.name, func(t *testing.T) {
			n, ctx := start(t, spec), t.Context()
			a, b := must(n.Client("A")), must(n.Client("B"))
			var orders []client.Order
			for _, mode := range []client.Mode{client.Atomic, client.Universal} {
				o := client.Order{Key: string(mode), Sender: "A:1", Receiver: "B:2", Amount: 500, MaxCost: 600, Mode: mode, Deadline: time.Now().Add(20 * time.Second)}
				must(a.Pay(ctx, o))
				orders = append(orders, o)
			}
			var offers []client.Payment
			for began := time.Now(); len(offers) < len(orders); offers = must(b.Offers(ctx)) {
				if time.Sleep(20 * time.Millisecond); time.Since(began) > 8*time.Second {
					t.Fatalf("set-up: there are %d offers", len(offers))
				}
			}

			if c.change { // The grace is a minute by default, and a deadline can be an hour away.
				script := `"$0" keys change "$1" --grace 1s >entry.json && "$0" directory add entry.json && "$0" admin reload "$1"`
				cmd := exec.Command("sh", "-c", script, n.Executable, n.Path("A/wallet", local.ConfigFile))
				cmd.Dir = n.Dir
				if output, err := cmd.CombinedOutput(); err != nil {
					t.Fatalf("set-up: %v\n%s", err, output)
				}
			}
			time.Sleep(2 * time.Second)
			if c.restart {
				n.Kill("B/wallet")
				must(0, n.Start("B/wallet"))
				for info := (client.Info{}); !info.Ready; time.Sleep(50 * time.Millisecond) {
					if time.Now().After(orders[0].Deadline) {
						t.Fatal("set-up: the wallet did not come back in time")
					}
					info, _ = b.Info(ctx)
				}
				time.Sleep(time.Second)
			}

			for _, offer := range offers {
				if err := b.Accept(ctx, offer.ID); err != nil {
					t.Errorf("accepting the %s offer, %v before its deadline: %v", offer.Mode, time.Until(offer.Deadline).Round(time.Second), err)
				}
			}
			for _, o := range orders {
				if p := must(a.Wait(ctx, o.Sender, o.Key)); p.State != client.Paid {
					t.Errorf("the %s payment was under way, and ended %s: %s", o.Mode, p.State, fmt.Sprint(p.Failure))
				}
			}
		})
	}
}
