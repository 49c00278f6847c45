package admission

import (
	"time"

	"example.com/relay/protocol"
)

// This file says how long payments may take, beyond what their distance needs.

const (
	// calmTarget applies as a rule. An order that is held back is late anyway, and what counts is to carry the most.
	calmTarget = 800 * time.Millisecond
	// While a surge is being refused, payments may take surgeQueue more than they usually do, and at least Target.
	// The spare credits and a short line add to that, and the slowest payments still have room in their second.
	Target     = 450 * time.Millisecond
	surgeQueue = 100 * time.Millisecond
	// slowTarget is for a usual demand that is refused. The network may have become slower, and then needs longer queues to carry as much.
	slowTarget = 650 * time.Millisecond
	quickRoute = 300 * time.Millisecond
	// A machine that is also far short of CPU can pay nothing promptly, and carries most in large batches.
	// There the target is longer by up to mostStretch.
	mostStretch = 1200 * time.Millisecond
)

// times are what a wallet's payments take, beyond what their distance needs.
type times struct {
	took      time.Duration // A moving average,
	timed     int           // of so many.
	usualTook time.Duration // The same with no queue. It falls quickly, and rises slowly, and never in overload.
	stretch   time.Duration
}

func (g *Gate[P]) target() time.Duration {
	switch {
	case g.refusing == 0 || g.stretch > 0:
		return calmTarget + g.stretch
	case g.surge():
		return max(min(max(g.usualTook+surgeQueue, Target), calmTarget)-g.ownQueue(), Target/2)
	}
	return slowTarget
}

// ownQueue is how long the wallet's inputs wait for each other. It comes off the target, since incoming payments wait there too.
func (g *Gate[P]) ownQueue() time.Duration {
	if g.Lag() > 0 {
		return 0 // They wait for a CPU.
	}
	return time.Duration(g.lasting)
}

// unqueued reports whether payments are as quick as ever.
func (t *times) unqueued() bool { return t.took < min(t.usualTook+surgeQueue, Target) }

// hasHeadroom reports whether a lane's orders wait only because its credits have yet to grow: its payments are as quick as ever, on a machine that is not full.
// On a quick route credits grow fast enough unaided, and to help them would only let more of a surge in.
func (g *Gate[P]) hasHeadroom(l *lane[P]) bool {
	usual := min(l.usualTook+surgeQueue, slowTarget)
	return g.refusing == 0 && g.Lag() == 0 && l.usualTook > quickRoute && l.took < usual && g.reviewed.Sub(l.ended) < usual+l.distance
}

// time learns from a payment that has arrived.
func (g *Gate[P]) time(now protocol.Instant, p *Place[P]) {
	l, took := p.lane, max(now.Sub(p.entered)-p.distance, 0)
	queued := max(took-l.slope.slowness, 0)
	l.slow, g.timed = queued > g.target(), min(g.timed+1, 8+g.Size()/8)
	if l.took == 0 {
		l.took, l.usualTook = queued, queued
	}
	l.took += (queued - l.took) / 8
	if g.took += (queued - g.took) / time.Duration(g.timed); g.Lag() > 0 || now < g.warm {
		l.slope = slope{} // The machine is full, or all wallets have backlogs, and more payments would make it slower.
	} else {
		l.slope.add(p.ahead, took)
	}
}

func (g *Gate[P]) reviewTimes(now protocol.Instant, elapsed time.Duration) {
	if g.Lag() >= starvedLag && (g.stretch > 0 || g.starved()) && !g.surge() && now >= g.warm {
		g.stretch = min(g.stretch+2*elapsed, mostStretch)
	} else {
		g.stretch = max(g.stretch-4*elapsed, 0)
	}
	change := float64(min(g.took, calmTarget)-g.usualTook) * float64(elapsed)
	switch {
	case now.Sub(g.ended).Abs() > elapsed:
	case change < 0:
		g.usualTook += time.Duration(change / float64(rateMemory))
	case g.refusing == 0:
		g.usualTook += time.Duration(change / float64(usualMemory))
	}
}

// A slope tells a slow route from a queue. Only in a queue do payments take longer when more are under way,
// so to hold them back from a slow route would gain nothing. Its time counts as distance.
type slope struct {
	slowness  time.Duration
	sum, mark sample
	count     int
	flat      bool
}

type sample struct{ ahead, took float64 }

// add takes the time of a payment that had so many ahead of it.
func (s *slope) add(ahead int, took time.Duration) {
	const more, longer = 1.5, 1.15
	s.sum, s.count = sample{s.sum.ahead + float64(ahead+1), s.sum.took + float64(took)}, s.count+1
	if s.count < 8+ahead/8 {
		return
	}
	mean := sample{s.sum.ahead / float64(s.count), s.sum.took / float64(s.count)}
	s.sum, s.count = sample{}, 0
	differ := func(a, b, times float64) bool { return a > b*times || b > a*times }
	switch {
	case mean.took < float64(calmTarget), differ(mean.took, s.mark.took, longer):
		s.mark, s.slowness, s.flat = mean, 0, false
	case differ(mean.ahead, s.mark.ahead, more):
		if s.flat {
			s.slowness = min(time.Duration(mean.took), 2*MaxTransit)
		}
		s.flat = true // Once is not enough, since a queue takes as long just after its peak as just before.
	}
}
