package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// A payment of 10 on C costs 11 on B, and 12 on A.
const threeLedgers = `{"format": 1, "bounds": {"message_ms": 1000, "commit_ms": 2000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 0, "replicas": 3, "customers": 10, "balance": 1000000, "trust": "all"},
  {"id": "B", "asset": "EUR", "scale": 0, "replicas": 3, "customers": 10, "balance": 0, "trust": "all"},
  {"id": "C", "asset": "JPY", "scale": 0, "replicas": 3, "customers": 10, "balance": 0, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [
  {"id": "K1", "trust": "all", "accounts": {"A": 0, "B": 10000000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]},
  {"id": "K2", "trust": "all", "accounts": {"B": 0, "C": 10000000}, "pairs": [{"from": "B", "to": "C", "rate": [1, 1], "fee": 1}]}]}`

// A throng makes payments from A to C in both modes, and repeats each order until it has a final answer.
type throng struct {
	wallet *client.Client
	paid   atomic.Int64
	mu     sync.Mutex
	told   map[client.Order]client.Payment
}

func (c *throng) finish(ctx context.Context, o client.Order) (p client.Payment) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if _, err := c.wallet.Pay(ctx, o); err == nil {
			if p, err = c.wallet.Wait(ctx, o.Sender, o.Key); err == nil {
				break
			}
		}
	}
	return p
}

func (c *throng) pay(ctx context.Context, worker int, stop *atomic.Bool) {
	for i := 0; !stop.Load() && ctx.Err() == nil; i++ {
		o := client.Order{Key: client.NewKey(), Sender: fmt.Sprint("A:", worker%10), Receiver: fmt.Sprint("C:", i%10), Amount: 10, MaxCost: 12}
		o.Mode = []client.Mode{client.Atomic, client.Universal}[worker%2]
		p := c.finish(ctx, o)
		c.mu.Lock()
		c.told[o] = p
		c.mu.Unlock()
		if p.State == client.Paid {
			c.paid.Add(1)
		}
	}
}

type breaksReport struct {
	Open, Finished bool
	FromSuspense   int64 `json:"from_suspense"`
	Breaks         []struct{ ID, Kind, Payer string }
}

// Each ledger in turn, and then two at once, lose hundreds of payments while more are being made. A connector loses its disk each time.
func TestLedgersReconcileUnderLoad(test *testing.T) {
	slow.Heavy(test)
	t := newTerminal(test)
	t.write("network.json", threeLedgers)
	t.run("relay init network.json --auto-accept")
	n := t.network()
	t.check(n.Up(t.Context()))
	a, err := n.Client("A")
	t.check(err)
	c, stop, workers := &throng{wallet: a, told: map[client.Order]client.Payment{}}, new(atomic.Bool), new(sync.WaitGroup)
	for worker := range 32 {
		workers.Go(func() { c.pay(t.Context(), worker, stop) })
	}
	more := func(payments int64) {
		goal := c.paid.Load() + payments
		t.eventually(fmt.Sprint(payments, " more payments"), func() bool { return c.paid.Load() >= goal })
	}
	report := func(ledger string) (r breaksReport) {
		t.tryRead("relay ledger breaks --json "+ledger, &r)
		return r
	}
	breaks := func(ledger string) (r breaksReport) {
		t.eventually(ledger+" has reconciled", func() bool { r = report(ledger); return r.Finished })
		return r
	}

	for round, lost := range []string{"A", "B", "C", "A B", "B C", "A C"} {
		more(100)
		backups := t.TempDir()
		for _, l := range strings.Fields(lost) {
			t.check(n.Signal(l+"/0", syscall.SIGSTOP))
			t.check(os.CopyFS(filepath.Join(backups, l), os.DirFS(n.Path(l+"/0", local.DataFolder))))
			t.check(n.Signal(l+"/0", syscall.SIGCONT))
		}
		more(500)
		destroyed := []string{[]string{"K1", "K2"}[round%2]}
		for _, l := range strings.Fields(lost) {
			destroyed = append(destroyed, l+"/0", l+"/1", l+"/2")
		}
		for _, name := range destroyed {
			n.Kill(name)
		}
		for _, name := range destroyed {
			t.check(os.RemoveAll(n.Path(name, local.DataFolder)))
		}
		for _, l := range strings.Fields(lost) {
			t.run("relay ledger restore " + n.Path(l+"/0", local.ConfigFile) + " " + filepath.Join(backups, l))
		}
		began := time.Now()
		for _, name := range destroyed {
			t.check(n.Start(name))
		}
		if strings.Contains(lost, "C") {
			t.check(n.WaitReady(t.Context()))
			t.run("relay confirm C auto-accept")
		}
		for _, l := range strings.Fields(lost) {
			t.eventually(l+" opens", func() bool { return report(l).Open })
			t.Logf("%s is open %v after its start", l, time.Since(began).Round(time.Millisecond))
			t.await("relay suspended "+l, "freezes")
			t.run("relay confirm " + l + " freezes")
		}
		for _, l := range strings.Fields(lost) {
			left := breaks(l).Breaks
			t.Logf("%s has reconciled after %v, with the breaks %v", l, time.Since(began).Round(time.Millisecond), left)
		}
		for _, l := range strings.Fields(lost) {
			t.await("relay ledger settle --dismiss --in-doubt "+l, "Closed")
		}
	}
	stop.Store(true)
	workers.Wait()

	surplus := map[string]int64{}
	for _, l := range []string{"A", "B", "C"} {
		t.await("relay ledger breaks --json "+l, `"unfinished_wallets": []`)
		t.run("relay ledger settle --dismiss --in-doubt " + l)
		for _, b := range breaks(l).Breaks {
			if b.Kind == "surplus" {
				surplus[b.Payer]++
				t.run("relay ledger settle --dismiss " + l + " " + b.ID)
			}
		}
		t.run(fmt.Sprintf("relay open %s:suspense --owner %s/operator", l, l))
		t.run("relay issue " + l + ":suspense 10000")
		t.run("relay ledger settle --all " + l)
		for _, b := range breaks(l).Breaks {
			t.run("relay ledger settle " + l + " " + b.ID)
		}
		t.run("relay ledger breaks "+l, "every connector has finished", "There are no open breaks")
	}

	var repeated atomic.Int64
	t.Logf("repeating %d orders", len(c.told))
	var repeats errgroup.Group
	repeats.SetLimit(32)
	for o, first := range c.told {
		repeats.Go(func() error {
			again := c.finish(t.Context(), o)
			if first.State == client.Paid && (again.State != client.Paid || again.ID != first.ID || len(again.Receipt) == 0) {
				t.Errorf("%s was paid as %s, and is now %s as %s", o.Key, first.ID, again.State, again.ID)
			}
			if again.State == client.Paid {
				repeated.Add(1)
			}
			return nil
		})
	}
	t.check(repeats.Wait())
	paid := repeated.Load()
	// The suspense accounts have paid for whatever was received and not charged.
	uncharged := breaks("A").FromSuspense/12 + breaks("B").FromSuspense/11 + breaks("C").FromSuspense/10 - surplus["K1"] - surplus["K2"]
	var wrong string
	defer func() { t.Logf("%d of %d orders are paid. %s", paid, len(c.told), wrong) }()
	t.eventually("the accounts add up", func() bool {
		charged, received := 10*1_000_000-t.customersHave(n, "A"), t.customersHave(n, "C")
		k1, k2 := t.connectorHas(n, "K1"), t.connectorHas(n, "K2")
		k1In, k1Out, k2In, k2Out := k1["A"]/12, (10_000_000-k1["B"])/11, k2["B"]/11, (10_000_000-k2["C"])/10
		wrong = fmt.Sprintf("Senders paid %d and receivers got %d, with %d uncharged. K1 was paid %d times and paid %d, and K2 %d and %d. The surplus is %v.",
			charged, received, uncharged, k1In, k1Out, k2In, k2Out, surplus)
		return charged == 12*paid && received == 10*(paid+uncharged) && k1In == k1Out+surplus["K1"] && k2In == k2Out+surplus["K2"]
	})
}

func (t terminal) customersHave(n *local.Network, ledger string) (sum int64) {
	wallet, err := n.Client(ledger)
	t.check(err)
	for i := range 10 {
		account, err := wallet.Account(t.Context(), fmt.Sprint(ledger, ":", i))
		t.check(err)
		sum += account.Available
	}
	return sum
}

func (t terminal) connectorHas(n *local.Network, name string) map[string]int64 {
	var status connector.Status
	t.tryRead("relay liquidity --json "+n.Path(name, local.ConfigFile), &status)
	free := map[string]int64{}
	for _, account := range status.Accounts {
		free[account.Ledger] = int64(account.Free)
	}
	return free
}
