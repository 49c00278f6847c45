package replication

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/relay/protocol"
)

// A clock is a report of the time.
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
	if g.now != 0 && g.mayBeReplaced(now.Sub(g.now)) {
		g.wake()
	}
	g.now = now
}

// A Moment is a point in a term. The zero Moment is long past.
type Moment struct {
	barrier uint64           // The first to be raised after it.
	at      protocol.Instant // By our own clock. Zero after a stall.
}

// Moment returns the present one.
func (g *Group) Moment() Moment {
	if !g.stalled {
		return Moment{g.barriers.raised + 1, g.now}
	}
	return Moment{barrier: cmp.Or(g.barriers.dating, g.barriers.raised+1)}
}

// Reached reports whether Time has reached a moment. A pause looks like a step of the
// leader's clock, which Time ignores, so after either it asks a majority afresh.
// Reports that merely arrive afterwards may have been waiting in its links.
// A later pause does not undo this: on a starved machine every round looks like one.
//
// Slow reports hold Time back too, and look just like a clock of our own that is ahead. Fresh ones settle that as well.
func (g *Group) Reached(m Moment, logTime protocol.Instant) bool {
	return m.barrier <= g.barriers.confirmed || m.at != 0 && m.at <= logTime
}

// Hasten asks for the reports that a moment which has not been reached waits for. While some are on their way, it does so once in a tick.
func (g *Group) Hasten(m Moment) {
	if b := &g.barriers; g.Leading() && m.barrier > b.raised && (b.confirmed == b.raised || b.askedTick != g.ticks) {
		b.askedTick = g.ticks
		g.Barrier()
	}
}

// askTime does the asking after a stall.
func (g *Group) askTime() {
	if !g.stalled || !g.Leading() {
		return
	}
	if g.barriers.dating == 0 {
		g.barriers.dating = g.Barrier()
	}
	g.stalled = g.barriers.confirmed < g.barriers.dating
	g.compareClocks()
}

func (g *Group) hearClock(from *peer, m *Raft) {
	switch report := (clock{m.Clock, g.now, g.ticks}); {
	case m.Clock == 0:
	case m.kind() != pb.MsgHeartbeat:
		from.clock = report
	case m.Term >= g.Term():
		g.agreed = report
	}
}

// read is what a clock says by now, or zero if it has never reported.
// Our clock ages the report, but no faster than our ticks, in case it was stepped.
func (g *Group) read(c clock, now protocol.Instant) protocol.Instant {
	if c.reported == 0 {
		return 0
	}
	ticked := time.Duration(g.ticks-c.tick) * TickEvery
	return c.reported.Add(min(max(now.Sub(c.heard), ticked-TickEvery, 0), ticked+TickEvery))
}

// readings are the members' times, our own first. That of a peer which has stopped reporting is zero:
// it may have left a report from a bad clock, which has been mended since. Reports are judged
// against the latest from a majority, so that a leader that is cut off keeps those.
func (g *Group) readings(now protocol.Instant) []protocol.Instant {
	ticks := append(make([]int, 0, 5), g.ticks)
	for p := range g.members {
		ticks = append(ticks, p.tick)
	}
	slices.Sort(ticks)
	oldest := ticks[(len(ticks)-1)/2] - deafTicks

	times := append(make([]protocol.Instant, 0, 5), now)
	for p := range g.members {
		if p.tick >= oldest {
			times = append(times, g.read(p.clock, now))
		} else {
			times = append(times, 0)
		}
	}
	return times
}

// agreement is the earliest of a majority of times that are within ClockSlack of each other, or zero.
// One bad clock cannot put it ahead.
func (g *Group) agreement(times []protocol.Instant) (agreed protocol.Instant) {
	times, others := slices.Sorted(slices.Values(times)), len(times)/2
	for i := range len(times) - others {
		if times[i] != 0 && times[i+others].Sub(times[i]) <= g.ClockSlack {
			agreed = times[i]
		}
	}
	return agreed
}

// A comparison is what the clocks said at a leader's last.
type comparison struct {
	term   uint64
	agreed protocol.Instant // No later than the true time then.
	times  []protocol.Instant
}

// compareClocks notes the time if a majority of the clocks agree on it. A leader's heartbeats pass it on.
// Clocks that differ may still agree on how much time has gone by, which ticks cannot tell after a pause.
func (g *Group) compareClocks() {
	if g.stalled {
		return
	}
	times, last := g.readings(g.now), g.compared
	agreed := g.agreement(times)
	if agreed == 0 && last.term == g.Term() && last.agreed != 0 {
		since := make([]protocol.Instant, len(times))
		for i := range times {
			if times[i] != 0 && last.times[i] != 0 {
				since[i] = last.agreed + times[i] - last.times[i]
			}
		}
		if later := g.agreement(since); later > g.read(g.agreed, g.now) {
			agreed = later
		}
	}
	if agreed != 0 {
		g.agreed = clock{agreed, g.now, g.ticks}
	}
	g.compared = comparison{g.Term(), g.read(g.agreed, 0), times} // Aged by ticks alone, or our own clock could drag it along.
}

// Time is the time for a leader to write in the log: one that a majority of the
// replicas' clocks have reached, give or take ClockSlack. The time that was last
// agreed stands in for each silent replica, and so settles which of the others is wrong.
func (g *Group) Time(now protocol.Instant) protocol.Instant {
	times := g.readings(now)
	for i := range times {
		times[i] = cmp.Or(times[i], g.read(g.agreed, now))
	}
	slices.Sort(times)
	// Reports are late by a trip, so our own clock is better if it agrees with them.
	median := times[(len(times)-1)/2]
	if now >= median && now.Sub(median) <= g.ClockSlack {
		return now
	}
	return median
}
