package generate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/relay/lab/workload"
)

type millis = workload.Millis

// A world is a workload under construction. A recipe adds the network, the traffic, the money, and then faults and marks.
type world struct {
	*router
	script
	dice     dice // For traffic. The network has its own, so that it is the same at every rate.
	payments []payment
	ordered  int    // How many of those are known to be in order of their starts.
	holdMS   millis // The system's own time for a payment, which funding allows for.
	notes    []string
}

// A payment is a row, and the route that funding expects of it.
type payment struct {
	workload.Row
	route   *route // Nil if it must be refused.
	hostile bool   // Connectors are not funded for it.
}

func (p *payment) corridor() link { return link{p.Sender.Ledger, p.Receiver.Ledger} }

func newWorld(name string, o Options, usualSeconds int64) *world {
	w := &world{router: newRouter(newNetwork(newDice(fmt.Sprint("network ", o.Seed)))), dice: newDice(fmt.Sprint("traffic ", o.Seed)), holdMS: 1000}
	w.Marks = &workload.Marks{Name: name, Seed: o.Seed, Rate: o.Rate, Seconds: o.Seconds}
	w.SettleMS.Atomic, w.SettleMS.Universal = 5_000, 30_000
	w.stretch = float64(o.Seconds) / float64(usualSeconds)
	return w
}

func (w *world) note(format string, args ...any) {
	w.notes = append(w.notes, fmt.Sprintf(format, args...))
}

// order sorts the payments by their starts.
func (w *world) order() {
	if w.ordered < len(w.payments) {
		w.payments, w.ordered = byStart(w.payments, func(p *payment) millis { return p.StartMS }), len(w.payments)
	}
}

// byStart is a stable sort, by counting: there are millions of payments, and few different starts.
func byStart[T any](items []T, start func(*T) millis) []T {
	var last millis
	for i := range items {
		last = max(last, start(&items[i]))
	}
	places := make([]int32, last+2)
	for i := range items {
		places[start(&items[i])+1]++
	}
	for ms := range last {
		places[ms+1] += places[ms]
	}
	sorted := make([]T, len(items))
	for i := range items {
		place := &places[start(&items[i])]
		sorted[*place] = items[i]
		*place++
	}
	return sorted
}

// A tally counts things, and remembers which came first.
type tally[K comparable] struct {
	keys   []K
	counts map[K]int
}

func (t *tally[K]) add(key K, count int) {
	if t.counts == nil {
		t.counts = map[K]int{}
	}
	if t.counts[key] == 0 {
		t.keys = append(t.keys, key)
	}
	t.counts[key] += count
}

// ranked has the commonest first.
func (t *tally[K]) ranked() []K {
	return slices.SortedStableFunc(slices.Values(t.keys), func(a, b K) int { return cmp.Compare(t.counts[b], t.counts[a]) })
}

// count tallies something about each payment that has a route.
func count[K comparable](w *world, of func(*payment) K) (t tally[K]) {
	for i := range w.payments {
		if p := &w.payments[i]; p.route != nil {
			t.add(of(p), 1)
		}
	}
	return t
}

func (w *world) routesTaken() tally[*route] {
	return count(w, func(p *payment) *route { return p.route })
}

// busiestLedgers ranks all of them by the payments that cross each.
func (w *world) busiestLedgers() []ledger {
	load := map[ledger]int{}
	for l := range w.Ledgers {
		load[ledger(l)] = 0
	}
	for r, payments := range w.routesTaken().counts {
		for _, l := range r.ledgers {
			load[l] += payments
		}
	}
	return slices.SortedFunc(maps.Keys(load), func(a, b ledger) int { return cmp.Or(cmp.Compare(load[b], load[a]), cmp.Compare(a, b)) })
}

// busiestSenders is the ledger from which most payments start.
func (w *world) busiestSenders() ledger {
	senders := count(w, func(p *payment) ledger { return p.Sender.Ledger })
	return senders.ranked()[0]
}

// busiestConnectors has the one with the best rate on each link, the busiest link first.
func (w *world) busiestConnectors() (names []string) {
	var load tally[link]
	routes := w.routesTaken()
	for _, r := range routes.keys {
		for _, l := range r.lanes {
			load.add(l.link, routes.counts[r])
		}
	}
	for _, l := range load.ranked() {
		if name := w.Connectors[w.offers[l][0].connector].ID; !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func (w *world) names(ledgers []ledger) (names []string) {
	for _, l := range ledgers {
		names = append(names, w.name(l))
	}
	return names
}
