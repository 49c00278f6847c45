package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

const spareNotaryNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 200, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "all"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}, {"id": "N4"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3", "N4"], "f": 1}},
 "connectors": [{"id": "K", "trust": "all", "accounts": {"A": 0, "B": 100000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]}]}`

// An offer waits for its customer while its wallet stops trusting a notary, as the ledger's guide says. The wallet
// is then restarted. The offer must still be there, as it is after either event alone.
func TestAnOfferOutlastsAChangeOfTrustAndARestart(t *testing.T) {
	slow.Test(t)
	offerAfterDistrust(t, distrust{restart: true}, distrust{edit: true, reload: true}, distrust{edit: true, reload: true, restart: true})
}

// The wallet first reads its new trust as it starts.
func TestAnOfferOutlastsARestartWithLessTrust(t *testing.T) {
	slow.Test(t)
	offerAfterDistrust(t, distrust{edit: true, restart: true})
}

// A distrust is what an operator does while an offer waits.
type distrust struct{ edit, reload, restart bool }

func offerAfterDistrust(t *testing.T, cases ...distrust) {
	for _, c := range cases {
		t.Run(fmt.Sprintf("distrust=%v,restart=%v", c.edit, c.restart), func(test *testing.T) {
			t := newTerminal(test)
			t.write("network.json", spareNotaryNetwork)
			t.run("relay init network.json --auto-accept=false")
			n := t.network()
			t.check(n.Up(t.Context()))
			a, err := n.Client("A")
			t.check(err)
			b, err := n.Client("B")
			t.check(err)
			_, err = a.Pay(t.Context(), client.Order{
				Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 101, Mode: client.Atomic, Deadline: time.Now().Add(10 * time.Minute),
			})
			t.check(err)
			var offers []client.Payment
			t.eventually("an offer", func() bool { offers, _ = b.Offers(t.Context()); return len(offers) == 1 })

			if c.edit {
				member := "N1" // The committee has four of the five.
				if strings.Contains(t.run("relay admin status relay-net/nodes/N0/node.toml"), `"committee"`) {
					member = "N0"
				}
				t.run("sed -i.bak '/^" + member + " = /d' relay-net/nodes/B.wallet/node.toml")
				t.expect(1, "cmp relay-net/nodes/B.wallet/node.toml relay-net/nodes/B.wallet/node.toml.bak")
			}
			if c.reload {
				t.run("relay admin reload relay-net/nodes/B.wallet/node.toml")
				time.Sleep(6 * time.Second) // It honours its former trust for 5 s.
			}
			if c.restart {
				n.Stop("B/wallet")
				t.check(n.Start("B/wallet"))
				t.run("relay admin wait relay-net/nodes/B.wallet/node.toml")
				time.Sleep(time.Second)
			}

			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if err := b.Accept(ctx, offers[0].ID); err != nil {
				time.Sleep(3 * time.Second)
				p, _ := a.Payment(ctx, "A:1", "rent")
				sender, _ := a.Account(ctx, "A:1")
				t.Fatalf("accepting the offer, over 9 minutes before its deadline: %v. The payment is %s, and the sender has %d locked", err, p.State, sender.Held)
			}
			if p, err := a.Wait(ctx, "A:1", "rent"); err != nil || p.State != client.Paid {
				t.Fatalf("the payment is %s: %v", p.State, err)
			}
		})
	}
}
