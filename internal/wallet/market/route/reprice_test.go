package route

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/relay/protocol"
)

func TestARepricedGraphAnswersAsAFreshOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	price := func(p *protocol.Pair) {
		p.Num, p.Den, p.Fee = 100+random.Uint64N(20), 100*min(random.Uint64N(10), 1), protocol.Amount(random.IntN(50))
	}
	pairs := make([]protocol.Pair, 60)
	for i := range pairs {
		pairs[i].From, pairs[i].To = fmt.Sprint(i%8), fmt.Sprint((i+1+random.IntN(3))%8)
		price(&pairs[i])
	}
	fresh := func() *Graph[int] {
		g := new(Graph[int])
		for i, pair := range pairs {
			g.Add(Edge[int]{Connector: i, Pair: pair})
		}
		return g
	}
	g := fresh()
	for range 3000 {
		i, q := random.IntN(len(pairs)), Query[int]{From: "0", To: fmt.Sprint(1 + random.IntN(7)), Amount: 1000, MaxHops: 6}
		if price(&pairs[i]); !Reprice(g, i, pairs[i]) {
			t.Fatal("it takes one edge for several")
		}
		if got, want := g.Cheapest(q), fresh().Cheapest(q); (got == nil) != (want == nil) || got != nil && got.Cost() != want.Cost() {
			t.Fatalf("it finds %+v, want %+v", got, want)
		}
	}
	if g.Add(Edge[int]{Connector: 0, Pair: pairs[0]}); Reprice(g, 0, pairs[0]) {
		t.Error("it guesses which of two edges is meant")
	}
}
