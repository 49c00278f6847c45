package flow

import (
	"cmp"
	"time"

	"example.com/relay/protocol"
)

// A Throttle is the model of overload. It stands where work enters the network, and answers two questions.
//
// How much may be under way? As much as ends within Target. The time that work takes is the sum of its waits at every
// node and link, so nobody need be believed about their own. But a far or slow route is late too, and to hold work back
// would then gain nothing. So lateness narrows the window only while the network is known to be full.
//
// May more wait for its turn? Yes, unless the backlog comes from demand that is beyond what has lately been carried.
// A failover leaves a backlog too, but the demand is as it was, and so that one drains.
type Throttle struct {
	size         float64
	moving, peak int // The peak is since the last review.
	waiting      int // Taken and not served, whatever it waits for.
	reviewed     protocol.Instant
	surging      bool // A backlog is building, and not because a route is slow.
	full         bool
	resized      bool // By its owner.

	took      time.Duration    // A moving average.
	usualTook time.Duration    // A much slower one, which a surge can only lower.
	ended     protocol.Instant // When any work last did.
	hindered  protocol.Instant // When any last had to wait for a party that was away.
	lateFrom  protocol.Instant // When the first of a spell of late work ended, or zero,
	lateTo    protocol.Instant // and the last.
	slope     slope
	demand    demand
}

const (
	// Target is about how long work may take in a surge, beyond what its distance needs. The slowest payments then have room in their second.
	Target = 500 * time.Millisecond
	// More exactly it is what work usually takes, and surgeQueue. With less of a queue, batches are too small for a full machine.
	surgeQueue              = Target / 2
	leastTarget, mostTarget = Target * 4 / 5, Target * 7 / 5
	// Without a surge nothing is refused, so work that is held back is late anyway, and what counts is to do the most.
	calmTarget = Target * 8 / 5
	// ReviewEvery is how often Review has any effect.
	ReviewEvery = 100 * time.Millisecond

	// A window may be twice its use, and this much more: in a full network, and in any other.
	Headroom     = 64
	calmHeadroom = 256
	// What a window gains each time that it turns over, however late its work. Longer routes are then not starved, and a slow machine
	// is not left with batches so small that it does even less. Those of all wallets add up, so the narrowest gain less,
	// as do all in a surge on a network that is usually prompt.
	gain, leastWindow = 16, 4
)

// A Pass is a place in a window.
type Pass struct {
	At    protocol.Instant
	ahead int
}

// NewThrottle returns one for a network that is calm.
func NewThrottle() Throttle { return Throttle{size: 2 * calmHeadroom} }

// Size is how much work may be under way.
func (t *Throttle) Size() int { return int(t.size) }

// Moving is how much is.
func (t *Throttle) Moving() int { return t.moving }

// Resize sets the window, for an owner that knows better than the work can yet show.
func (t *Throttle) Resize(size int) { t.size, t.resized = float64(size), true }

// Overloaded reports whether more is offered than can be done. No more than Backlog should then be left to wait.
func (t *Throttle) Overloaded() bool { return t.demand.overloaded }

// Lag is how much later than usual a peer may be, only because we have given it so much to do.
func (t *Throttle) Lag() time.Duration {
	if t.surging || t.full && (t.moving >= max(t.Size(), Headroom) || t.took > Target && t.moving >= gain) {
		return 2 * Target
	}
	return 0
}

// Backlog is enough waiting work to keep the window full.
func (t *Throttle) Backlog() int { return int(t.size)/8 + 4 }

// Offered counts new work, whether or not it is taken.
func (t *Throttle) Offered(taken bool) {
	if t.demand.offered++; taken {
		t.waiting++
	} else {
		t.demand.refusing = true
	}
}

// Served counts work that was taken, and is now well on its way, or has ended.
func (t *Throttle) Served() { t.demand.served, t.waiting = t.demand.served+1, t.waiting-1 }

// Hindered says that some work waits for a party that is away. That explains a short backlog, now and when it all comes back at once.
func (t *Throttle) Hindered(now protocol.Instant) { t.hindered = now }

// Enter takes a place in the window, whether or not there is room.
func (t *Throttle) Enter(now protocol.Instant) Pass {
	t.moving++
	t.peak = max(t.peak, t.moving)
	return Pass{now, t.moving}
}

// Exit frees a place.
func (t *Throttle) Exit() { t.moving-- }

// Ended learns from work that has come to its end, and has taken so much longer than its distance needs.
func (t *Throttle) Ended(now protocol.Instant, p Pass, took time.Duration) {
	took = max(took, 0)
	t.took += (took - t.took) / time.Duration(1+t.Backlog())
	t.ended = now
	t.demand.ended++
	t.slope.add(p.ahead, took)
	t.Lasted(now, p, took)
	switch {
	case t.size < gain:
		t.size += leastWindow / max(t.size, leastWindow)
	case t.target() < mostTarget:
		t.size += gain / 2 / t.size
	default:
		t.size += gain / t.size
	}
}

// Lasted adjusts the window by work that has taken so long, and may not have ended. A whole window of late work
// narrows it in proportion, and a window of prompt work at most doubles it.
func (t *Throttle) Lasted(now protocol.Instant, p Pass, took time.Duration) {
	target := t.target()
	if took <= target {
		if t.size += 1 - float64(took)/float64(target); p.At > t.lateTo {
			t.lateFrom = 0
		}
		return
	}
	if t.lateTo = now; t.lateFrom == 0 || t.lateFrom > now {
		t.lateFrom = now
	}
	if t.full && (p.At >= t.lateFrom || t.Overloaded()) { // All that a stall holds up began before any of it ended.
		part := float64(target) / float64(took)
		enough := min(t.size, float64(float64(p.ahead)*part)) // It would have been prompt behind so much.
		t.size = max(t.size+part-1, enough, leastWindow)
	}
}

func (t *Throttle) target() time.Duration {
	if t.surging {
		return min(max(t.usualTook+surgeQueue, leastTarget), mostTarget)
	}
	return calmTarget
}

// Flowing reports whether any work has just ended. If so, whatever else is late is not held up by a stall of the whole network.
func (t *Throttle) Flowing(now protocol.Instant) bool { return now.Sub(t.ended).Abs() < Target }

// NextReview is when the window may next widen by itself.
func (t *Throttle) NextReview() protocol.Instant { return t.reviewed.Add(ReviewEvery) }

// Due reports whether it is time for a review.
func (t *Throttle) Due(now protocol.Instant) bool { return now.Sub(t.reviewed).Abs() >= ReviewEvery }

// Review takes whether some node is known to be behind with its inputs.
func (t *Throttle) Review(now protocol.Instant, behind bool) {
	elapsed := min(now.Sub(t.reviewed).Abs(), Target) // Any longer, and the node was idle or paused.
	flowing := t.Flowing(now)
	limit, least := t.size/2+gain, t.firstWindow(elapsed)
	t.demand.miss(min(now.Sub(t.reviewed).Abs(), usualMemory), elapsed, flowing)
	saturated := t.ended > t.reviewed && t.peak+t.Backlog() >= t.Size() && t.took >= t.target()*2/3
	if t.resized && t.demand.age < usualMemory { // It has come back to all that waited for it, and to a network that is busy with that.
		t.demand.asked, saturated = t.demand.rate, false
	}
	explained := t.waiting <= ShortQueue && now.Sub(t.hindered).Abs() < standFor
	t.demand.stand(elapsed, limit, float64(t.waiting) > limit/2 && !explained, saturated)
	t.demand.review(elapsed, t.waiting, limit, flowing && t.took < Target/2 && float64(t.waiting) < t.size)
	t.demand.learn(elapsed, t.waiting, flowing)
	t.surging = t.demand.excess > limit/4 && !t.slope.flat()
	if flowing && (!t.surging || t.took < t.usualTook) {
		t.usualTook += time.Duration(float64(min(t.took, calmTarget)-t.usualTook) * (float64(elapsed) / float64(t.demand.age)))
	}
	if t.full = behind || t.surging || t.slope.steep(); t.full {
		t.size = min(t.size, float64(2*t.peak+Headroom))
	} else {
		// Whatever holds work up, as much may start as has lately been carried. Any more must be earned by work that is prompt.
		usual := float64(t.moving) + float64(t.demand.usual*ReviewEvery.Seconds())
		t.size = min(max(t.size, usual, calmHeadroom), max(usual, float64(2*t.peak+calmHeadroom)))
	}
	t.size, t.reviewed, t.peak = max(t.size, least), now, t.moving
}

// firstWindow is room for the demand that a new throttle finds, until work is late. To earn it would leave
// a backlog, which near the network's capacity drains so slowly that it passes for an overload.
func (t *Throttle) firstWindow(elapsed time.Duration) float64 {
	if stuck := t.lateTo > t.ended; stuck || t.took >= Target || t.resized || t.demand.age >= newFor {
		return 0
	}
	return float64(t.demand.offered) * float64(Target) / float64(max(elapsed, ReviewEvery))
}

// A slope finds out whether work takes longer the more of it is under way. That is so of a queue, wherever it is, and not of a slow route.
type slope struct {
	sum, last sample
	count     int
	evidence  int
}

type sample struct{ ahead, took float64 }

func (s *slope) steep() bool { return s.evidence >= 2 }
func (s *slope) flat() bool  { return s.evidence <= -2 }

func (s *slope) add(ahead int, took time.Duration) {
	const more, longer = 1.3, 1.15
	s.sum, s.count = sample{s.sum.ahead + float64(ahead), s.sum.took + float64(took)}, s.count+1
	if s.count < 8+ahead/8 {
		return
	}
	mean := sample{s.sum.ahead / float64(s.count), s.sum.took / float64(s.count)}
	less, greater := s.last, mean
	if s.sum, s.count = (sample{}), 0; less.ahead > greater.ahead {
		less, greater = greater, less
	}
	switch {
	case mean.took < float64(Target/4):
		s.evidence = 0
	case greater.ahead < more*less.ahead:
		return
	case less.ahead > 0 && greater.took > longer*less.took:
		s.evidence = min(max(s.evidence, 0)+1, 3)
	case less.took > float64(Target) && less.took < longer*greater.took:
		s.evidence = max(s.evidence-1, -3)
	default:
		s.evidence -= cmp.Compare(s.evidence, 0)
	}
	s.last = mean
}

// A demand compares what is offered with what is carried.
type demand struct {
	offered, served, ended int  // Since the last review,
	refusing               bool // and whether any has been refused since.

	rate       float64       // How much has been offered in about the last second.
	usual      float64       // How much has lately been carried in a second.
	age        time.Duration // For how long work has flowed, up to usualMemory.
	overdue    float64       // Usual demand that a stall has kept from coming, and that may yet come all at once.
	excess     float64       // The part of the backlog that no stall explains. In overload, what it would be if none were refused.
	overloaded bool

	asked     float64       // How much has lately been offered in a second, stalls and all.
	saturated bool          // There is a backlog behind a window that can open no further, and work flows.
	stood     time.Duration // For how long that has been so,
	deficit   float64       // and how much less than is asked was served meanwhile.
}

const (
	// At first nothing is known of what can be carried, and a node that starts is slow. So the demand is taken to be usual.
	newFor      = 3 * time.Second
	usualMemory = 8 * time.Second
	// Less than ShortQueue is an overload only behind a full window, and only if more than lightRate come in a second.
	// Nor does a network that has become slow lower what is usual, until more waits.
	ShortQueue = 1280
	lightRate  = 64
	// A backlog that has stood for standFor, and still grows, will not drain, however usual the demand.
	standFor = 3 * time.Second
)

// miss notes the usual demand that has not come since the last review. Whatever has kept it away, it may yet come.
func (d *demand) miss(gap, elapsed time.Duration, flowing bool) {
	offered := float64(d.offered)
	d.asked += (offered - float64(d.asked*gap.Seconds())) / max(min(d.age+gap, usualMemory), Target).Seconds()
	if gap > elapsed || !flowing || 2*offered < d.usual*gap.Seconds() {
		d.overdue += max(float64(d.usual*(gap+elapsed/2).Seconds())-offered, 0)
		d.overdue = min(d.overdue, d.usual*usualMemory.Seconds())
	}
}

// stand follows a backlog, and finds an excess if the network has done all that it can for standFor, and that was less than is asked of it.
// It need not wait so long once a second's demand is lacking.
func (d *demand) stand(elapsed time.Duration, limit float64, backlog, saturated bool) {
	if d.saturated = backlog && saturated; d.saturated {
		d.stood, d.deficit = d.stood+elapsed, d.deficit+float64(d.asked*elapsed.Seconds())-float64(d.served)
	}
	if (d.stood >= standFor && d.deficit > 0 || d.deficit > d.asked) && d.rate > lightRate {
		d.overloaded, d.excess = true, max(d.excess, limit)
	}
	if d.stood >= standFor || !backlog {
		d.stood, d.deficit = 0, 0
	}
}

// review finds an overload once the excess has come to a limit, and its end once the excess has gone.
// It does not grow while the window is opening, since a wider one may yet carry it.
func (d *demand) review(elapsed time.Duration, waiting int, limit float64, opening bool) {
	offered, served, usual := float64(d.offered), float64(d.served), float64(d.usual*elapsed.Seconds())
	late := min(max(offered-usual, 0), d.overdue)
	d.overdue = max(d.overdue-max(late, usual/2), 0)
	change, most := min(offered-usual-late, limit*2/3), float64(waiting) // One burst is no overload.
	switch {
	case d.overloaded && (d.refusing || float64(waiting) > limit/2 || d.offered > d.ended*3/2): // A window that widens hides it for a while.
		change, most = max(offered-served, -limit*2/3), 4*limit // Nor does one lull end it.
	case d.overloaded:
		change, most = -2*limit*float64(elapsed)/float64(Target), 4*limit
	case opening || d.age < newFor:
		change = min(change, 0)
	}
	d.excess = min(max(d.excess+change, 0), most)
	d.rate += offered - float64(d.rate*elapsed.Seconds())
	heavy := waiting > ShortQueue || d.rate > lightRate && d.saturated || d.overloaded && d.rate > lightRate*3/4
	d.overloaded = heavy && (d.excess >= limit || d.overloaded && d.excess > 0)
}

// learn ends a review. A stall says nothing of what is usual.
func (d *demand) learn(elapsed time.Duration, waiting int, flowing bool) {
	if flowing {
		carried, usual := float64(d.served), float64(d.usual*elapsed.Seconds())
		if d.age < newFor {
			carried = float64(d.offered)
		} else if !d.overloaded && waiting <= ShortQueue {
			carried += min(float64(d.offered-d.served), usual)
		}
		d.age = min(d.age+elapsed, usualMemory)
		d.usual += (carried - usual) / d.age.Seconds()
	}
	d.offered, d.served, d.ended, d.refusing = 0, 0, 0, false
}
