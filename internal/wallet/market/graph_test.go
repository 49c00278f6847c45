package market_test

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestTheGraphIsMadeAheadAndTakesNewsWithoutBeingMadeAgain(t *testing.T) {
	g := newGlobe(t)
	g.Open()
	hearsay := func(fee protocol.Amount) {
		l := protocol.Listing{Issued: g.now, Trust: g.trust, Pairs: []protocol.Pair{{From: "A", To: "B", Num: 1, Den: 1, Fee: fee}}}
		g.Step(g.Peer("B/wallet"), &protocol.Hearsay{Lister: "far", Listing: *g.signed("far", l)})
	}
	g.offer("AH", "A", "H", 100)
	g.offer("HB", "H", "B", 100)
	g.offer("HB2", "H", "B", 100)
	hearsay(200)
	g.survey()
	for range 3 { // It waits so many reviews for the connector that has not spoken for itself.
		g.pass(5 * time.Second)
	}
	drawn := g.Drawn()
	if drawn == nil {
		t.Fatal("an idle wallet leaves the graph to its first payment")
	}
	hearsay(90)
	if g.pass(time.Second); by(g.plan(protocol.Universal, 0, 1e4)) != "far" {
		t.Error("a lower price is not routed by")
	}
	if by(g.plan(protocol.Universal, 100, 1e4)) != "near" {
		t.Error("an urgent payment takes the distant connector")
	}
	g.place["near"], g.place["far"], g.place["H"] = 150*ms, 0, 300*ms
	hearsay(110)
	if g.survey(); by(g.plan(protocol.Universal, 100, 1e4)) != "far" {
		t.Error("new delays are not routed by")
	}
	if g.Drawn() != drawn {
		t.Error("the graph was made again")
	}
}
