package attacks_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

const twoRoutes = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1000, "trust": "all"},
  {"id": "B", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}, "none": {"notaries": [], "f": 0}},
 "connectors": [
  {"id": "atomic", "trust": "all", "accounts": {"A": 1000, "B": 1000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}]},
  {"id": "universal", "trust": "none", "accounts": {"A": 1000, "B": 1000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]}]}`

// The only connector with an atomic route is down, and then every wallet restarts.
func TestAnOutageDoesNotMakeAutoUniversalThoughEveryWalletRestarts(t *testing.T) {
	slow.Heavy(t)
	n := must(local.Create(t.TempDir(), must(local.ParseSpec([]byte(twoRoutes))), local.Options{}))
	t.Cleanup(n.Close)
	var ahead atomic.Int64 // Of every clock, so that the wallets need not really wait to give a connector up.
	world, stop := node.Real(), map[string]func(){}
	world.Now = func() protocol.Instant { return node.Real().Now().Add(time.Duration(ahead.Load())) }
	start := func(name string) {
		ctx, cancel := context.WithCancel(t.Context())
		c, done := must(n.Config(name)), make(chan struct{})
		go func() {
			defer close(done)
			_ = runs[c.Self().Role](ctx, c, world)
		}()
		stop[name] = func() { cancel(); <-done }
		t.Cleanup(stop[name])
	}
	for _, member := range n.Spec.Nodes() {
		start(member.Name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(0, n.WaitReady(ctx))
	a, o := must(n.Client("A")), client.Order{Key: "k", Sender: "A:0", Receiver: "B:0", Amount: 100, MaxCost: 200}
	if q := must(a.Quote(ctx, o)); q.Mode != client.Atomic {
		t.Fatalf("set-up: the quote is %+v", q)
	}
	saved := func(name string) string {
		c := must(n.Config(name))
		return filepath.Join(c.Resolve(c.Data), "listings")
	}
	for data := []byte(nil); bytes.Count(data, []byte("atomic")) < 2; time.Sleep(20 * time.Millisecond) { // Its listing, and its limits.
		must(0, ctx.Err())
		data, _ = os.ReadFile(saved("A/wallet"))
	}

	for _, name := range []string{"atomic", "A/wallet", "B/wallet"} {
		stop[name]()
	}
	must(0, os.RemoveAll(saved("B/wallet"))) // It may have a later listing, whose limits A's wallet would not know.
	start("A/wallet")
	start("B/wallet")
	for range 12 {
		time.Sleep(400 * time.Millisecond)
		ahead.Add(int64(5 * time.Second))
		if q, err := a.Quote(ctx, o); err == nil && q.Mode != client.Atomic {
			t.Fatalf("%v after the restart, the order would be %s", time.Duration(ahead.Load()), q.Mode)
		}
	}
	must(a.Quote(ctx, o))
}
