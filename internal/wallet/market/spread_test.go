package market_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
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

// A committee of the first notaries in order of key would, as a rule, serve neither neighbour.
func TestOneCommitteeIsFoundedAheadForEachKindOfTrust(t *testing.T) {
	g := newGlobe(t)
	for _, name := range []string{"far", "HB", "HB2"} {
		g.offer(name, "H", "B", 100)
	}
	g.offer("AH", "A", "H", 100)
	for ledger, trusted := range map[string][]string{"B": notaries[:4], "H": notaries[4:]} {
		l := protocol.Listing{Issued: g.now, Trust: protocol.Trust{F: 1}}
		for _, name := range trusted {
			l.Trust.Notaries = append(l.Trust.Notaries, g.Peer(name).Identity())
		}
		g.Step(g.WalletOf(ledger), g.signed(ledger+"/wallet", l))
	}
	g.config.Wallet.FoundAhead = true
	for range 10 {
		g.pass(time.Second)
	}
	if !slices.Equal(g.founded, []string{"n0 n1 n2 n3", "n4 n5 n6 n7"}) {
		t.Errorf("it founds %q", g.founded)
	}
}

func TestNoCommitteeIsFoundedForAMemberThatIsYetToBeMeasured(t *testing.T) {
	g := newGlobe(t)
	clear(g.place)
	g.survey()
	g.charter("n0 n1 n2 n3")
	l := protocol.Listing{Issued: g.now}
	for _, name := range notaries[1:] {
		l.Delays = append(l.Delays, protocol.Delay{Peer: name})
	}
	g.ListedAtHome("A/0", &l)
	if g.pay(time.Minute, protocol.Atomic, prompt); g.founded != nil {
		t.Errorf("it founds %q", g.founded)
	}
}

// To gather the votes of a committee that spans continents would add a crossing to every payment.
func TestACommitteeIsNearOnlyIfAllItsMembersAre(t *testing.T) {
	for place, near := range map[time.Duration]bool{5 * ms: true, 50 * ms: false} {
		g := newGlobe(t)
		g.place["n3"] = place
		g.Busy()
		g.survey()
		g.charter("n0 n1 n2 n3")
		if g.Near(&g.plan(protocol.Atomic, 100, 1e4).Charter.Committee) != near {
			t.Errorf("with a member %v away, near is %v", place, !near)
		}
	}
}

// In national, the first five seconds of load had 41 committees founded, which made them twenty.
func TestOnlyADeadMemberIsReplacedWhileTheNetworkSettles(t *testing.T) {
	for name, fail := range map[string]func(*globe){
		"dead":   func(g *globe) { g.Unlink(g.Peer("n1")) },
		"missed": func(g *globe) { g.missing["B"] = "n1" },
		"loaded": func(g *globe) {
			for _, name := range notaries[:4] {
				g.Step(g.Peer(name), &protocol.Charters{Willing: true, Loaded: true})
			}
		},
	} {
		g := newGlobe(t)
		clear(g.place)
		g.charter("n0 n1 n2 n3")
		g.pass(time.Minute)
		fail(g)
		g.survey()
		g.Beat(protocol.LongestBeat)
		if g.pay(node.Settling-time.Second, protocol.Atomic, prompt); g.founded != nil != (name == "dead") {
			t.Errorf("%s: at first it founds %q", name, g.founded)
		}
		if g.pay(25*time.Second, protocol.Atomic, prompt); len(g.founded) != 1 {
			t.Errorf("%s: in the end it founds %q", name, g.founded)
		}
	}
}
