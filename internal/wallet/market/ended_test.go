package market_test

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// asked returns the committee that the market has just asked for, or nil.
func (g *globe) asked() *protocol.Committee {
	for _, e := range g.out.Take().Send {
		if m, ok := e.Message.(*protocol.Found); ok {
			return &m.Committee
		}
	}
	return nil
}

func TestAWalletLeavesACommitteeThatMoreThanFMembersSayHasEnded(t *testing.T) {
	g := newGlobe(t)
	g.charter("n0 n1 n2 n3")
	plan := g.plan(protocol.Atomic, 0, 1e4)
	ended := &protocol.Charters{Willing: true, Ended: []protocol.CommitteeID{plan.Charter.Committee.ID()}}
	for _, name := range []string{"n0", "n4", "n5", "n1"} {
		if g.Step(g.Peer(name), ended); (g.plan(protocol.Atomic, 0, 1e4).Charter == nil) != (name == "n1") {
			t.Fatalf("it is wrong after the word of %s", name)
		}
	}
	g.Found(plan.Club)
	if c := g.asked(); c == nil || g.names(c) != "n0 n1 n2 n3" || c.ID() == ended.Ended[0] {
		t.Errorf("it asks for %v", c)
	}
}

func TestAWalletThatFoundsAheadReplacesItsLastCommitteeBeforeThatRetires(t *testing.T) {
	g := newGlobe(t)
	g.charter("n0 n1 n2 n3")
	g.config.Wallet.FoundAhead = true
	for _, left := range []time.Duration{80 * time.Minute, 50 * time.Minute} {
		g.SetTime(g.now.Add(24*time.Hour - left))
		g.Ready()
		if c := g.asked(); (c != nil && c.Founded != 0) != (left < time.Hour) {
			t.Errorf("with %v left it asks for %v", left, c)
		}
	}
}
