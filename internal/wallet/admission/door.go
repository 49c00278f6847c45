package admission

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// This file decides whether an order that finds no credit may wait for one. After a stall or a burst the line drains, and
// to refuse would be needless. In a surge it does not, and every order that joined it would be late. So a line has room
// for a second of the usual demand, and must then shrink. Once it outgrows that room, the excess is refused at once.

const (
	// usualMemory is the time over which the usual demand is found, and the most of it that may wait for a stalled lane.
	usualMemory = 8 * time.Second
	askedMemory = 2 * time.Second
	// The room is grace of the usual demand, and leastRoom. While a line stands, that is lost in drainTime.
	grace     = time.Second
	leastRoom = 32
	drainTime = 10 * time.Second
	// A line that is too long must also have grown at so many reviews in a row. One burst is no surge.
	growths = 3
	// Callers that wait for their answers keep a surge's line from growing, and the rest of it waits with them. So a line
	// that stands is also too long once orders have come faster than usual at so many more reviews than not, or at once if the wallet itself is behind.
	presses = 4
	// It must also be over patientRoom if no payment has met a queue, so that the credits are growing, and over twice that if the demand is light.
	patientRoom = 512
	// lightRate is a light demand, in orders a second. Twice that may wait for a stalled lane, beyond its usual demand.
	lightRate = 64
	// shortWait is the wait that keeps the credits in use while orders are being refused.
	shortWait = 100 * time.Millisecond
	// refusalMemory is how long a wallet goes on as overloaded after its last refusal. A lane, which sees fewer, does for longer.
	refusalMemory, laneMemory = 500 * time.Millisecond, 2 * time.Second

	// An account that has more than shortLine waiting is held up by its own orders, as a payroll is, and adds no more to the others' wait.
	shortLine = 8
)

// A backlog is what waits for one lane's credits.
type backlog struct {
	waiting  int           // Without suspects, and without what an account has beyond shortLine.
	asked    float64       // How many orders have come in the last askedMemory, taken or not.
	taken    int           // Of those, since the last review.
	usual    float64       // In a second.
	excused  float64       // How many of them a stall explains.
	refusing time.Duration // For how much longer it counts as doing so.
}

func (b *backlog) unexplained() int { return max(b.waiting-int(b.excused), 0) }

// A door is the state of all the lanes' backlogs together.
type door struct {
	refusing time.Duration // For how much longer it counts as doing so.
	waiting  int
	room     float64
	grown    int // At how many reviews in a row the line has.
	pressed  int
	overfull bool // A lane that refuses orders has a long line.

	asked  float64       // How many orders have come in the last askedMemory, taken or not.
	excess float64       // By how many times the rate of endings that was more, at the last review.
	before float64       // The usual demand when none was last being refused or kept waiting.
	age    time.Duration // For how long orders have come, up to usualMemory.
	sums
}

// sums are those of the lanes, at the last review.
type sums struct {
	demand, rate float64 // The usual one, and that of endings.
	unhindered   float64 // The usual demand of the lanes that have no line.
	taken        int     // Since the review before.
	line         int     // What waits, and no stall explains.
	passed       int     // What has been set aside.
	apart        int     // What waits for a stalled lane, or since one was.
}

func shortFor(rate float64) int { return int(rate*shortWait.Seconds()) + 1 }

// count adds a payment to its lane's backlog as it joins a line. One that has paused, and comes back with many others, is no new demand.
func (g *Gate[P]) count(p *Place[P]) {
	if p.Account.waiting >= shortLine {
		return
	}
	l := p.lane
	p.counted, l.waiting, g.waiting = true, l.waiting+1, g.waiting+1
	if p.joined == 0 {
		l.taken++
	} else if !p.returned && g.refusing == 0 {
		p.returned, l.excused = true, min(l.excused+1, l.mostExcused())
	}
}

func (g *Gate[P]) uncount(p *Place[P]) {
	if p.counted {
		p.counted, p.lane.waiting, g.waiting = false, p.lane.waiting-1, g.waiting-1
	}
}

func (b *backlog) mostExcused() float64 { return (b.usual + 2*lightRate) * usualMemory.Seconds() }

// surge reports whether the demand has grown. If orders must be refused although it has not, the network has become slower.
func (d *door) surge() bool { return d.asked/askedMemory.Seconds() > 1.5*d.before }

func (l *lane[P]) long() bool { return l.unexplained() > shortFor(l.rate)+shortLine }

// Admit reports whether an account may order another payment, which may be a suspect. So many others to its ledger are held up.
func (g *Gate[P]) Admit(sender, destination string, suspect bool, heldUp int) bool {
	a, l := g.account(sender), g.lanes[destination]
	if !g.fits(a) {
		return false
	}
	if g.asked++; l == nil {
		return true
	}
	l.asked++
	jammed := g.Jammed()
	if !jammed && (g.modest(l) > l.waiting+heldUp || l.refusing == 0 && (g.refusing == 0 || !l.slow && !l.stalled && !l.long())) {
		return true
	}
	own, ahead := a.moving+a.waiting, min(l.unexplained(), max(l.waiting-l.passed, 0))+heldUp
	if suspect {
		ahead += g.suspects.len
	}
	short := shortFor(l.rate / (1 + g.excess)) // The faster that orders come, the sooner a free credit finds one.
	if l.slow || jammed {                      // Many lanes' short lines would make a long one.
		short = min(short, shortFor(g.rate)+1-max(g.waiting-max(g.apart, g.passed), 0)+ahead)
	}
	// The last places are for those that have least under way.
	if own < g.free(g.reviewed, l)+short-ahead {
		return true
	}
	if !suspect && own <= shortLine { // Neither a siege nor one account's flood is an overload.
		if l.refusing = laneMemory; !l.stalled { // Nor is a lane that has stopped.
			g.refusing = refusalMemory
		}
	}
	return false
}

// Excess yields the oldest of a line that was taken before the overload was found, until the rest would soon have their turns.
// Its owner closes those that can still be refused. To pay them all would make every later order late too.
func (g *Gate[P]) Excess() iter.Seq[P] {
	return func(yield func(P) bool) {
		if !g.overfull {
			return
		}
		g.overfull = false
		for _, l := range g.all {
			if l.refusing == 0 {
				continue
			}
			for _, q := range slices.Concat(l.late, l.turns) {
				for p := q.first; p != nil && l.long(); {
					next := p.after
					if !yield(p.payment) {
						return
					}
					p = next
				}
			}
		}
	}
}

// reviewBacklog takes the time since the last review, and the part of that in which the wallet was at work.
func (g *Gate[P]) reviewBacklog(l *lane[P], gap, elapsed time.Duration) {
	l.asked /= 1 + float64(gap)/float64(askedMemory)
	l.usual += (float64(l.taken) - float64(l.usual*elapsed.Seconds())) / g.age.Seconds()
	if l.taken, l.refusing = 0, fade(l.refusing, gap); g.refusing > 0 && l.long() {
		l.refusing, g.overfull = laneMemory, true
	} else if g.refusing == 0 && !l.stalled {
		l.refusing = 0
	}
	switch quiet := g.reviewed.Sub(l.ended) - l.distance; {
	case g.famished():
		l.excused = 0
	case l.used > 0 && quiet > Target && g.refusing == 0 && l.refusing == 0:
		rate := l.usual
		if l.stalled {
			rate += 2 * lightRate
		}
		l.excused = min(max(l.excused+float64(rate*elapsed.Seconds()), float64(l.usual*quiet.Seconds())), l.mostExcused())
	default:
		l.excused = max(l.excused-float64(l.usual*float64(elapsed)/float64(drainTime)), 0)
	}
	// The callers that a stall has kept waiting may send their orders only afterwards.
	l.excused = min(l.excused, float64(l.waiting)+float64(l.usual*grace.Seconds()))
}

// add leaves out a line that can neither drain nor grow, and one for which credits are on their way.
func (s *sums) add(b *backlog, rate float64, stalled, headroom bool) {
	if s.demand, s.rate = s.demand+b.usual, s.rate+rate; !headroom && (!stalled || b.refusing == 0) {
		s.line += b.unexplained()
	}
	if b.waiting == 0 {
		s.unhindered += b.usual
	}
	if s.apart += b.waiting; !stalled {
		s.apart -= b.unexplained()
	}
}

// reviewDoor finds out whether the line has outgrown its room.
func (g *Gate[P]) reviewDoor(gap, elapsed time.Duration, now sums) {
	if g.grown++; now.line < max(g.line, 1) {
		g.grown = 0
	}
	stands := now.line > 2*shortFor(now.rate)+leastRoom
	if stands && float64(now.taken) > 1.5*g.before*gap.Seconds()+leastRoom && !g.unqueued() {
		g.pressed = min(g.pressed+1, presses)
	} else {
		g.pressed -= cmp.Compare(g.pressed, 0)
	}
	if g.asked /= 1 + float64(gap)/float64(askedMemory); g.refusing == 0 && (!stands || g.age < askedMemory) {
		g.before = now.demand
	}
	g.excess = max(g.asked/askedMemory.Seconds()/max(now.rate, 1)-1, 0)
	burst := g.line < leastRoom/2 && now.line > patientRoom && g.refusing == 0
	g.sums, g.refusing = now, fade(g.refusing, gap)
	demand := func(d time.Duration) float64 { return float64(g.demand * d.Seconds()) }
	switch full := demand(grace) + leastRoom; {
	case g.famished(): // The usual demand cannot be carried.
		g.room = max(min(g.room, full)-demand(gap), 0)
	case gap > elapsed: // The wallet was paused or idle, and the orders of that time may yet come.
		g.room, g.pressed = max(g.room, full+demand(gap)), -2*presses
	case burst:
		g.room = max(g.room, full+float64(g.line))
	case g.line < leastRoom/2 || g.age < grace:
		g.room = max(g.room-demand(elapsed), full)
	default:
		g.room = max(g.room-demand(grace)*elapsed.Seconds()/drainTime.Seconds(), leastRoom)
	}
	light := g.asked/askedMemory.Seconds() < 2*lightRate && g.demand < lightRate*3/4      // To refuse so few would relieve nobody.
	patient := g.line <= patientRoom && g.unqueued() && (g.Lag() == 0 || !g.surge())      // A full machine shows a queue sooner than payments do.
	room := min(g.room, max(g.room-float64(g.unhindered*grace.Seconds()), 0)+patientRoom) // One lane cannot drain at the rate of all.
	if (g.pressed == presses || stands && g.lasting > OverWait && !light) && g.surge() || float64(g.line) >= room && (!light || g.line > 2*patientRoom) && (g.famished() || g.grown >= growths && !patient) {
		g.refusing = refusalMemory
	}
}

// fade shortens the memory of a refusal. One long round does not end it, since a wallet that has those is far from rested.
func fade(memory, gap time.Duration) time.Duration { return max(memory-min(gap, 2*ReviewEvery), 0) }
