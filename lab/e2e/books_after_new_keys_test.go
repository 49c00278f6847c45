package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const booksAfterNewKeysNetwork = `{"format": 1, "bounds": {"message_ms": 500, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "none"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}},
 "connectors": [{"id": "K", "trust": "none", "accounts": {"A": 0, "B": 100000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]}]}`

// B:1 is paid once from another ledger and once by a neighbour. What its books say of those payments must not change with anybody's keys.
func TestBooksOutliveTheKeysOfWallets(t *testing.T) {
	slow.Test(t)
	const files = " --directory relay-net/directory.json --identities relay-net/identities"
	change := func(wallet string, times int) func(terminal, *local.Network) {
		return func(t terminal, _ *local.Network) {
			for range times {
				t.run("relay keys change relay-net/nodes/" + wallet + "/node.toml" + files + " >entry.json && relay directory add entry.json" + files)
			}
			t.run("relay admin reload relay-net/nodes/*.wallet/node.toml")
		}
	}
	for _, c := range []struct {
		name string
		do   func(terminal, *local.Network)
		lost bool // The letters can no longer be read by anyone, so only the money and the IDs are compared.
	}{
		{"control: the payer's wallet changes its key 15 times", change("A.wallet", 15), false},
		{"the payer's wallet changes its key 16 times", change("A.wallet", 16), false},
		{"the receiver's wallet changes its key 16 times", change("B.wallet", 16), false},
		{"the receiver's wallet has lost its key file, and is replaced", func(t terminal, n *local.Network) {
			n.Kill("B/wallet")
			t.run("relay keygen wallet B/wallet --replace --folder successor --address " + n.Directory.Member("B/wallet").Address + files + " >entry.json")
			t.run("relay directory add entry.json" + files + " && cp successor/key relay-net/nodes/B.wallet/key")
			t.check(os.RemoveAll(n.Path("B/wallet", local.DataFolder)))
			t.check(n.Start("B/wallet"))
		}, true},
	} {
		t.Run(c.name, func(tt *testing.T) {
			t := newTerminal(tt)
			t.write("network.json", booksAfterNewKeysNetwork)
			t.run("relay init network.json")
			n := t.network()
			t.check(n.Up(t.Context()))
			t.run("relay pay A:1 B:1 100 --mode universal --memo invoice-1", "Paid")
			t.run("relay pay B:2 B:1 30 --mode universal --memo invoice-2", "Paid")
			b, err := n.Client("B")
			t.check(err)
			books := func() (text string, payments []client.Payment) {
				var history client.History
				var statement strings.Builder
				t.eventually("the books", func() bool {
					statement.Reset()
					history, err = b.History(t.Context(), "B:1", 0)
					return err == nil && b.Statement(t.Context(), "B:1", time.Time{}, time.Time{}, &statement) == nil
				})
				for _, e := range history.Events {
					payments = append(payments, e.Payment)
				}
				return statement.String(), payments
			}
			before, paid := books()
			t.check(b.SetAutoAccept(t.Context(), "B:1", false))

			c.do(t, n)
			after, listed := books()
			if account, err := b.Account(t.Context(), "B:1"); err != nil || account.AutoAccept {
				t.Errorf("its choice to be asked is lost (%v)", err)
			}
			ids, sum := map[string]bool{}, int64(0)
			for _, p := range listed {
				ids[p.ID], sum = true, sum+p.Amount
			}
			if sum != 130 {
				t.Errorf("B:1 was paid 130, and its history now sums to %d", sum)
			}
			for _, p := range paid {
				if !ids[p.ID] {
					t.Errorf("its history no longer has the payment %s (%s)", p.ID, p.Memo)
				}
			}
			if t.Failed() || !c.lost && after != before {
				t.Errorf("its statement was\n%sand is now\n%s", before, after)
			}
		})
	}
}
