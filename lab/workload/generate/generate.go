// Package generate makes the named workloads, which docs/workloads.md describes. The same options always give the same workload.
package generate

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/relay/lab/workload"
)

// Options say which of a recipe's workloads to make.
type Options struct {
	Seed    int64
	Rate    int64  // Ordinary payments an hour, or 0 for the recipe's own.
	Seconds int64  // How long payments keep starting, or 0 for the recipe's own.
	On      string // The calm workload to which a recipe of faults is added, if not meridian.
	Outside bool   // Leave the events out, and keep their marks: somebody will make them happen to whole machines.
}

// A day is the longest run. The most payments take some 25 GB to make.
const maxSeconds, maxPayments = 86_400, 100_000_000

// Find returns the recipe with a name, or nil.
func Find(name string) *Recipe {
	if i := slices.IndexFunc(Recipes, func(r Recipe) bool { return r.Name == name }); i >= 0 {
		return &Recipes[i]
	}
	return nil
}

// RateOn is the default rate, which for faults is that of the calm workload that they are put on.
func (r *Recipe) RateOn(calm string) int64 { return cmp.Or(Find(calm), r).Rate }

// Shortest is the fewest seconds that it can be made to last.
func (r *Recipe) Shortest() int64 { return max(r.shortest, 1) }

// Make makes a workload, and some sentences that describe it.
func (r *Recipe) Make(o Options) (*workload.Workload, []string, error) {
	base := r
	if r.load != nil {
		network := loadable[cmp.Or(o.On, "meridian")]
		if network == nil {
			return nil, nil, fmt.Errorf("%s can be put on corridor, meridian, universal, small or small-universal, and not on %s", r.Name, o.On)
		}
		base = &Recipe{Seconds: r.Seconds, build: func(w *world) { r.load(w, network(w)) }}
	} else if r.faults != nil {
		base = Find(cmp.Or(o.On, "meridian"))
	}
	notCalm := fmt.Errorf("%s needs a calm workload of one network, such as meridian or tiny, and %q is not one", r.Name, o.On)
	if r.build != nil && o.On != "" {
		return nil, nil, fmt.Errorf("%s has a network of its own, and cannot be put on %s", r.Name, o.On)
	} else if base == nil || base.build == nil || base != r && base.copies > 0 && !o.Outside {
		return nil, nil, notCalm
	}
	copies := int64(max(base.copies, 1))
	o.Rate, o.Seconds = cmp.Or(o.Rate, r.RateOn(o.On)), cmp.Or(o.Seconds, r.Seconds)
	switch {
	case o.Seconds < 1 || o.Seconds > maxSeconds:
		return nil, nil, fmt.Errorf("a run lasts from 1 to %d seconds, and not %d", maxSeconds, o.Seconds)
	case o.Seconds < r.shortest:
		return nil, nil, fmt.Errorf("%s needs at least %d seconds: in %d, an attack would begin before the network had got over the last", r.Name, r.shortest, o.Seconds)
	case o.Rate < copies || o.Rate > maxPayments*3600/o.Seconds:
		return nil, nil, fmt.Errorf("the rate for %d seconds is from %d to %d payments an hour, and not %d", o.Seconds, copies, maxPayments*3600/o.Seconds, o.Rate)
	}
	o.Rate /= copies

	w := newWorld(r.Name, o, base.Seconds)
	base.build(w)
	if len(w.payments) == 0 {
		return nil, nil, fmt.Errorf("%s has no payments in %d seconds", r.Name, o.Seconds)
	}
	w.fundCustomers()
	if err := w.check(); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", r.Name, err)
	}
	w.describe()
	if r.faults != nil {
		if len(w.events) > 0 {
			return nil, nil, notCalm
		}
		w.stretch = float64(o.Seconds) / float64(r.Seconds)
		r.faults(w)
	}

	slices.SortStableFunc(w.events, func(a, b workload.Event) int { return cmp.Compare(a.AtMS, b.AtMS) })
	made := &workload.Workload{Network: w.Spec, Events: w.events, Marks: *w.Marks}
	if o.Outside {
		made.Events = made.Events[:0]
	}
	if base.copies > 0 {
		made.Network, made.Rows = ring{w, base.copies}.spec(), ring{w, base.copies}.rows()
		made.Rate *= copies
	} else {
		made.Rows = make([]workload.Row, len(w.payments))
		for i := range w.payments {
			made.Rows[i] = w.payments[i].Row
		}
	}
	n := made.Network
	census := fmt.Sprintf("%s has %d ledgers, %d connectors, %d notaries, %d payments in %d s, and %d events.",
		r.Name, len(n.Ledgers), len(n.Connectors), len(n.Notaries), len(made.Rows), o.Seconds, len(made.Events))
	return made, append([]string{census}, w.notes...), nil
}

// describe notes what makes the payments hard.
func (w *world) describe() {
	var byHops [mostHops + 1]int
	honest, open, mostOpen := 0, 0, 0
	for i := range w.payments {
		if byHops[w.payments[i].MinHops]++; !w.payments[i].hostile {
			honest++
		}
	}
	for _, starting := range w.timeline(true) {
		if starting {
			open++
		} else {
			open--
		}
		mostOpen = max(mostOpen, open)
	}
	percent := func(part, of int) float64 { return 100 * float64(part) / float64(of) }
	all := len(w.payments)
	w.note("Routes have 3, 4, 5 and 6 hops in %.0f%%, %.0f%%, %.0f%% and %.0f%% of them. If the system takes %d ms, %d are in flight at once in a network.",
		percent(byHops[3], all), percent(byHops[4], all), percent(byHops[5], all), percent(byHops[6], all), w.holdMS, mostOpen)
	if honest < all {
		w.note("With no defence, %.1f%% of the honest payments would be refused.", percent(w.refused(true), honest))
	}
}

func assert(holds bool, format string, args ...any) {
	if !holds {
		panic(fmt.Sprintf(format, args...))
	}
}
