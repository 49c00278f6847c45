package market_test

import (
	"slices"
	"testing"

	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

func TestAnIdleWalletPreparesItsPeersForPayments(t *testing.T) {
	for _, busy := range []bool{false, true} {
		g := newGlobe(t)
		g.config.Wallet.FoundAhead = true
		var expected []string
		g.Payee = func(p *market.Peer) { expected = append(expected, p.Name) }
		g.charter("n0 n1 n2 n3")
		for _, name := range []string{"far", "HB", "HB2", "AH"} {
			g.offer(name, "H", "B", 100)
		}
		if busy {
			g.Busy()
			g.pass(ms)
		}
		g.survey()
		if slices.Contains(expected, "near") == busy || slices.Contains(expected, "B/wallet") == busy {
			t.Errorf("with busy %v it prepares letters for %v", busy, expected)
		}
		plan := g.plan(protocol.Atomic, 0, 1e4)
		if g.Show(plan.Receiver, g.Committee(plan), plan.Charter); len(g.out.Take().Send) > 0 != busy {
			t.Errorf("with busy %v a first payment has to show the charter: %v", busy, !busy)
		}
	}
}
