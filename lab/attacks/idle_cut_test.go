//go:build linux

package attacks_test

// This runs a small network in this process, on real sockets, and has the kernel drop the packets of one link.

import (
	"context"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/wallet/api"
	"example.com/relay/lab/faults/drop"
	"example.com/relay/lab/testkit/slow"
)

// The bounds are those of the ordinary workloads: worst = 1.9 s, and the connector's gap is 7.75 s.
const idleSpec = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 3, "customers": 10, "balance": 100000, "trust": "none"},
  {"id": "B", "asset": "USD", "scale": 2, "replicas": 3, "customers": 10, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}},
 "connectors": [
  {"id": "C", "trust": "none", "accounts": {"A": 0, "B": 1000000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}]}]}`

var runs = map[config.Role]func(context.Context, *config.Node, node.World) error{
	config.Replica: ledger.Run, config.Connector: connector.Run, config.Wallet: api.Run, config.Notary: notary.Run,
}

func startInProcess(t *testing.T) (*local.Network, map[string]*drop.Board) {
	n := must(local.Create(t.TempDir(), must(local.ParseSpec([]byte(idleSpec))), local.Options{}))
	var nodes sync.WaitGroup
	t.Cleanup(func() { nodes.Wait(); n.Close() })
	boards := map[string]*drop.Board{}
	for _, member := range n.Spec.Nodes() {
		c, world := must(n.Config(member.Name)), node.Real()
		boards[member.Name] = drop.NewBoard(func(int, string, int64) {})
		world.Socket = boards[member.Name].Add
		nodes.Go(func() {
			if err := runs[c.Self().Role](t.Context(), c, world); err != nil {
				t.Errorf("%s: %v", member.Name, err)
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(0, n.WaitReady(ctx))
	time.Sleep(2 * time.Second)
	return n, boards
}

// A connector carries two universal payments, and both receivers accept before the deadline. Between the two
// acceptances the link between the connector and the outgoing ledger's leader is cut. Nothing else is wrong.
func TestOneCutLinkDoesNotRobAnIdleConnector(t *testing.T) {
	slow.Timed(t)
	for name, apart := range map[string]time.Duration{"control, accepted 600 ms apart": 600 * time.Millisecond, "accepted 100 ms apart": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			n, boards := startInProcess(t)
			ctx, a, b := t.Context(), must(n.Client("A")), must(n.Client("B"))
			var leader string
			for name, status := range must(n.Statuses(ctx, []string{"B/0", "B/1", "B/2"}, 5*time.Second)) {
				if status.Leading {
					leader = name
				}
			}

			deadline := time.Now().Add(2500 * time.Millisecond)
			for _, key := range []string{"first", "second"} {
				must(a.Pay(ctx, client.Order{Key: key, Memo: key, Sender: "A:0", Receiver: "B:1", Amount: 1000, MaxCost: 1002, Mode: client.Universal, Deadline: deadline}))
			}
			time.Sleep(time.Until(deadline) - 300*time.Millisecond - apart)
			offers := map[string]string{}
			for _, offer := range must(b.Offers(ctx)) {
				offers[offer.Memo] = offer.ID
			}
			if len(offers) != 2 || leader == "" {
				t.Fatalf("set-up: the offers are %v, and the leader is %q", offers, leader)
			}

			began := time.Now()
			must(0, b.Accept(ctx, offers["first"]))
			if p := must(a.Wait(ctx, "A:0", "first")); p.State != client.Paid {
				t.Fatalf("set-up: the first payment is %s", p.State)
			}
			time.Sleep(time.Until(began.Add(apart - 20*time.Millisecond)))
			boards[leader].Set([]drop.Cut{{ID: 1, Deaf: []string{"C"}, Mute: []string{"C"}}})
			boards["C"].Set([]drop.Cut{{ID: 1, Deaf: []string{leader}, Mute: []string{leader}}})
			time.Sleep(20 * time.Millisecond)
			must(0, b.Accept(ctx, offers["second"]))

			p := must(a.Wait(ctx, "A:0", "second"))
			received, charged := must(b.Account(ctx, "B:1")).Available-100000, 100000-must(a.Account(ctx, "A:0")).Available
			t.Logf("the second payment was %s %v after the cut", p.State, time.Since(began.Add(apart)).Round(time.Millisecond))
			if took := time.Since(deadline) - n.Directory.Ledger("B").Bounds().Worst(); took >= promptClaim {
				t.Errorf("it ended %v after the outgoing escrow's expiry", took)
			}
			if charged < received {
				t.Errorf("the connector paid the receiver %d, and was itself paid only %d", received, charged)
			}
		})
	}
}
