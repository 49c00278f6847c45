package market_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestPaymentsLeaveAMemberWhoseMachineIsCrowded(t *testing.T) {
	// Members are taken in order of key.
	const first, without = "n0 n1 n2 n3", "n0 n3 n5 n6"
	for name, c := range map[string]struct {
		ours    node.Crowding
		crowded []string
		far     time.Duration // How far the spare notaries are.
		known   bool          // Another wallet has had the better committee founded.
		founded []string
		used    string
	}{
		"a member and a spare":           {ours: 60, crowded: []string{"n1", "n4"}, founded: []string{without}, used: without},
		"only a spare":                   {ours: 60, crowded: []string{"n4"}, used: first},
		"too many to do without":         {ours: 60, crowded: notaries[3:], used: first},
		"the spares are far":             {ours: 60, crowded: []string{"n1"}, far: 100 * ms, used: first},
		"ours is no better":              {ours: 130, crowded: []string{"n1", "n4"}, used: first},
		"ours is no better, and follows": {ours: 130, crowded: []string{"n1", "n4"}, known: true, used: without},
	} {
		g := newGlobe(t)
		clear(g.place)
		for _, spare := range notaries[4:] {
			g.place[spare] = c.far
		}
		g.survey()
		g.charter(first)
		if g.Machine = c.ours; c.known {
			g.charter(without)
		}
		for range 6 {
			for _, notary := range c.crowded {
				g.Step(g.Peer(notary), &protocol.Crowded{Percent: 130})
			}
			g.pay(protocol.CrowdedFor/2, protocol.Atomic, prompt)
		}
		if used := g.names(&g.plan(protocol.Atomic, 100, 1e4).Charter.Committee); used != c.used || !slices.Equal(g.founded, c.founded) {
			t.Errorf("%s: it founds %q, and uses %q", name, g.founded, used)
		}
	}
}
