package route

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/relay/protocol"
)

// A floor is the least that any way from the source to a ledger multiplies an amount by, adds to it,
// and takes. Each may come from a different way, and none heeds trust or money, so no real way does better.
type floor struct {
	reached   bool
	rate, fee float64
	delay     time.Duration
}

// rounding keeps a floor below the truth, whatever floating point does.
const rounding = 1 - 1e-12

// floors has the floor of each ledger, for each number of edges that a way may have at most.
type floors struct {
	name   string // Of the source.
	source int
	within [][]floor
}

func (g *Graph[C]) takeFloors(name string, hops int) {
	f := floors{name: strings.Clone(name), source: g.index(name)}
	last := make([]floor, len(g.nodes))
	last[f.source] = floor{reached: true, rate: 1}
	for range hops {
		f.within = append(f.within, last)
		next := slices.Clone(last)
		for to := range g.nodes {
			for _, e := range g.nodes[to].into {
				if _, priced := e.Pair.Price(1); priced && to != f.source && last[e.from].reached {
					next[to].lower(last[e.from].then(&e.Pair, e.Delay))
				}
			}
		}
		last = next
	}
	for i := range g.nodes {
		n := &g.nodes[i]
		n.arcs = nil
		for k, r := range n.kept {
			if r != nil && (len(r.Edges) == 0 || r.Edges[0].from != f.source) {
				n.kept[k] = nil
			}
		}
	}
	g.floors = f
}

// An arc is an edge, with the floor of all ways that end with it.
type arc[C any] struct {
	rate, fee float64
	delay     time.Duration
	club      Club // The edge's.
	edge      *Edge[C]
}

// arcsInto lists a ledger's edges that some way of so many others leads to, the lowest rate first. A hub has hundreds,
// and a search that has a bound reads only the first few, which lie side by side in memory.
func (g *Graph[C]) arcsInto(ledger, before int) []arc[C] {
	n := &g.nodes[ledger]
	if n.arcs == nil {
		n.arcs = make([][]arc[C], len(g.floors.within))
	}
	if n.arcs[before] == nil {
		arcs := []arc[C]{}
		for _, e := range n.into {
			if _, priced := e.Pair.Price(1); priced && g.floors.within[before][e.from].reached {
				f := g.floors.within[before][e.from].then(&e.Pair, e.Delay)
				arcs = append(arcs, arc[C]{f.rate, f.fee, f.delay, e.Club, e})
			}
		}
		slices.SortStableFunc(arcs, func(a, b arc[C]) int { return cmp.Compare(a.rate, b.rate) })
		n.arcs[before] = arcs
	}
	return n.arcs[before]
}

func rateOf(p *protocol.Pair) float64 { return float64(p.Num) / float64(p.Den) }

func (f floor) then(p *protocol.Pair, delay time.Duration) floor {
	return floor{true, f.rate * rateOf(p) * rounding, (f.fee + f.rate*float64(p.Fee)) * rounding, f.delay + delay}
}

func (f *floor) lower(to floor) {
	if f.reached {
		to = floor{true, min(f.rate, to.rate), min(f.fee, to.fee), min(f.delay, to.delay)}
	}
	*f = to
}

// score is the least Score of a route that goes on from the floor's ledger at some cost and delay.
func (f *floor) score(cost protocol.Amount, delay time.Duration, urgency int) float64 {
	return (f.rate*float64(cost) + f.fee) * Score(1, f.delay+delay, urgency)
}
