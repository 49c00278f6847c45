// Package attacks_test attacks small networks of real processes, over loopback. Each test
// once broke a promise. Each has a mark from lab/testkit/slow, since together they take most of an hour.
package attacks_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/protocol"
)

// The bounds are those of the ordinary workloads: worst = 1.9 s, and a connector's gap is 7.75 s.
const spec = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 3, "customers": 10, "balance": 1000000, "trust": "all"},
  {"id": "B", "asset": "USD", "scale": 2, "replicas": 3, "customers": 10, "balance": 1000000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [
  {"id": "C", "trust": "all", "accounts": {"A": 0, "B": 100000000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}]},
  {"id": "H", "trust": "all", "accounts": {"A": 50000002, "B": 100000}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]}]}`

// refundBound is how long after its deadline an atomic payment may stay locked, under any attack.
const refundBound = 2 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// start runs every node but the attackers. RELAY_BINARY names the program, if it is not to be built from this tree.
func start(t *testing.T, spec string, attackers ...string) *local.Network {
	n := create(t, spec, local.Options{})
	run(t, n, attackers...)
	return n
}

func create(t *testing.T, spec string, options local.Options) *local.Network {
	n := must(local.Create(t.TempDir(), must(local.ParseSpec([]byte(spec))), options))
	t.Cleanup(n.Close)
	n.Executable = os.Getenv("RELAY_BINARY")
	if n.Executable == "" {
		n.Executable = filepath.Join(t.TempDir(), "relay")
		must(exec.Command("go", "build", "-o", n.Executable, "example.com/relay/cmd/relay").Output())
	}
	return n
}

func run(t *testing.T, n *local.Network, attackers ...string) {
	for _, node := range n.Spec.Nodes() {
		if !slices.Contains(attackers, node.Name) {
			must(0, n.Start(node.Name))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, ledger := range []string{"A", "B"} {
		for info := (client.Info{}); !info.Ready; time.Sleep(50 * time.Millisecond) {
			must(0, ctx.Err())
			info, _ = must(n.Client(ledger)).Info(ctx)
		}
	}
	time.Sleep(2 * time.Second)
}

// committeeOf is the committee of the first so many notaries.
func committeeOf(n *local.Network, notaries int) (committee protocol.Committee) {
	for i := range notaries {
		committee.Members = append(committee.Members, n.Directory.Member(fmt.Sprint("N", i)).Seat(0))
	}
	slices.SortFunc(committee.Members, protocol.Member.Compare)
	return committee
}

// serve gives what an attacker's mesh receives to hear, and calls act once in each period, until ctx ends.
func serve(ctx context.Context, mesh *link.Mesh, hear func(from string, input any), period time.Duration, act func(round int)) {
	for round, ticks := 0, time.Tick(period); ctx.Err() == nil; mesh.Flush() {
		select {
		case e := <-mesh.Urgent():
			mesh.Handle(e, hear)
		case e := <-mesh.Events():
			mesh.Handle(e, hear)
		case <-ticks:
			act(round)
			round++
		}
	}
}

func ignore(string, any) {}
