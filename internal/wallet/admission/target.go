package admission

import (
	"time"

	"example.com/relay/protocol"
)

// This file says how long payments may take, beyond what their distance needs.

const (
	// The target is the usual time and a queue. The usual time counts as at least what the longest beat makes it, since a surge brings that beat.
	leastUsual = 400 * time.Millisecond
	// As a rule the target is the most, since an order that is held back is late anyway. But lateness makes work, so a full machine has only calmQueue.
	calmQueue = 350 * time.Millisecond
	// shortQueue keeps the slowest payments within their second while orders are refused.
	shortQueue = 150 * time.Millisecond
	// slowQueue is for a usual demand that is refused. The network may have become slower, and then needs longer queues to carry as much.
	slowQueue  = 200 * time.Millisecond
	mostTarget = 800 * time.Millisecond
	// If a way narrows, what is under way takes that many times longer, and its work is wasted if it then runs out of time.
	// So a payment's target is at most one in queueShare of the time that it was given.
	queueShare = 8
	// That ends once a lane carries under keepingUp of its usual demand, and its line has filled lenientLine of its room.
	keepingUp, lenientLine = 0.85, 0.6
	// On a full machine an order spends longer by fullWait before it has a credit, and after it has given that back.
	fullWait = 50 * time.Millisecond

	// Target is about what a payment takes on a busy network that has room. A time within noQueue of the usual shows no queue.
	Target  = 450 * time.Millisecond
	noQueue = 100 * time.Millisecond
	// Credits are helped to grow on routes that take between these.
	quickRoute, slowRoute = 300 * time.Millisecond, 650 * time.Millisecond
)

// times are what a wallet's payments take, beyond what their distance needs.
type times struct {
	took      time.Duration // A moving average,
	timed     int           // of so many.
	usualTook time.Duration // The same with no queue. It falls quickly, and rises slowly, and never in overload.
}

// targetFor is shorter for a payment with a near deadline. It stays above what its lane takes with no queue, which must be known, or the credits would dwindle.
func (g *Gate[P]) targetFor(p *Place[P]) time.Duration {
	if p.Given <= 0 || p.lane.took == 0 || p.lane.lenient > 0 {
		return g.target()
	}
	unqueued := max(p.lane.usualTook, leastUsual) + noQueue
	return min(g.target(), max(p.Given/queueShare, unqueued))
}

// reviewLeniency keeps near deadlines from making a line that is refused. A way that has become slower looks like a queue at first, and needs all its credits.
func (l *lane[P]) reviewLeniency(elapsed time.Duration) {
	if l.lenient = max(l.lenient-elapsed, 0); l.long() && l.rate < keepingUp*l.usual && l.waiting > int(lenientLine*l.usual*grace.Seconds()) {
		l.lenient = usualMemory
	}
}

// target is short in a surge on a full machine even before we refuse, or the busiest wallets alone would make room for all the others.
func (g *Gate[P]) target() time.Duration {
	usual := max(g.usualTook, leastUsual)
	switch {
	case g.surge() && g.Lag() > 0:
		return min(usual+shortQueue-fullWait, mostTarget)
	case g.refusing == 0 && g.Lag() == 0:
		return mostTarget
	case g.refusing == 0:
		return min(usual+calmQueue, mostTarget)
	case g.surge(): // The wait of our own inputs comes off it, since incoming payments wait there too.
		return max(min(usual+shortQueue, mostTarget)-2*time.Duration(g.lasting), min(g.usualTook+noQueue, usual))
	}
	return min(usual+slowQueue, mostTarget)
}

// unqueued reports whether payments are as quick as ever.
func (t *times) unqueued() bool { return t.took < min(t.usualTook+noQueue, Target) }

// hasHeadroom reports whether a lane's orders wait only because its credits have yet to grow: its payments are as quick as ever, on a machine that is not full.
// On a quick route credits grow fast enough unaided, and to help them would only let more of a surge in.
func (g *Gate[P]) hasHeadroom(l *lane[P]) bool {
	usual := min(l.usualTook+noQueue, slowRoute)
	return g.refusing == 0 && g.Lag() == 0 && l.usualTook > quickRoute && l.took < usual && g.reviewed.Sub(l.ended) < usual+l.distance
}

// recovering reports whether a lane that holds orders back is as quick as ever, and carries little more than it lately did. Its trouble has passed.
// Credits grow by the ratio of the target to what payments take, and the beat is most of both, so unaided it would refuse orders for seconds more.
func (g *Gate[P]) recovering(l *lane[P]) bool {
	return (l.refusing > 0 || l.long()) && l.rate < 1.25*l.usual && l.took < min(l.usualTook+noQueue, g.target())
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
		l.slope.add(now, p.ahead, took)
	}
}

func (g *Gate[P]) reviewTimes(now protocol.Instant, elapsed time.Duration) {
	change := float64(min(g.took, mostTarget)-g.usualTook) * float64(elapsed)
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
	quick     protocol.Instant // When a payment last was.
}

type sample struct{ ahead, took float64 }

// add takes the time of a payment that had so many ahead of it.
func (s *slope) add(now protocol.Instant, ahead int, took time.Duration) {
	const more, longer = 1.5, 1.15
	if took < mostTarget {
		s.quick = now
	}
	s.sum, s.count = sample{s.sum.ahead + float64(ahead+1), s.sum.took + float64(took)}, s.count+1
	if s.count < 8+ahead/8 {
		return
	}
	mean := sample{s.sum.ahead / float64(s.count), s.sum.took / float64(s.count)}
	s.sum, s.count = sample{}, 0
	differ := func(a, b, times float64) bool { return a > b*times || b > a*times }
	switch {
	case mean.took < float64(mostTarget), differ(mean.took, s.mark.took, longer):
		s.mark, s.slowness, s.flat = mean, 0, false
	case differ(mean.ahead, s.mark.ahead, more):
		if s.flat && now.Sub(s.quick).Abs() > 2*took { // A queue that has just formed may end in one convoy, which looks flat too.
			s.slowness = min(time.Duration(mean.took), 2*MaxTransit)
		}
		s.flat = true // Once is not enough, since a queue takes as long just after its peak as just before.
	}
}
