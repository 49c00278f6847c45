package route

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// cheapestByBruteForce tries every route, and returns 0 if there is none.
func cheapestByBruteForce(edges []Edge[int], q Query[int], visited []string) (best protocol.Amount) {
	if q.Club != nil && !q.Club.Viable() || q.MaxGaps != nil && *q.MaxGaps < 0 || len(visited) == q.MaxHops || slices.Contains(visited, q.To) {
		return 0
	}
	if q.To == q.From {
		return q.Amount
	}
	for _, e := range edges {
		if e.Pair.To != q.To || !q.Usable(&e, q.Amount) {
			continue
		}
		rest := q
		rest.To = e.Pair.From
		rest.Amount, _ = e.Pair.Price(q.Amount)
		if q.Club != nil {
			rest.Club = new(q.Club.Join(e.Club))
		}
		if q.MaxGaps != nil {
			rest.MaxGaps = new(*q.MaxGaps - e.Pair.Gap)
		}
		if cost := cheapestByBruteForce(edges, rest, append(visited, q.To)); cost != 0 && (best == 0 || cost < best) {
			best = cost
		}
	}
	return best
}

func TestFindsWhatBruteForceFinds(t *testing.T) {
	routed := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		ledger := func() string { return fmt.Sprint("L", random.IntN(7)) }
		var g Graph[int]
		edges := make([]Edge[int], 24)
		for i := range edges {
			edges[i] = Edge[int]{
				Connector: i, Club: Club{random.Uint64() | random.Uint64() | random.Uint64(), random.IntN(3)},
				Pair: protocol.Pair{From: ledger(), To: ledger(), Num: 1000 + random.Uint64N(90), Den: 1000, Fee: protocol.Amount(random.IntN(40))},
			}
			g.Add(edges[i])
		}
		q := Query[int]{
			From: ledger(), To: ledger(), Amount: 1 + protocol.Amount(random.IntN(2000)), MaxHops: 2 + random.IntN(5),
			Usable: func(e *Edge[int], out protocol.Amount) bool { return e.Connector%5 != 0 || out < 1000 },
		}
		if seed%3 != 0 {
			q.Club = &Club{Notaries: 0xff, F: 1}
		}
		var got protocol.Amount
		if r := g.Cheapest(q); r != nil {
			got = r.Cost()
			routed++
			for i, e := range r.Edges {
				if price, _ := e.Pair.Price(r.Amounts[i+1]); price != r.Amounts[i] || i > 0 && r.Edges[i-1].Pair.To != e.Pair.From {
					t.Errorf("seed %d: hop %d does not follow from the next", seed, i)
				}
			}
		}
		if want := cheapestByBruteForce(edges, q, nil); got != want {
			t.Errorf("seed %d: cost %d, want %d", seed, got, want)
		}
	}
	if routed < 1000 {
		t.Errorf("only %d queries had a route", routed)
	}
}

func TestFindsTheCheapestRouteWithinTheGaps(t *testing.T) {
	slow.Medium(t)
	dearer := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		ledger := func() string { return fmt.Sprint("L", random.IntN(7)) }
		var g Graph[int]
		edges := make([]Edge[int], 30)
		for i := range edges {
			edges[i].Pair = protocol.Pair{
				From: ledger(), To: ledger(), Num: 1, Den: 1, Fee: protocol.Amount(random.IntN(40)), Gap: time.Duration(random.IntN(60)),
			}
			g.Add(edges[i])
		}
		q := Query[int]{From: ledger(), To: ledger(), Amount: 100, MaxHops: 6, Usable: func(*Edge[int], protocol.Amount) bool { return true }}
		unlimited := cheapestByBruteForce(edges, q, nil)
		q.MaxGaps = new(time.Duration(random.IntN(100)))
		var got protocol.Amount
		if r := g.Cheapest(q); r != nil {
			got = r.Cost()
		}
		if want := cheapestByBruteForce(edges, q, nil); got != want {
			t.Errorf("seed %d: cost %d, want %d", seed, got, want)
		} else if got > unlimited {
			dearer++
		}
	}
	if dearer < 100 {
		t.Errorf("the limit made only %d routes dearer", dearer)
	}
}

func TestManySlowWaysCannotCrowdOutAQuickOne(t *testing.T) {
	var g Graph[int]
	for i := range protocol.MaxPairs {
		gap := 2*time.Minute - time.Duration(i)*time.Millisecond
		g.Add(Edge[int]{Pair: protocol.Pair{From: "B", To: "C", Num: 1, Den: 1, Fee: protocol.Amount(i), Gap: gap}})
	}
	g.Add(Edge[int]{Pair: protocol.Pair{From: "B", To: "C", Num: 1, Den: 1, Fee: 1000, Gap: 5 * time.Second}})
	g.Add(Edge[int]{Pair: protocol.Pair{From: "A", To: "B", Num: 1, Den: 1, Gap: 5 * time.Second}})
	if g.Cheapest(Query[int]{From: "A", To: "C", Amount: 1, MaxHops: 6, MaxGaps: new(2 * time.Minute)}) == nil {
		t.Error("it found no route")
	}
}

// Rates are anything from nothing to double, so many loops gain money.
func TestFindsWhatBruteForceFindsAmongGainfulLoops(t *testing.T) {
	slow.Medium(t)
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		ledger := func() string { return fmt.Sprint("L", random.IntN(8)) }
		var g Graph[int]
		edges := make([]Edge[int], 30)
		for i := range edges {
			edges[i].Pair = protocol.Pair{From: ledger(), To: ledger(), Num: random.Uint64N(20), Den: 10, Fee: 1 + protocol.Amount(random.IntN(40))}
			g.Add(edges[i])
		}
		q := Query[int]{From: ledger(), To: ledger(), Amount: 1000, MaxHops: 6, Usable: func(*Edge[int], protocol.Amount) bool { return true }}
		var got protocol.Amount
		if r := g.Cheapest(q); r != nil {
			got = r.Cost()
		}
		if want := cheapestByBruteForce(edges, q, nil); got != want {
			t.Errorf("seed %d: cost %d, want %d", seed, got, want)
		}
	}
}

// decoyed is the chain A to F, and a hundred free ways from C to F that all cross B.
func decoyed() (*Graph[int], Query[int]) {
	var g Graph[int]
	add := func(from, to string, num uint64, fee protocol.Amount) {
		g.Add(Edge[int]{Pair: protocol.Pair{From: from, To: to, Num: num, Den: 1, Fee: fee}})
	}
	for i := range 100 {
		other := fmt.Sprint("L", i)
		add("C", other, 0, 1)
		add(other, "B", 0, 1)
	}
	add("B", "F", 10, 1)
	add("A", "B", 0, protocol.MaxAmount-1)
	for _, hop := range []string{"AB", "BC", "CD", "DE", "EF"} {
		add(hop[:1], hop[1:], 1, 1)
	}
	return &g, Query[int]{From: "A", To: "F", Amount: 100, MaxHops: 6}
}

func TestManyDecoysCannotCrowdOutTheCheapestRoute(t *testing.T) {
	g, q := decoyed()
	if r := g.Cheapest(q); r == nil || r.Cost() != 105 {
		t.Errorf("the route is %+v", r)
	}
}
