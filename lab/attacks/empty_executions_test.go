package attacks_test

// H voids some slots, so that A's leader has much history in memory, and then keeps asking for its own executions.
// It has none, so each answer is empty and counts as next to no work. But each looks through all that history.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// keepAsking has so many copies of a read at a ledger's leader at all times.
func keepAsking(ctx context.Context, c *config.Node, leader string, read wire.Value, open int) {
	mesh, request := must(link.New(ctx, c.Key, c.Network)), &protocol.Request{Tag: 1, Body: read}
	for range open {
		mesh.Send(leader, request, false)
	}
	mesh.Flush()
	serve(ctx, mesh, func(from string, input any) {
		switch m := input.(type) {
		case *protocol.Reply:
			mesh.Send(from, request, false)
		case *protocol.Ping:
			if !m.Answer {
				mesh.Send(from, &protocol.Ping{Number: m.Number, Answer: true}, false)
			}
		}
	}, 100*time.Millisecond, func(int) {})
}

func TestEmptyReadsOfExecutionsSlowNobodyElse(t *testing.T) {
	bugs.Open(t, 99, bugs.Always)
	attackers, more := []string{"H"}, ""
	for i := range setting("MEMBERS", 8) {
		attackers = append(attackers, fmt.Sprint("M", i))
		more += fmt.Sprintf(`{"id": "M%d", "trust": "all", "accounts": {"A": 1, "B": 1}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]},`, i)
	}
	h := thiefIn(t, start(t, strings.Replace(spec, `"connectors": [`, `"connectors": [`+more, 1), attackers...))
	a, wallet, keys := h.ledgers.Of("A"), must(h.network.Client("A")), 0
	for range setting("VOIDS", 50_000) { // Just short of a checkpoint.
		a.Do(now(), &protocol.Void{Slot: h.slot()}, nil)
	}
	h.until(func() bool { return a.Pending() == 0 })

	during := func(read func(account string) wire.Value) time.Duration {
		ctx, stop := context.WithCancel(t.Context())
		var asking sync.WaitGroup
		defer asking.Wait()
		defer stop()
		for _, name := range attackers[1:] {
			c := must(h.network.Config(name))
			asking.Go(func() { keepAsking(ctx, c, a.Leader(), read(name), 128) })
		}
		time.Sleep(time.Second)
		var took []time.Duration
		for range 15 {
			keys++
			began := time.Now()
			must(wallet.Pay(t.Context(), client.Order{Key: fmt.Sprint(keys), Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1}))
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		return took[len(took)/2].Round(time.Millisecond)
	}
	usual := during(func(account string) wire.Value { return &protocol.GetBalance{Account: account} })
	attacked := during(func(account string) wire.Value {
		return &protocol.Executions{Account: account, Before: protocol.Present}
	})
	t.Logf("to save a customer's order took %v under a flood of other reads, and %v under this one", usual, attacked)
	if attacked > 3*usual+50*time.Millisecond {
		t.Error("whoever sends a lot should slow only itself")
	}
}
