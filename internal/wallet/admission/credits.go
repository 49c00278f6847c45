package admission

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// This file is the one loop that keeps the network out of overload. A payment holds a credit on its way to its receiver. By Little's law,
// payments take the target time on average if as many are under way as end in that time. So that is how many credits they earn: quicker ones
// earn more than they use, and slower ones fewer. Their time includes every wait at every node, so nobody need be believed about their own.

const (
	// rateMemory is the time over which endings are counted.
	rateMemory = 800 * time.Millisecond
	// Spare is how many credits a wallet has beyond those that were earned. They let a lane begin, and grow.
	// Those of all wallets add up, so there are few while the network is full.
	Spare, fewSpare = 64, 8
	// A wallet that is ordered under smallDemand a second, and no more than usual, keeps a second's worth of them. Its lanes are too sparse
	// to show whether they are slow or queued, and one slow machine would have it refuse half of its orders. See journal/the-start.md.
	smallDemand = 4 * Spare

	// A lane is stalled once nothing has ended for stallTime, beyond what payments take.
	stallTime = time.Second
	// longestHold is when a payment loses its credit in any case, since it may never arrive.
	longestHold = 20 * time.Second

	// A lane that refuses orders spreads its credits over the time that a payment takes, at paceGain percent of that pace. Payments that end
	// together would otherwise begin together, and travel as a convoy that leaves every node idle while it is at the others.
	paceGain = 125

	// whole is the weight of a credit. A payment over a distance needs only a part of one, and one with a near deadline more than one.
	whole = 1 << 10
)

// A lane has the payments to one ledger. Each earns its own credits, so trouble on the way to one ledger leaves the others theirs.
type lane[P any] struct {
	rate         float64               // How many have lately ended in a second.
	arrivals     float64               // The same, if the late ones count in full, and those that failed do not.
	earned, used int                   // Both are weights.
	holders      flow.Ring[entrant[P]] // Oldest first. Some have since given their credits back.
	distance     time.Duration         // A moving average of what distance and commits need.
	slope        slope
	quota        int // How many more may begin before the next review, if it is refusing orders.

	took, usualTook time.Duration // Moving averages of its payments' times: of the latest, and of those while it had no line.
	lenient         time.Duration // For how much longer near deadlines do not shorten its target.

	entered, ended protocol.Instant // When a payment last took a credit, and when one last ended or the lane was last empty.
	lined          protocol.Instant // When its line last began.
	held, restored protocol.Instant // When the last to meet a stall began, or zero, and when credits last came back after one.
	stalled        bool
	slow           bool // The last to arrive took longer than the target.

	backlog
	lines[P]
}

// weight is the part of a credit with which a payment over some distance has its target for its queues.
func (g *Gate[P]) weight(p *Place[P], distance time.Duration) int {
	return int(whole * g.target() / (g.targetFor(p) + distance + p.lane.slope.slowness))
}

// free is how many more payments a lane has credits for. Beyond its own, it may borrow what the wallet has left, up to the spare.
// While its payments are prompt it may have one more than it has earned, so that slow lanes cannot shut it out.
// So may one whose orders have waited for long, since only a payment can show that it is prompt again.
func (g *Gate[P]) free(now protocol.Instant, l *lane[P]) int {
	if g.blocked(now) {
		return 0
	}
	own, spare := l.earned-l.used, g.spare()*whole
	if l.stalled {
		// What is stuck keeps its credits, or more would be sent after it. But a scout may find that the way is clear.
		if now.Sub(l.entered) >= min(now.Sub(l.ended)/2, MaxTransit) {
			return 1
		}
		return max(spare-g.stalled, 0) / whole
	}
	if n := g.modest(l); n > 0 {
		return n
	}
	borrowed := min(own, g.earned-g.used+g.stalled) + spare
	if !l.slow || l.waiting > 0 && now.Sub(max(l.entered, l.lined)) > stallTime {
		own += whole
	}
	if l.refusing > 0 && l.distance < Target { // A long way has its convoys further apart than we remember.
		return min(max(own, borrowed, 0)/whole, max(l.quota, 0))
	}
	return max(own, borrowed, 0) / whole
}

// modest is how many more payments a lane may have, without earning them, if it is asked for under half of an equal share of what the wallet pays.
// It is not the cause of an overload, and holding it back would be no cure. All such lanes together add at most a second's payments.
func (g *Gate[P]) modest(l *lane[P]) int {
	if l.stalled || g.refusing == 0 || l.asked/askedMemory.Seconds() > g.rate/float64(2*len(g.all)) {
		return 0
	}
	return int(l.asked) - l.used/whole
}

func (g *Gate[P]) spare() int {
	late, back := g.took > g.target() && g.reviewed.Sub(g.ended) < stallTime+g.took, g.reviewed < g.warm
	least := fewSpare
	if !back && !g.surge() && g.scarce < famineTime && g.before < smallDemand {
		least = max(least, int(g.before*grace.Seconds()))
	}
	switch {
	case back && g.Lag() >= starvedLag: // After a power cut, every wallet has a backlog.
		return min(g.spares, fewSpare/2)
	case g.refusing > 0 && !g.surge():
		return min(g.spares, max(least, 2*fewSpare))
	case g.refusing > 0, late && (back || g.surge() || g.Lag() > 0): // Lateness alone may be that of a slow route.
		return min(g.spares, least)
	}
	return g.spares
}

// take gives a payment a credit. In a wallet's first moments of work, until a payment has ended, the demand earns them.
func (g *Gate[P]) take(now protocol.Instant, p *Place[P]) {
	l := p.lane
	if g.used == 0 && g.earned < whole && now >= g.warm && g.Lag() < starvedLag {
		g.fresh = now.Add(Target)
	}
	if now < g.fresh {
		g.earn(l, l.rate+1/rateMemory.Seconds())
	}
	if g.used == 0 {
		g.ended = now
	}
	if l.used == 0 {
		l.ended, l.stalled = now, false
	}
	g.weigh(p, g.weight(p, l.distance))
	p.entered, p.ahead, l.entered = now, l.holders.Len(), now
	l.quota--
	l.holders.Push(entrant[P]{p, now})
}

func (g *Gate[P]) weigh(p *Place[P], weight int) {
	change := weight - p.weight
	p.weight, p.lane.used, g.used = weight, p.lane.used+change, g.used+change
	if p.lane.stalled {
		g.stalled += change
	}
}

func (g *Gate[P]) earn(l *lane[P], rate float64) {
	earned := 0
	if !l.stalled {
		earned = int(rate * g.target().Seconds() * whole)
	}
	l.rate, l.earned, g.earned = rate, earned, g.earned+earned-l.earned
}

func (g *Gate[P]) setStalled(l *lane[P], stalled bool) {
	switch {
	case stalled && !l.stalled:
		g.stalled += l.used
	case l.stalled && !stalled:
		g.stalled -= l.used
	}
	l.stalled = stalled
}

// end counts a payment that has come to its end with its credit. One that is very late counts for
// less, or those that end together would earn as many credits as they had held, however long they took.
func (g *Gate[P]) end(now protocol.Instant, p *Place[P]) {
	l := p.lane
	l.ended, g.ended, g.fresh = now, now, 0
	g.setStalled(l, false)
	g.earn(l, l.rate+1/max(rateMemory, now.Sub(p.entered)-p.distance-l.slope.slowness-g.Lag()).Seconds())
}

// restore gives a lane the credits for its usual demand, at the first prompt payment after some that took far longer than credits let a queue grow.
// If those met a stall, they have just arrived together. If they came one by one, the way has become narrow, and they restore little.
func (g *Gate[P]) restore(now protocol.Instant, p *Place[P]) {
	p.lane.arrivals += 1 / rateMemory.Seconds()
	switch l, took := p.lane, now.Sub(p.entered)-p.distance-p.lane.slope.slowness; {
	case took > mostTarget+Target:
		l.held = max(l.held, p.entered)
	case l.held != 0 && p.entered > l.held && took < mostTarget:
		if l.held = 0; now.Sub(l.restored).Abs() > usualMemory {
			l.restored = now
			g.earn(l, max(l.rate, min(l.usual, 2*l.arrivals)))
		}
	}
}

// recall takes back the credits of a lane's payments that began before some time.
func (g *Gate[P]) recall(l *lane[P], before protocol.Instant) {
	for ; l.holders.Len() > 0; l.holders.Pop() {
		if e := l.holders.At(0); e.weight > 0 && e.entered == e.at {
			if e.at >= before {
				return
			}
			g.Park(e.Place)
		}
	}
}

// reviewCredits lets a lane's endings fade, and finds out whether it has stalled.
func (g *Gate[P]) reviewCredits(now protocol.Instant, l *lane[P], elapsed time.Duration) {
	g.recall(l, now.Add(-longestHold))
	g.setStalled(l, l.used > 0 && now.Sub(l.ended) > stallTime+g.took+l.distance+l.slope.slowness)
	if l.waiting == 0 && g.refusing == 0 {
		l.usualTook += time.Duration(float64(l.took-l.usualTook) * float64(elapsed) / float64(usualMemory))
	}
	l.usualTook = min(l.usualTook, l.took+noQueue)
	l.reviewLeniency(elapsed)
	l.quota = min(max(l.quota, 0), fewSpare) + int(elapsed*time.Duration(l.earned/whole+g.spare())*paceGain/100/min(max(l.took, time.Millisecond), g.target())) + 1
	l.arrivals /= 1 + float64(elapsed)/float64(rateMemory)
	g.earn(l, l.rate/(1+float64(elapsed)/float64(rateMemory)))
}
