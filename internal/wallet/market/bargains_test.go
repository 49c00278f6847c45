package market_test

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// offerUnder has a connector list a pair from A to B, and trust only some notaries.
func (g *globe) offerUnder(connector string, fee protocol.Amount, trusted string) {
	l := protocol.Listing{Trust: protocol.Trust{F: 1}, Pairs: []protocol.Pair{{From: "A", To: "B", Num: 1, Den: 1, Fee: fee}}}
	for _, name := range strings.Fields(trusted) {
		l.Trust.Notaries = append(l.Trust.Notaries, wallettest.Key(name).Public())
	}
	g.Step(g.Peer(connector), g.signed(connector, l))
}

// bargain returns the route of a payment with no urgency, or "wait".
func (g *globe) bargain() string {
	p, o := g.plan(protocol.Atomic, 0, 1e4), &market.Order{Receiver: protocol.Address{Ledger: "B"}, Amount: 1e6, MaxCost: 2e6}
	if g.Bargain(p, o, g.now, func(*market.Edge, protocol.Amount) bool { return true }) {
		return "wait"
	}
	return by(p)
}

func TestACommitteeThatIsNeverFoundedHoldsUpPaymentsOnce(t *testing.T) {
	g := newGlobe(t)
	g.charter("n0 n1 n2 n3")
	g.offerUnder("far", 0, "n4 n5 n6 n7")
	g.offerUnder("AH", 50, "n0 n1 n2 n4")
	g.founded = []string{"n4 n5 n6 n7"} // So it gets no charter.
	used := map[string]int{}
	for range 600 {
		used[g.bargain()]++
		g.pass(100 * ms)
	}
	if used["wait"] != int(market.BargainWait/(100*ms)) || used["AH"] < 500 {
		t.Errorf("the payments went %v", used)
	}
}

func TestCheapListingsCannotUseUpANotarysSeats(t *testing.T) {
	g := newGlobe(t)
	g.charter("n0 n1 n2 n3")
	for i := 1; i < 6; i++ {
		for j := i + 1; j < 7; j++ {
			g.offerUnder("far", 0, strings.Join([]string{"n0", notaries[i], notaries[j], "n7"}, " "))
			g.bargain()
			g.pass(time.Second)
		}
	}
	if len(g.founded) != 5 {
		t.Errorf("n0 had one seat, and the wallet founded %q", g.founded)
	}
}

func TestTheCheapestRouteOfAllIsNotSearchedForTwice(t *testing.T) {
	g := newGlobe(t)
	g.charter("n0 n1 n2 n3")
	g.charter("n0 n1 n2 n4")
	g.offerUnder("far", 200, "n4 n5 n6 n7")
	asked, o := 0, &market.Order{Receiver: protocol.Address{Ledger: "B"}, Amount: 1e6, MaxCost: 2e6}
	if g.Bargain(g.plan(protocol.Atomic, 0, 1e4), o, g.now, func(*market.Edge, protocol.Amount) bool { asked++; return true }) || asked > 0 {
		t.Errorf("it looked at %d edges for a bargain", asked)
	}
	if g.offerUnder("far", 0, "n4 n5 n6 n7"); g.bargain() != "wait" {
		t.Error("it does not wait for a committee for a cheaper route")
	}
}
