package market_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

func TestPaymentsSpreadOverCommitteesOnlyWhileNotariesAreLoaded(t *testing.T) {
	g := newGlobe(t)
	clear(g.place)
	g.survey()
	g.charter("n0 n1 n2 n3")
	say := func(loaded bool, names ...string) {
		for _, name := range names {
			g.Step(g.Peer(name), &protocol.Charters{Willing: true, Loaded: loaded})
		}
		g.pay(25*time.Second, protocol.Atomic, func(string) time.Duration { return 0 })
	}
	// The same route stands for many receiving ledgers.
	used := func() map[string]int {
		counts, receiver := map[string]int{}, g.WalletOf("B")
		for i := range 100 {
			receiver.Ledger = fmt.Sprint("L", i)
			o := &market.Order{Receiver: protocol.Address{Ledger: "B"}, Amount: 1e6, MaxCost: 2e6}
			counts[g.names(&g.Search(o, protocol.Atomic, g.now, nil).Charter.Committee)]++
		}
		receiver.Ledger = "B"
		return counts
	}
	if say(true, "n0"); g.founded != nil {
		t.Fatalf("on one member's word it founds %v", g.founded)
	}
	if say(true, "n1", "n2", "n3"); !slices.Equal(g.founded, []string{"n4 n5 n6 n7"}) {
		t.Fatalf("it founds %v", g.founded)
	}
	if counts := used(); len(counts) != 2 || slices.Min(slices.Collect(maps.Values(counts))) < 35 {
		t.Errorf("under load it uses %v", counts)
	}
	if say(false, notaries...); len(used()) != 1 {
		t.Errorf("with no load it uses %v", used())
	}
}

// Members that share a load do not all say so at once.
func TestNoCommitteeIsFoundedForLoadOnTheSameNotaries(t *testing.T) {
	g := newGlobe(t)
	clear(g.place)
	g.survey()
	g.charter("n0 n1 n2 n3")
	for i, name := range notaries {
		g.Step(g.Peer(name), &protocol.Charters{Willing: i < 6, Loaded: i < 2})
	}
	if g.pay(25*time.Second, protocol.Atomic, func(string) time.Duration { return 0 }); g.founded != nil {
		t.Errorf("it founds %v, which would share no work", g.founded)
	}
}
