package attacks_test

// A thief copies the key file of a wallet, a connector, a notary and a replica in turn, while customers pay in both modes.
// Each firm revokes its key and tells only its own node. One replica sleeps through it all, and wakes to the old directory.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// admitting returns the nodes that answer someone who has a node's key, within some time.
func admitting(ctx context.Context, stolen *config.Node, within time.Duration) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	mesh := must(link.New(ctx, stolen.Key, stolen.Network))
	serve(ctx, mesh, func(from string, input any) {
		if echo, ok := input.(*protocol.Echo); ok && echo.Answer && !slices.Contains(names, from) {
			names = append(names, from)
		}
	}, 20*time.Millisecond, func(int) {
		for _, m := range stolen.Network.All() {
			if m.Name != stolen.Name && !slices.Contains(names, m.Name) {
				mesh.Send(m.Name, &protocol.Echo{})
			}
		}
	})
	return names
}

// revoke runs the commands of docs/guides/keys.md.
func revoke(t *testing.T, n *local.Network, name string) {
	script := `"$0" keys change "$1" --stolen 1h >entry.json && "$0" directory add entry.json && "$0" admin reload "$1"`
	cmd := exec.Command("sh", "-c", script, n.Executable, n.Path(name, local.ConfigFile))
	cmd.Dir = n.Dir
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("revoking the key of %s: %v\n%s", name, err, output)
	}
}

// outcomes are what the payments' answers say has moved.
type outcomes struct {
	sync.Mutex
	spent, received int64
	paid, unpaid    int
	receipts        []json.RawMessage
}

func (y *outcomes) add(p client.Payment) {
	y.Lock()
	defer y.Unlock()
	if p.State != client.Paid {
		y.unpaid++
		return
	}
	y.paid, y.spent, y.received, y.receipts = y.paid+1, y.spent+p.Cost, y.received+p.Amount, append(y.receipts, p.Receipt)
}

func TestAStolenKeyIsRefusedOnceItIsRevoked(t *testing.T) {
	slow.Heavy(t)
	n, ctx := start(t, spec), t.Context()
	a, b := must(n.Client("A")), must(n.Client("B"))
	file := filepath.Join(n.Dir, local.DirectoryFile)
	oldFile := must(os.ReadFile(file))
	n.Kill("B/2")

	var total outcomes
	var payers sync.WaitGroup
	var quit atomic.Bool
	var keys atomic.Int64
	order := func(receiver string, i int) client.Order {
		mode := []client.Mode{client.Atomic, client.Universal}[i%2]
		return client.Order{Key: fmt.Sprint(keys.Add(1)), Sender: "A:1", Receiver: receiver, Amount: 1, MaxCost: 3, Mode: mode}
	}
	must(0, b.SetAutoAccept(ctx, "B:1", true))
	for i := range 8 {
		payers.Go(func() {
			for !quit.Load() {
				o := order("B:1", i)
				must(a.Pay(ctx, o))
				total.add(must(a.Wait(ctx, o.Sender, o.Key)))
				time.Sleep(5 * time.Millisecond)
			}
		})
	}

	var thieves []*config.Node
	for _, victim := range []string{"A/wallet", "B/wallet", "C", "N1", "A/0"} {
		// These are locked on every hop before the revocation, and accepted after it.
		waiting := []client.Order{order("B:2", 0), order("B:2", 1)}
		for _, o := range waiting {
			must(a.Pay(ctx, o))
		}
		var offers []client.Payment
		for began := time.Now(); len(offers) < len(waiting); offers = slices.DeleteFunc(must(b.Offers(ctx)), notFor("B:2")) {
			if time.Sleep(20 * time.Millisecond); time.Since(began) > 20*time.Second {
				t.Fatalf("before the theft from %s, there are %d offers", victim, len(offers))
			}
		}

		stolen := must(n.Config(victim))
		thieves = append(thieves, stolen)
		if len(admitting(ctx, stolen, 500*time.Millisecond)) == 0 {
			t.Fatalf("the key of %s was no use even before its revocation", victim)
		}
		revoke(t, n, victim)
		began := time.Now()
		for len(admitting(ctx, stolen, 500*time.Millisecond)) > 0 {
			if time.Since(began) > 2*directory.CompareEvery {
				t.Fatalf("%v still take the key of %s", admitting(ctx, stolen, time.Second), victim)
			}
		}
		t.Logf("the key of %s was refused everywhere from %v on", victim, (time.Since(began) - 500*time.Millisecond).Round(100*time.Millisecond))

		for _, offer := range offers {
			must(0, b.Accept(ctx, offer.ID))
		}
		for _, o := range waiting {
			p := must(a.Wait(ctx, o.Sender, o.Key))
			if total.add(p); p.State != client.Paid {
				t.Errorf("after the theft from %s, a payment that was under way ended %s: %v", victim, p.State, p.Failure)
			}
		}
	}
	quit.Store(true)
	payers.Wait()
	t.Logf("%d payments were paid, and %d were not", total.paid, total.unpaid)

	// The keeper brings the old file back. One replica has heard nothing, and another must remember.
	must(0, os.WriteFile(file, oldFile, 0o644))
	n.Kill("B/1")
	for _, name := range []string{"B/1", "B/2"} {
		must(0, n.Start(name))
	}
	for _, name := range []string{"B/1", "B/2"} {
		node := must(admin.ClientOf(n.Path(name, local.ConfigFile)))
		for began := time.Now(); node.Ready(ctx) != nil; time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("%s does not come back", name)
			}
		}
	}
	for _, stolen := range thieves {
		if names := admitting(ctx, stolen, 500*time.Millisecond); len(names) > 0 {
			t.Errorf("%v take the key of %s again", names, stolen.Name)
		}
	}

	balance := func(wallet *client.Client, account string) int64 {
		return must(wallet.Account(ctx, account)).Available - 1000000
	}
	if spent, received := -balance(a, "A:1"), balance(b, "B:1")+balance(b, "B:2"); spent != total.spent || received != total.received {
		t.Errorf("%d was spent and %d received, and the answers say %d and %d", spent, received, total.spent, total.received)
	}
	if s := must(must(admin.ClientOf(n.Path("C", local.ConfigFile))).Status(ctx)); s.Connector.Losses > 0 {
		t.Errorf("the connector lost %d payments", s.Connector.Losses)
	}
	verifier := must(config.ReadVerifier(filepath.Join(n.Dir, local.TrustFile))) // Written before any key changed.
	var last *protocol.Committee
	for _, text := range total.receipts {
		var r protocol.Receipt
		must(0, json.Unmarshal(text, &r))
		if flaw := r.Verify(verifier.Ledgers["B"].Wallet, verifier.Trust.Keys()); flaw != protocol.OK {
			t.Fatalf("%s: %s", flaw, text)
		}
		last = cmp.Or(r.Committee, last)
	}
	if notary := n.Directory.Member("N1"); last.Members[last.Place(notary.Identity())].Key == notary.Key {
		t.Error("payments still use the committee with the stolen key")
	}
}

func notFor(receiver string) func(client.Payment) bool {
	return func(p client.Payment) bool { return p.Receiver != receiver }
}
