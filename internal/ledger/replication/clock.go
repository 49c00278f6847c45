package replication

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// A clock is a peer's last report of the time.
type clock struct {
	reported protocol.Instant
	heard    protocol.Instant // By our own clock,
	tick     int              // and by our ticks.
}

// stall is a silence that ticks would have broken, had the process been running.
const stall = 3 * TickEvery

func (g *Group) setNow(now protocol.Instant) {
	if g.now != 0 && now.Sub(g.now) > stall {
		g.stalled, g.barriers.dating = true, 0
	}
	g.now = now
}

// A Moment is a point in a term. The zero Moment is long past.
type Moment struct{ barrier uint64 }

// Moment returns the present one.
func (g *Group) Moment() Moment {
	if !g.stalled {
		return Moment{}
	}
	return Moment{cmp.Or(g.barriers.dating, g.barriers.raised+1)}
}

// Reached reports whether Time has reached a moment. A pause looks like a step of the
// leader's clock, which Time ignores, so after either it asks a majority afresh.
// Reports that merely arrive afterwards may have been waiting in its links.
// A later pause does not undo this: on a starved machine every round looks like one.
func (g *Group) Reached(m Moment) bool { return m.barrier <= g.barriers.confirmed }

// askTime does that asking.
func (g *Group) askTime() {
	if !g.stalled || !g.Leading() {
		return
	}
	if g.barriers.dating == 0 {
		g.barriers.dating = g.Barrier()
	}
	g.stalled = g.barriers.confirmed < g.barriers.dating
}

// Time is the time for a leader to write in the log: one that a majority of the
// replicas' clocks have reached, give or take ClockSlack.
func (g *Group) Time(now protocol.Instant) protocol.Instant {
	times := append(make([]protocol.Instant, 0, 5), now)
	for _, p := range g.peers {
		// Our clock ages the report, but no faster than our ticks, in case it was stepped.
		ticked := time.Duration(g.ticks-p.tick) * TickEvery
		age := min(max(now.Sub(p.heard), ticked-TickEvery, 0), ticked+TickEvery)
		if p.reported == 0 {
			age = 0
		}
		times = append(times, p.reported.Add(age))
	}
	slices.Sort(times)
	// Reports are late by a trip, so our own clock is better if it agrees with them.
	median := times[(len(times)-1)/2]
	if now >= median && now.Sub(median) <= g.ClockSlack {
		return now
	}
	return median
}
