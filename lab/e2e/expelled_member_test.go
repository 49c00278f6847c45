package e2e

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const expelledMemberNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "all"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [{"id": "K", "trust": "all", "accounts": {"A": 0, "B": 100000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]}]}`

// One of four notaries is gone, and a second loses its disk and is started again. Three members are then up and in touch, so
// the payments under their committee must end. Whether the one that is gone is still in the directory must make no difference.
func TestAWipedNotaryRegainsItsSeatBesideAnExpelledMember(t *testing.T) {
	slow.Test(t)
	for _, expel := range []bool{false, true} {
		t.Run(fmt.Sprint("expelled=", expel), func(tt *testing.T) {
			t := newTerminal(tt)
			t.write("network.json", expelledMemberNetwork)
			t.run("relay init network.json --auto-accept=false")
			n := t.network()
			t.check(n.Up(t.Context()))
			t.run("relay admin wait relay-net/nodes/N?/node.toml")
			a, err := n.Client("A")
			t.check(err)
			b, err := n.Client("B")
			t.check(err)

			due := time.Now().Add(20 * time.Second)
			for _, key := range []string{"accepted", "unanswered"} {
				_, err := a.Pay(t.Context(), client.Order{Key: key, Memo: key, Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 101, Mode: client.Atomic, Deadline: due})
				t.check(err)
			}
			var offers []client.Payment
			t.eventually("two offers", func() bool { offers, _ = b.Offers(t.Context()); return len(offers) == 2 })

			n.Kill("N3")
			if expel {
				t.run("relay directory remove N3 --directory relay-net/directory.json --identities relay-net/identities")
				t.run("relay admin reload relay-net/nodes/N[012]/node.toml")
			}
			n.Kill("N0")
			t.check(os.RemoveAll(n.Path("N0", local.DataFolder)))
			t.check(n.Start("N0"))
			time.Sleep(3 * time.Second) // The others' logs call once a second.
			for _, offer := range offers {
				if offer.Memo == "accepted" {
					t.check(b.Accept(t.Context(), offer.ID))
				}
			}

			ctx, cancel := context.WithDeadline(t.Context(), due.Add(30*time.Second))
			defer cancel()
			for _, key := range []string{"accepted", "unanswered"} {
				if _, err := a.Wait(ctx, "A:1", key); err != nil {
					t.Errorf("30 s after its deadline, the %s payment has not ended", key)
				}
			}
			if account, err := a.Account(t.Context(), "A:1"); err != nil || account.Held != 0 {
				status, _ := t.try("relay admin status relay-net/nodes/N0/node.toml")
				t.Errorf("the sender's money is still locked: %+v, %v. N0 says:\n%s", account, err, status)
			}
		})
	}
}
