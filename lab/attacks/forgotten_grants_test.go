package attacks_test

// B:1 has been paid from ledger A. Then A's wallet changes its entry. Nothing happens to B, its wallet or its ledger.

import (
	"bytes"
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
)

func TestAReceiversRecordOutlastsTheSendersWalletsEntry(t *testing.T) {
	bugs.Open(t, 52, bugs.Always)
	const change = `"$0" keys change "$1" >entry.json`
	const publish = ` && "$0" directory add entry.json && "$0" admin reload "$1" && "$0" admin reload "$2"`
	const dropping = "it leaves its old key out of its next entry"
	for _, c := range []struct{ name, script string }{
		{"control, it changes its key once", change + publish},
		{"it changes its key 16 times", `for i in $(seq 16); do ` + change + ` || exit; done` + publish},
		{dropping, change + publish},
	} {
		t.Run(c.name, func(t *testing.T) {
			n, ctx := start(t, spec), t.Context()
			a, b := must(n.Client("A")), must(n.Client("B"))
			must(0, b.SetAutoAccept(ctx, "B:1", true))
			order := client.Order{Key: "k", Sender: "A:1", Receiver: "B:1", Amount: 500, MaxCost: 600, Memo: "invoice 4711"}
			must(a.Pay(ctx, order))
			if p := must(a.Wait(ctx, order.Sender, order.Key)); p.State != client.Paid {
				t.Fatalf("set-up: the payment is %s", p.State)
			}
			statement := func() string {
				var text bytes.Buffer
				must(0, b.Statement(ctx, "B:1", time.Time{}, time.Time{}, &text))
				return text.String()
			}
			replayed := func() client.Payment {
				soon, cancel := context.WithTimeout(ctx, 15*time.Second)
				defer cancel()
				events := must(b.Events(soon, 0))
				defer events.Close()
				for {
					e, err := events.Next()
					if err != nil {
						t.Fatalf("the payment is not among the replayed events: %v", err)
					}
					if p := e.Payment; p.Receiver == "B:1" && p.State == client.Paid {
						return p
					}
				}
			}
			was := replayed()
			before := statement()

			if c.name == dropping {
				safe, listed := config.Safe(filepath.Join(n.Dir, local.SafeFolder)), n.Directory.Member("A/wallet").Firm
				draft := must(safe.Open("A/wallet", listed))
				draft.Grants = nil
				draft.Change("A/wallet", config.NewKey(), now(), 0)
				must(safe.Sign(draft, listed))
			}
			cmd := exec.Command("sh", "-c", c.script, n.Executable, n.Path("A/wallet", local.ConfigFile), n.Path("B/wallet", local.ConfigFile))
			cmd.Dir = n.Dir
			if output, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("set-up: %v\n%s", err, output)
			}

			if after := statement(); after != before {
				t.Errorf("B:1's statement was\n%sand is now\n%s", before, after)
			}
			if is := replayed(); is.ID != was.ID || is.Sender != was.Sender || is.Memo != was.Memo {
				t.Errorf("the event was payment %.8s from %s, %q. Replayed, it is payment %.8s from %s, %q", was.ID, was.Sender, was.Memo, is.ID, is.Sender, is.Memo)
			}
		})
	}
}
