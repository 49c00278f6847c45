package attacks_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// What a follower relays shares a link with its answers to the log, and may cost the leader far more than it cost the follower.
func TestAFewMembersStallALedgerThroughItsFollowers(t *testing.T) {
	slow.Timed(t)
	attackers, more := []string{"H"}, ""
	for i := range setting("MEMBERS", 4) {
		attackers = append(attackers, fmt.Sprint("M", i))
		more += fmt.Sprintf(`{"id": "M%d", "trust": "all", "accounts": {"A": 1, "B": 1}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]},`, i)
	}
	h := thiefIn(t, start(t, strings.Replace(spec, `"connectors": [`, `"connectors": [`+more, 1), attackers...))
	h.until(func() bool { return h.do("A", &protocol.GetBalance{Account: "H"}) != nil })
	network, leader := h.config.Network, h.ledgers.Of("A").Leader()
	// An empty leaf takes two bytes. The others are just enough to pay for the memory.
	dear := &protocol.Verdicts{Leaves: make([]protocol.Leaf, 2000)}
	for i := 0; i < len(dear.Leaves); i += 12 {
		dear.Leaves[i].Payment[0] = 1
	}
	encoded := wire.EncodeMessage(dear)
	must(wire.DecodeMessage(encoded))
	for _, way := range []string{"directly", "by detours"} {
		ctx, stop := context.WithTimeout(t.Context(), 6*time.Second)
		var flooding sync.WaitGroup
		for i, name := range attackers[1:] {
			c := must(h.network.Config(name))
			mesh, place := must(link.New(ctx, c.Key, network)), uint64(0)
			followers := slices.DeleteFunc(slices.Clone(network.Ledger("A").Replicas), func(r string) bool { return r == leader })
			send := func(m wire.Value, encoded []byte) {
				if way == "directly" {
					mesh.Send(leader, m)
					return
				}
				mesh.Send(followers[i%2], &protocol.Relayed{From: c.Key.Public(), To: network.Member(leader).Key, Session: 2, Place: place, Message: encoded})
				place++
			}
			if way != "directly" {
				send(nil, wire.EncodeMessage(&protocol.Turn{Session: 2}))
			}
			flooding.Go(func() {
				serve(ctx, mesh, ignore, 100*time.Millisecond, func(int) {
					for range 100 {
						send(dear, encoded)
					}
				})
			})
		}
		var longest time.Duration
		for i := 0; node.Sleep(ctx, 200*time.Millisecond); i++ {
			began := time.Now()
			must(must(h.network.Client("A")).Pay(t.Context(), client.Order{Key: fmt.Sprint(way, i), Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1}))
			longest = max(longest, time.Since(began))
		}
		stop()
		flooding.Wait()
		t.Logf("%s, the longest transfer took %v", way, longest)
		if longest > 2*time.Second {
			t.Error("the ledger was stalled")
		}
	}
}
