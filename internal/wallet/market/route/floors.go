package route

import (
	"slices"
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
	source int
	within [][]floor
}

func (g *Graph[C]) floorsFrom(source, hops int) floors {
	f := floors{source: source}
	last := make([]floor, len(g.into))
	last[source] = floor{reached: true, rate: 1}
	for range hops {
		f.within = append(f.within, last)
		next := slices.Clone(last)
		for to, edges := range g.into {
			for _, e := range edges {
				if _, priced := e.Pair.Price(1); priced && to != source && last[e.from].reached {
					next[to].lower(last[e.from].then(&e.Pair, e.Delay))
				}
			}
		}
		last = next
	}
	return f
}

func (f floor) then(p *protocol.Pair, delay time.Duration) floor {
	return floor{true, f.rate * float64(p.Num) / float64(p.Den) * rounding, (f.fee + f.rate*float64(p.Fee)) * rounding, f.delay + delay}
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
