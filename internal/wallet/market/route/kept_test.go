package route

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
)

// hubs has 40 ledgers and 1,200 edges, each of which touches one of eight hubs.
func hubs() *Graph[int] {
	g, random := new(Graph[int]), rand.New(rand.NewPCG(1, 2))
	for c := range 600 {
		hub := random.IntN(8)
		a, b := fmt.Sprint(hub), fmt.Sprint((hub+1+random.IntN(39))%40)
		for range 2 {
			pair := protocol.Pair{From: a, To: b, Num: 10_010 + random.Uint64N(90), Den: 10_000, Fee: protocol.Amount(random.IntN(5))}
			g.Add(Edge[int]{Connector: c, Pair: pair, Delay: time.Duration(random.IntN(100)) * time.Millisecond})
			a, b = b, a
		}
	}
	return g
}

func query(random *rand.Rand) Query[int] {
	return Query[int]{From: "39", To: fmt.Sprint(random.IntN(39)), Amount: 100 << random.IntN(12), MaxHops: 6}
}

func TestAKeptRouteChangesNoPrice(t *testing.T) {
	keeping, fresh, random := hubs(), hubs(), rand.New(rand.NewPCG(3, 4))
	for range 1000 {
		q, away := query(random), random.IntN(4)
		q.Usable = func(e *Edge[int], _ protocol.Amount) bool { return e.Connector%3 != away }
		forgetRoutes(fresh)
		if got, want := keeping.Cheapest(q), fresh.Cheapest(q); got.Cost() != want.Cost() {
			t.Fatalf("%d to %s costs %d, and not %d", q.Amount, q.To, got.Cost(), want.Cost())
		}
	}
}

func TestOnlyALedgersOwnEdgesAreRetimed(t *testing.T) {
	g := hubs()
	g.Retime(slices.Values([]string{"3", "20", "unknown"}), func(*Edge[int]) time.Duration { return time.Hour })
	for i := range g.nodes {
		for _, e := range g.nodes[i].into {
			if its := func(ledger string) bool { return ledger == "3" || ledger == "20" }; (e.Delay == time.Hour) != (its(e.Pair.From) || its(e.Pair.To)) {
				t.Fatalf("%s to %s takes %v", e.Pair.From, e.Pair.To, e.Delay)
			}
		}
	}
}

func BenchmarkKeptRoutes(b *testing.B) {
	for _, keep := range []bool{false, true} {
		b.Run(fmt.Sprint(keep), func(b *testing.B) {
			g, random := hubs(), rand.New(rand.NewPCG(3, 4))
			for b.Loop() {
				if g.Cheapest(query(random)); !keep {
					forgetRoutes(g)
				}
			}
		})
	}
}

func forgetRoutes(g *Graph[int]) {
	for i := range g.nodes {
		clear(g.nodes[i].kept[:])
	}
}
