// Package route finds the best way across ledgers, given connectors' prices
// and delays, and everyone's trust.
package route

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// A Club is the notaries that some parties all trust, and the most faulty
// members that any of them requires a committee to tolerate. The zero Club
// admits no committee.
type Club struct {
	Notaries uint64 // A bit for each notary that the sender trusts, in its order.
	F        int
}

// ClubOf states one party's trust in terms of the sender's list of notaries.
func ClubOf(trust protocol.Trust, notaries []protocol.PublicKey) Club {
	club := Club{F: min(max(trust.F, 0), protocol.MaxNotaries)}
	for i, key := range notaries {
		if slices.Contains(trust.Notaries, key) {
			club.Notaries |= 1 << i
		}
	}
	return club
}

// Join returns the club with more parties in it.
func (c Club) Join(other Club) Club { return Club{c.Notaries & other.Notaries, max(c.F, other.F)} }

// Viable reports whether the club can seat a committee.
func (c Club) Viable() bool { return bits.OnesCount64(c.Notaries) > 3*c.F }

// An Edge is one connector's pair. C is whatever the caller knows a connector by.
type Edge[C any] struct {
	Connector C
	Pair      protocol.Pair
	Club      Club
	Delay     time.Duration // What it adds to a payment's time.
	Memo      any           // Whatever the caller has worked out about it.
	from      int
}

// A Graph holds the edges. It is not safe for concurrent searches.
type Graph[C any] struct {
	ledgers map[string]int
	nodes   []node[C]
	clubs   []Club // Nil until they are asked for.

	floors floors  // From the latest query's source.
	bound  float64 // The search passes over every way that must score more.

	labels []label[C] // Scratch space, kept from one search to the next.
	open   []int      // The labels yet to be extended, the most promising last.
	edges  []*Edge[C] // See candidates.

	loop    float64 // The least that a route could score by crossing some ledger twice.
	maxHops int     // Zero, unless the search minds which ledgers each way has crossed.
}

// A node is a ledger.
type node[C any] struct {
	at []int // Its labels that nothing beats.
	// kept has the last route that was found to it, without a filter, with one, and with tolls. If that still serves, its score is the next
	// search's bound, and the answer is as exact as without it. The best of all is often short of money, and would be no bound for a search that minds that.
	kept [3]*Route[C]
	arcs [][]arc[C] // By the number of edges that may come before. See arcsInto.
	into []*Edge[C]
	from []int32 // Where each of those begins, so that they need not be read for it.
}

// A label is a way from some ledger to the destination.
type label[C any] struct {
	ledger, hops int
	cost         protocol.Amount
	delay        time.Duration
	score        float64
	least        float64       // No route that ends this way can score less.
	gaps         time.Duration // Zero unless the query limits them.
	club         Club
	edge         *Edge[C] // Nil at the destination.
	next         int
	beaten       bool
}

// maxLabels bounds the search at one ledger, whatever trust connectors claim.
const maxLabels = 64

// One connector can list hundreds of ways that each trade a little cost for a little
// time, which would fill those places and keep honest ways out. So once a ledger has
// fewLabels, gaps are compared only in steps, of which the query's limit has gapSteps.
const (
	fewLabels = 8
	gapSteps  = 12
)

// Add adds an edge.
func (g *Graph[C]) Add(e Edge[C]) {
	e.from = g.index(e.Pair.From)
	to := &g.nodes[g.index(e.Pair.To)]
	to.into, to.from, g.floors, g.clubs = append(to.into, &e), append(to.from, int32(e.from)), floors{}, nil
}

// Clubs returns those of the edges, each once. However large a network is, they are few.
func (g *Graph[C]) Clubs() []Club {
	if g.clubs == nil {
		listed := map[Club]bool{}
		for i := range g.nodes {
			for _, e := range g.nodes[i].into {
				if !listed[e.Club] {
					listed[e.Club], g.clubs = true, append(g.clubs, e.Club)
				}
			}
		}
	}
	return g.clubs
}

// Reprice gives a connector's edge a new price, or a longer gap, if it has one between those ledgers. Routes that
// were found before keep the old edge. It reports false, and does nothing, if the connector has several such.
func Reprice[C comparable](g *Graph[C], connector C, pair protocol.Pair) bool {
	to, known := g.ledgers[pair.To]
	if !known {
		return true
	}
	edges := g.nodes[to].into
	its := func(e *Edge[C]) bool {
		return e.Connector == connector && e.Pair.From == pair.From
	}
	i := slices.IndexFunc(edges, its)
	if i < 0 || slices.ContainsFunc(edges[i+1:], its) {
		return i < 0
	}
	if old := edges[i]; old.Pair != pair {
		e := *old
		e.Pair, edges[i], g.nodes[to].arcs = pair, &e, nil
		for n := range g.nodes {
			for k, r := range g.nodes[n].kept {
				if r != nil && slices.Contains(r.Edges, old) {
					g.nodes[n].kept[k] = nil
				}
			}
		}
		if _, priced := old.Pair.Price(1); !priced || !(rateOf(&pair) >= rateOf(&old.Pair) && pair.Fee >= old.Pair.Fee) {
			g.floors = floors{} // They hold for a dearer edge.
		}
	}
	return true
}

// Retime gives each edge from or to some ledgers its present delay.
func (g *Graph[C]) Retime(ledgers iter.Seq[string], delay func(*Edge[C]) time.Duration) {
	changed := make([]bool, len(g.nodes))
	for ledger := range ledgers {
		if i, known := g.ledgers[ledger]; known {
			changed[i] = true
		}
	}
	for i := range g.nodes {
		for j, from := range g.nodes[i].from {
			if !changed[i] && !changed[from] {
				continue
			}
			e := g.nodes[i].into[j]
			if d := delay(e); d != e.Delay {
				e.Delay, g.floors = d, floors{}
			}
		}
	}
}

// Prepare does the work that all searches from a ledger share, unless that has been done.
func (g *Graph[C]) Prepare(from string, maxHops int) {
	if g.floors.name != from || len(g.floors.within) != maxHops {
		g.takeFloors(from, maxHops)
	}
}

func (g *Graph[C]) index(ledger string) int {
	i, ok := g.ledgers[ledger]
	if !ok {
		if g.ledgers == nil {
			g.ledgers = map[string]int{}
		}
		i = len(g.nodes)
		g.ledgers[strings.Clone(ledger)], g.nodes = i, append(g.nodes, node[C]{}) // To keep any part of a query would put all of it on the heap.
		g.floors = floors{}
	}
	return i
}

// A Query asks for a route that delivers an exact amount.
type Query[C any] struct {
	From, To string
	Amount   protocol.Amount
	MaxHops  int
	// Urgency is as in Score.
	Urgency int
	// Club, unless nil, must stay viable as the route's connectors join it.
	Club *Club
	// MaxGaps, unless nil, limits the sum of the pairs' gaps.
	MaxGaps *time.Duration
	// Usable, unless nil, says whether an edge may be used to pay out an amount.
	Usable func(e *Edge[C], out protocol.Amount) bool
	// Charge, unless nil, is what to add to an edge's delay. It is never negative.
	Charge func(e *Edge[C]) time.Duration
	// Toll is likewise, but may grow with the amount that the edge pays out.
	Toll func(e *Edge[C], out protocol.Amount) time.Duration
	// Expect, unless nil, hears of edges that those three may soon be asked about. It can fetch what they will read.
	Expect func(edges []*Edge[C])
}

func (q *Query[C]) expect(edges []*Edge[C]) {
	if q.Expect != nil {
		q.Expect(edges)
	}
}

func (q *Query[C]) delayOf(e *Edge[C], out protocol.Amount) time.Duration {
	delay := e.Delay
	if q.Charge != nil {
		delay += q.Charge(e)
	}
	if q.Toll != nil {
		delay += q.Toll(e, out)
	}
	return delay
}

// A Route is n-1 edges, and the n amounts on the ledgers that they join. It must not be changed.
type Route[C any] struct {
	Edges   []*Edge[C]
	Amounts []protocol.Amount
	Club    Club
	Delay   time.Duration // The sum of the edges', with their charges.
	Least   time.Duration // No route between the same ledgers has a lower Delay.
}

// Cost is what the sender pays.
func (r *Route[C]) Cost() protocol.Amount { return r.Amounts[0] }

// Score weighs cost against delay. Urgency is how many hundredths of a percent are worth paying to save a second.
func Score(cost protocol.Amount, delay time.Duration, urgency int) float64 {
	return float64(cost) * (1 + float64(urgency)*float64(delay)/float64(10_000*time.Second))
}

// Cheapest returns the route with the least Score, or nil. With any urgency it may miss that by what fixed fees change.
//
// Prices compose from the receiver's end, so it searches backwards, a hop at a
// time. The cheapest way from a ledger may use up hops, trust or time that the rest of
// the route needs, so it keeps each way that no other beats on all counts. It extends the most
// promising way first (A*), so the first to reach the source is the best.
//
// A way may also use up a ledger that the rest of the route needs. That matters only if some loop of prices gains
// money, which is rare, but anyone can list one. If it meets such a loop it searches again, with more care.
func (g *Graph[C]) Cheapest(q Query[C]) *Route[C] {
	g.loop, g.maxHops = math.Inf(1), 0
	r := g.search(&q)
	if math.IsInf(g.loop, 1) || r != nil && Score(r.Cost(), r.Delay, q.Urgency) < g.loop {
		return r
	}
	g.maxHops = q.MaxHops
	return g.search(&q)
}

// guesses are the bounds that a search tries if it has no kept route, as multiples of the least that any route could score.
// One that fails has looked at few edges. The last also serves if the kept route is crowded out of some ledger's labels.
var guesses = [...]float64{1.002, 1.01, 1.05, math.Inf(1)}

func (g *Graph[C]) search(q *Query[C]) *Route[C] {
	to := g.index(q.To)
	if q.MaxGaps != nil && *q.MaxGaps < 0 || q.Club != nil && !q.Club.Viable() {
		return nil
	}
	g.Prepare(q.From, q.MaxHops)
	kept := &g.nodes[to].kept[0]
	if q.Toll != nil {
		kept = &g.nodes[to].kept[2]
	} else if q.Usable != nil {
		kept = &g.nodes[to].kept[1]
	}
	best, failed := -1, 0.0
	if *kept != nil {
		if bound := q.scoreOf((*kept).Edges) / rounding; !math.IsInf(bound, 1) {
			best, failed = g.within(bound, q, to), bound
		}
	}
	for i := 0; best < 0 && i < len(guesses) && q.MaxHops > 0; i++ {
		least := g.floors.within[q.MaxHops-1][to].score(q.Amount, 0, q.Urgency)
		if bound := max(least, 1) * guesses[i]; bound > failed {
			best = g.within(bound, q, to)
		}
	}
	if best < 0 {
		return nil
	}
	*kept = g.route(best, *kept, g.floors.within[q.MaxHops-1][to].delay)
	return *kept
}

// within returns the label of the best route, or -1 if none scores less than a bound.
func (g *Graph[C]) within(bound float64, q *Query[C], to int) int {
	for i := range g.labels {
		n := &g.nodes[g.labels[i].ledger]
		n.at = n.at[:0]
	}
	g.labels, g.open, g.bound = g.labels[:0], g.open[:0], bound
	start := label[C]{ledger: to, hops: 1, cost: q.Amount, score: float64(q.Amount)}
	if q.Club != nil {
		start.club = *q.Club
	}
	g.keep(start, 1)
	for len(g.open) > 0 {
		i := g.open[len(g.open)-1]
		g.open = g.open[:len(g.open)-1]
		switch l := &g.labels[i]; {
		case l.beaten:
		case l.ledger == g.floors.source:
			return i
		case l.hops < q.MaxHops:
			g.extend(q, i)
		}
	}
	return -1
}

// scoreOf is infinite unless some edges are a route that the query allows.
func (q *Query[C]) scoreOf(edges []*Edge[C]) float64 {
	cost, ok := q.Amount, 0 < len(edges) && len(edges) < q.MaxHops
	var delay, gaps time.Duration
	club := Club{Notaries: ^uint64(0)}
	for _, e := range edges {
		warm.Value(e)
	}
	q.expect(edges)
	for i := len(edges) - 1; i >= 0 && ok; i-- {
		e := edges[i]
		if ok = q.Usable == nil || q.Usable(e, cost); ok {
			delay += q.delayOf(e, cost)
			cost, ok = e.Pair.Price(cost)
		}
		gaps, club = gaps+e.Pair.Gap, club.Join(e.Club)
	}
	if !ok || q.Club != nil && !club.Join(*q.Club).Viable() || q.MaxGaps != nil && gaps > *q.MaxGaps {
		return math.Inf(1)
	}
	return Score(cost, delay, q.Urgency)
}

// route returns a label's way. It shares what it can with an earlier route, which may be nil.
func (g *Graph[C]) route(best int, earlier *Route[C], least time.Duration) *Route[C] {
	first := &g.labels[best]
	edges, amounts := make([]*Edge[C], 0, protocol.MaxHops), make([]protocol.Amount, 0, protocol.MaxHops)
	for l := first; l.edge != nil; l = &g.labels[l.next] {
		edges, amounts = append(edges, l.edge), append(amounts, l.cost)
	}
	amounts = append(amounts, g.labels[0].cost)
	same := earlier != nil && slices.Equal(edges, earlier.Edges)
	if same && first.club == earlier.Club && first.delay == earlier.Delay && least == earlier.Least && slices.Equal(amounts, earlier.Amounts) {
		return earlier
	}
	r := new(struct {
		Route[C]
		amounts [protocol.MaxHops]protocol.Amount
	})
	r.Amounts, r.Club, r.Delay, r.Least = append(r.amounts[:0], amounts...), first.club, first.delay, least
	if same {
		r.Edges = earlier.Edges
	} else {
		r.Edges = append(make([]*Edge[C], 0, len(edges)), edges...)
	}
	return &r.Route
}

// candidates returns the edges by which a way might be extended within the bound. It reads none of them, but has them all fetched at once.
func (g *Graph[C]) candidates(q *Query[C], l *label[C], before int) []*Edge[C] {
	edges, cost := g.edges[:0], float64(l.cost)
	for _, a := range g.arcsInto(l.ledger, before) {
		if a.rate*cost > g.bound {
			break
		}
		if (a.rate*cost+a.fee)*Score(1, a.delay+l.delay, q.Urgency) <= g.bound && (q.Club == nil || l.club.Join(a.club).Viable()) {
			warm.Value(a.edge)
			edges = append(edges, a.edge)
		}
	}
	g.edges = edges
	return edges
}

func (g *Graph[C]) extend(q *Query[C], i int) {
	l := g.labels[i]
	before := q.MaxHops - l.hops - 1
	rest, edges := g.floors.within[before], g.candidates(q, &l, before)
	q.expect(edges)
	for _, e := range edges {
		next := label[C]{ledger: e.from, hops: l.hops + 1, delay: l.delay + q.delayOf(e, l.cost), edge: e, next: i}
		if q.Club != nil {
			next.club = l.club.Join(e.Club)
		}
		step := time.Duration(1)
		if q.MaxGaps != nil {
			if e.Pair.Gap > *q.MaxGaps-l.gaps {
				continue
			}
			next.gaps = l.gaps + e.Pair.Gap
			if len(g.nodes[e.from].at) >= fewLabels {
				step += *q.MaxGaps / gapSteps
			}
		}
		var ok bool
		next.cost, ok = e.Pair.Price(l.cost)
		next.score = Score(next.cost, next.delay, q.Urgency)
		next.least = rest[e.from].score(next.cost, next.delay, q.Urgency)
		switch {
		case !ok, next.least > g.bound, g.beaten(&next, step), q.Usable != nil && !q.Usable(e, l.cost):
		case g.visits(&l, e.from):
			g.loop = min(g.loop, next.least)
		default:
			g.keep(next, step)
		}
	}
}

func (l *label[C]) beats(other *label[C], step time.Duration) bool {
	return l.score <= other.score && l.hops <= other.hops && other.club.Join(l.club) == other.club &&
		(l.gaps <= other.gaps || l.gaps/step == other.gaps/step)
}

// beaten reports whether, however a route begins, some other way from the ledger would end it better.
func (g *Graph[C]) beaten(l *label[C], step time.Duration) bool {
	var blocked [protocol.MaxHops]int
	return !g.needed(l, step, g.nodes[l.ledger].at, blocked[:0])
}

// needed looks for a beginning that crosses some ledger of every better way, and none of this one's. It has
// crossed the blocked ones so far. A beginning has room for few, so this keeps at most six ways for one.
func (g *Graph[C]) needed(l *label[C], step time.Duration, rivals, blocked []int) bool {
	for place, i := range rivals {
		rival := &g.labels[i]
		crosses := func(ledger int) bool { return g.visits(rival, ledger) }
		if rival == l || rival.beaten || !rival.beats(l, step) || slices.ContainsFunc(blocked, crosses) {
			continue
		}
		for way := rival; len(blocked) < g.maxHops-l.hops-1 && way.edge != nil; way = &g.labels[way.next] {
			if !g.visits(l, way.ledger) && g.needed(l, step, rivals[place+1:], append(blocked, way.ledger)) {
				return true
			}
		}
		return false
	}
	return true
}

func (g *Graph[C]) visits(l *label[C], ledger int) bool {
	for ; l.ledger != ledger; l = &g.labels[l.next] {
		if l.edge == nil {
			return false
		}
	}
	return true
}

func (g *Graph[C]) keep(l label[C], step time.Duration) {
	added, n := len(g.labels), &g.nodes[l.ledger]
	g.labels, n.at = append(g.labels, l), append(n.at, added)
	for _, i := range n.at {
		g.labels[i].beaten = i != added && l.beats(&g.labels[i], step) && g.beaten(&g.labels[i], step)
	}
	ways := slices.DeleteFunc(n.at, func(i int) bool { return g.labels[i].beaten })
	if len(ways) > maxLabels {
		ways, g.labels = ways[:maxLabels], g.labels[:added]
	} else {
		place, _ := slices.BinarySearchFunc(g.open, l.least, func(i int, least float64) int { return cmp.Compare(least, g.labels[i].least) })
		g.open = slices.Insert(g.open, place, added)
	}
	n.at = ways
}
