package audit

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// The phases of a paid payment, in order. They explain a run, and no mark depends on them.
const (
	locking    = iota // Until the sender's escrow is prepared, in the attempt that paid.
	forwarding        // Until every hop is.
	offering          // Until the receiver is offered it.
	deciding          // From the receiver's answer until some hop is executed.
	settling          // Until every hop is.
	telling           // Until the driver has seen that, and the sender holds its receipt.
	phases
)

var phaseNames = [phases]string{"lock", "forward", "offer", "decide", "settle", "tell"}

// Timing says where the time of the paid payments went.
type Timing struct {
	Phases  []Phase `json:"phases"`
	Typical Group   `json:"typical"` // The tenth of the payments around the median.
	Slowest Group   `json:"slowest"` // The slowest hundredth.
	Holdups []Place `json:"holdups"` // Where most of the slowest had their longest phase.
}

// A Phase has how long after their starts some shares of the payments were past it, and how long it took two groups of them.
type Phase struct {
	Name      string  `json:"name"`
	P50MS     float64 `json:"p50_ms"`
	P90MS     float64 `json:"p90_ms"`
	P99MS     float64 `json:"p99_ms"`
	MaxMS     float64 `json:"max_ms"`
	TypicalMS float64 `json:"typical_ms"`
	SlowestMS float64 `json:"slowest_ms"`
}

// A Group describes some payments.
type Group struct {
	Hops           float64 `json:"hops"`
	RetriedPercent float64 `json:"retried_percent"`
}

// A Place is a phase that ended on one ledger.
type Place struct {
	Phase   string  `json:"phase"`
	Ledger  string  `json:"ledger"`
	Percent float64 `json:"percent"`
}

// A course is how one paid payment went. An audit keeps millions.
type course struct {
	endedMS [phases]float32
	heldAt  *ledger // Where its longest phase ended.
	longest uint8
	hops    uint8
	retried bool
}

func (c *course) tookMS(phase int) float32 {
	if phase == 0 {
		return c.endedMS[0]
	}
	return c.endedMS[phase] - c.endedMS[phase-1]
}

// course dates the phases of the attempt that ends in an escrow. Hops can lock at once, and a ticket can come before
// its escrow, so a phase that was over before the one before it took no time.
func (p *payment) course(last *step, offered protocol.Instant, wait, latency time.Duration) course {
	c := course{retried: last.first != p.attempts[0]}
	locked, first, settled := last, last, last
	for s := last; s != nil; s = s.before {
		c.hops++
		if s.preparedAt > locked.preparedAt {
			locked = s
		}
		if s.settledAt < first.settledAt {
			first = s
		}
		if s.settledAt > settled.settledAt {
			settled = s
		}
	}
	ends := [phases]time.Duration{
		last.first.preparedAt.Sub(p.start), locked.preparedAt.Sub(p.start), offered.Sub(p.start),
		first.settledAt.Sub(p.start) - wait, settled.settledAt.Sub(p.start) - wait, latency,
	}
	var reached time.Duration
	for phase, s := range [phases]*step{last.first, locked, last, first, settled, last.first} {
		reached = min(max(reached, ends[phase]), latency)
		c.endedMS[phase] = float32(reached.Seconds() * 1000)
		if phase == 0 || c.tookMS(phase) > c.tookMS(int(c.longest)) {
			c.longest, c.heldAt = uint8(phase), s.ledger
		}
	}
	return c
}

// timing returns nil if nothing was paid.
func timing(fates []fate) *Timing {
	var paid []*course
	for i := range fates {
		if fates[i].outcome == workload.Paid {
			paid = append(paid, &fates[i].course)
		}
	}
	n := len(paid)
	if n == 0 {
		return nil
	}
	slices.SortFunc(paid, func(x, y *course) int { return cmp.Compare(x.endedMS[telling], y.endedMS[telling]) })
	typical, slowest := paid[n*45/100:n*55/100+1], paid[n*99/100:]
	t := &Timing{Typical: describe(typical), Slowest: describe(slowest), Holdups: holdups(slowest)}
	ends := make([]float32, n)
	for phase, name := range phaseNames {
		for i, c := range paid {
			ends[i] = c.endedMS[phase]
		}
		slices.Sort(ends)
		rank := func(percent int) float64 { return tenths(float64(ends[(n*percent+99)/100-1])) }
		took := func(c *course) float64 { return float64(c.tookMS(phase)) }
		t.Phases = append(t.Phases, Phase{name, rank(50), rank(90), rank(99), rank(100), mean(typical, took), mean(slowest, took)})
	}
	return t
}

func describe(group []*course) Group {
	retried := func(c *course) float64 {
		if c.retried {
			return 100
		}
		return 0
	}
	return Group{mean(group, func(c *course) float64 { return float64(c.hops) }), mean(group, retried)}
}

func holdups(slowest []*course) []Place {
	const listed = 5
	counts := map[Place]int{}
	for _, c := range slowest {
		counts[Place{Phase: phaseNames[c.longest], Ledger: c.heldAt.ID}]++
	}
	places := slices.SortedFunc(maps.Keys(counts), func(x, y Place) int {
		return cmp.Or(cmp.Compare(counts[y], counts[x]), cmp.Compare(x.Ledger, y.Ledger), cmp.Compare(x.Phase, y.Phase))
	})
	places = places[:min(len(places), listed)]
	for i, place := range places {
		places[i].Percent = tenths(100 * float64(counts[place]) / float64(len(slowest)))
	}
	return places
}

func mean(group []*course, of func(*course) float64) float64 {
	var sum float64
	for _, c := range group {
		sum += of(c)
	}
	return tenths(sum / float64(len(group)))
}

func tenths(x float64) float64 { return math.Round(x*10) / 10 }

// Explain writes out the phases for people.
func (t *Timing) Explain(w io.Writer) {
	fmt.Fprintf(w, "%-8s %35s   %s\n", "", "ms from the start until it was over", "ms that it took")
	fmt.Fprintf(w, "%-8s %8s %8s %8s %8s %9s %11s\n", "phase", "p50", "p90", "p99", "last", "typical", "slowest 1%")
	for _, p := range t.Phases {
		fmt.Fprintf(w, "%-8s %8.0f %8.0f %8.0f %8.0f %9.0f %11.0f\n", p.Name, p.P50MS, p.P90MS, p.P99MS, p.MaxMS, p.TypicalMS, p.SlowestMS)
	}
	fmt.Fprintf(w, "The slowest had %.1f hops, against %.1f, and %.0f%% were retried. Their longest phases:", t.Slowest.Hops, t.Typical.Hops, t.Slowest.RetriedPercent)
	for _, place := range t.Holdups {
		fmt.Fprintf(w, "  %s at %s %.0f%%", place.Phase, place.Ledger, place.Percent)
	}
	fmt.Fprint(w, "\n\n")
}
