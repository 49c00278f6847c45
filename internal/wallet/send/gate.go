package send

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A gate keeps an overloaded network useful. Past its capacity, queues grow until
// every timeout fires, and the repeats then take the CPU that would drain them.
//
// So a wallet that has reason for care keeps only as many payments moving as it can
// finish in transitTime, beyond what distance and commits need: each that arrives sooner widens the window, and each that
// arrives later narrows it. The rest wait, having cost nobody anything. A passing stall
// only delays them. If it lasts, the newest go first, so that those which are paid are
// paid promptly, and the oldest are refused when their time runs out.
//
// No account gets more than a part of the window, however wide that is. Its other payments
// wait in a line of its own, and go when nobody else is waiting. So a flood puts only so
// many payments ahead of anyone else's, in every queue of the network.
type gate struct {
	window  float64
	moving  int
	movers  int               // The accounts that have any moving.
	queue   []*payment        // Oldest first.
	through []*payment        // Those lately let in, in that order.
	lines   map[string]*line  // By sender.
	turns   flow.Queue[*line] // The lines that may have a payment to let in.
	siege   siege

	usual    time.Duration // A moving average of what distance and commits need.
	adjusted protocol.Instant
	strain   node.Strain
	began    protocol.Instant // This round's first step. Zero between rounds.
	busy     time.Duration    // Spent on inputs, since adjusted.
	warm     protocol.Instant

	// Whose part each payment has that waits for a passing obstacle, until it looks again.
	hesitations node.Timers[hesitation]
}

// A line is one account's part of the gate.
type line struct {
	sender  string
	moving  int
	waiting []*payment // Oldest first.
}

const (
	// Much shorter makes batches too small for a full machine, and much longer leaves the slowest no room in their second.
	transitTime = 600 * time.Millisecond
	maxTransit  = 2 * time.Second
	adjustEvery = 100 * time.Millisecond

	headroom = 64 // How far a careful wallet's window may exceed its use.
	share    = 16 // What a window gains in each transit, so that longer routes are not starved.
	// The same two for a wallet that comes back on a machine with starvedLag or more, where every wallet's window adds up.
	starvedHeadroom = 8
	starvedShare    = 4
	starvedLag      = 2 * time.Second
	// One account's part is at most half the window, and this. The network works through so many in a tenth of a second.
	maxPart     = 256
	smallPart   = 8 // One in this many places.
	fewAccounts = headroom / 2

	// The reasons for care, besides notaries that are behind.
	overStrain = node.Strain(time.Millisecond) // Beyond this, rounds are as far apart as they get.
	swamped    = 0.6                           // The part of its time spent on inputs. Sending and collecting garbage take the rest.
	warmUp     = 15 * time.Second
)

func (s *Sender) admit(p *payment) {
	p.queuedAt = s.now
	suspect := s.siege.besieged(s.now, p.Order.Receiver.Ledger) && !s.mayBePrompt(p)
	if suspect {
		s.besiege(p)
	} else {
		s.queue = append(s.queue, p)
	}
	s.letIn()
	if suspect && p.stage == queued && p.turn.waits == 0 {
		s.askStanding(p)
	}
	if p.stage == queued && p.wake == 0 {
		s.waitUntil(s.lastChance(p), p)
	}
}

// overloaded reports whether payments like this one are being kept waiting, and not only by a burst.
func (s *Sender) overloaded(p *payment) bool {
	stuck := func(queue []*payment) bool { return len(queue) > 0 && s.now.Sub(queue[0].queuedAt) > transitTime }
	return stuck(s.queue) || !p.prompt && (stuck(s.siege.queue) || len(s.siege.queue) >= maxBesieging)
}

func (s *Sender) turnAway(p *payment) {
	if s.now < p.queuedUntil {
		s.waitUntil(p.queuedUntil, p)
	} else {
		s.close(p, failure{Refusal: protocol.Busy})
	}
}

// waitUntil sets only short timers. A timer keeps its payment in memory until it falls due, even if that has ended.
func (s *Sender) waitUntil(at protocol.Instant, p *payment) {
	p.queuedUntil = at
	s.after(min(at.Sub(s.now), waitTime), p)
}

func (s *Sender) letIn() {
	for p := s.next(); p != nil; p = s.next() {
		s.step(p.ticket(), admitted{})
	}
	if len(s.queue)+s.turns.Len()+len(s.siege.queue) > 0 {
		s.out.WakeAt(s.adjusted.Add(adjustEvery))
	}
}

// next moves the newest payment that waits into the window, if there is room.
func (s *Sender) next() *payment {
	stuck := s.now.Add(-maxTransit - 2*s.usual)
	if s.stampede() {
		s.window = min(s.window, float64(s.moving+starvedHeadroom))
		stuck = stuck.Add(-s.strain.Lag()) // Until then it is still costing the machine, and its place is not free.
	}
	for _, p := range s.through {
		if p.letIn >= stuck {
			break
		}
		if p.letIn != 0 && p.plan != nil {
			p.plan.Receiver.Doubt(s.now) // It may know that its ledger or the committee is behind.
		}
	}
	for range s.parkOlder(stuck) {
		s.learn(maxTransit) // Nothing has overtaken it, so everything is slow.
	}
	if p := s.newest(&s.queue, int(s.window), s.heldByFew()); p != nil {
		return p
	}
	if p := s.nextInLine(); p != nil {
		return p
	}
	return s.nextBesieging()
}

// heldByFew reports whether so few accounts have payments in the window that, if it is full, the trouble may be theirs alone.
// Any other account may then have one beyond it. In real overload the window is shared by many, and this adds nothing.
func (s *Sender) heldByFew() bool { return s.movers < min(int(s.window), fewAccounts) }

// newest moves the last payment of a queue that may move, if fewer than so many are moving, or if it may go beyond that.
func (s *Sender) newest(queue *[]*payment, window int, beyond bool) *payment {
	q := *queue
	defer func() { *queue = q }()
	for len(q) > 0 && q[0].stage != queued {
		q[0], q = nil, q[1:]
	}
	for last := len(q) - 1; last >= 0 && (s.moving < window || beyond); last-- {
		p := q[last]
		q[last], q = nil, q[:last]
		if p.stage != queued {
			continue
		}
		l := s.lineOf(p.Order.Sender)
		if len(l.waiting) == 0 && (l.moving == 0 || s.moving < window && s.mayMove(l)) {
			return s.move(p, l)
		}
		l.waiting = append(l.waiting, p)
		s.review(l)
	}
	return nil
}

// nextInLine moves the oldest payment of the line whose turn it is.
func (s *Sender) nextInLine() (p *payment) {
	for p == nil && s.turns.Len() > 0 {
		l := s.nextTurn()
		if l == nil {
			break
		}
		if len(l.waiting) > 0 && s.mayMove(l) {
			first := l.waiting[0]
			l.waiting[0], l.waiting = nil, l.waiting[1:]
			if first.stage == queued {
				p = s.move(first, l)
			}
		}
		s.review(l)
	}
	return p
}

// nextTurn takes the turn of a line that has a place in the window or beyond it, or returns nil.
func (s *Sender) nextTurn() *line {
	if s.moving < int(s.window) {
		l, _ := s.turns.Pop()
		return l
	}
	if s.heldByFew() {
		for l := range s.turns.Serve(func(l *line) bool { return l.moving == 0 }) {
			return l
		}
	}
	return nil
}

// mayMove reports whether an account has less than its part. As in a flow.Room it may hold
// no more than is left free, or two whose payments are stuck would fill the window. But the
// window is meant to be full in overload, and then any account may have a small part.
func (s *Sender) mayMove(l *line) bool {
	return l.moving < min(max(int(s.window)-s.moving, int(s.window)/smallPart, 1), maxPart)
}

func (s *Sender) move(p *payment, l *line) *payment {
	p.letIn, s.through = s.now, append(s.through, p)
	if l.moving == 0 {
		s.movers++
	}
	s.moving++
	l.moving++
	return p
}

func (s *Sender) lineOf(sender string) *line {
	if s.lines == nil {
		s.lines = map[string]*line{}
	}
	if s.lines[sender] == nil {
		s.lines[sender] = &line{sender: sender}
	}
	return s.lines[sender]
}

// review follows each change to a line. It gives the line a turn if it can use one, and forgets it once it is empty.
func (s *Sender) review(l *line) {
	for len(l.waiting) > 0 && l.waiting[0].stage != queued {
		l.waiting[0], l.waiting = nil, l.waiting[1:]
	}
	switch {
	case s.turns.Len(l.sender) > 0:
	case len(l.waiting) > 0 && s.mayMove(l):
		s.turns.Push(l, 1, l.sender)
	case len(l.waiting) == 0 && l.moving == 0:
		delete(s.lines, l.sender)
	}
}

// expect notes what distance and commits need of a payment's time. Strangers' listings say how much, so it is bounded.
// Below transitTime it counts for less, down to nothing at half, so that load which has crept into the figures does not widen the window.
func (s *Sender) expect(p *payment, d time.Duration) {
	p.distance = min(d, max(2*d-transitTime, 0), 2*maxTransit)
	s.usual += (p.distance - s.usual) / 16
}

// arrived parks a payment that is paid or waits on its receiver, and those that it
// has overtaken by far. They wait on a slow ledger or a staller, not on the machine,
// and must not keep out payments that go another way.
func (s *Sender) arrived(p *payment) {
	if p.letIn != 0 {
		s.learn(s.now.Sub(p.letIn) - p.distance)
		s.parkOlder(p.letIn.Add(-transitTime - 2*s.usual))
	}
	s.park(p)
}

// learn adjusts the window by one payment's time. A whole window of late payments
// shrinks it in proportion, and a window of prompt ones at most doubles it.
func (s *Sender) learn(took time.Duration) {
	took = max(took, 0)
	spare := float64(transitTime-took) / float64(max(transitTime, took))
	gain := float64(share)
	if s.stampede() {
		gain = starvedShare
	}
	s.window = max(s.window+spare+gain/s.window, gain)
}

// park takes a payment out of the window.
func (s *Sender) park(p *payment) {
	if p.letIn != 0 {
		p.letIn = 0
		s.moving--
		l := s.lines[p.Order.Sender]
		l.moving--
		if l.moving == 0 {
			s.movers--
		}
		s.review(l)
	}
}

func (s *Sender) parkOlder(than protocol.Instant) (parked int) {
	moving := s.moving
	for len(s.through) > 0 && s.through[0].letIn < than {
		s.park(s.through[0])
		s.through[0], s.through = nil, s.through[1:]
	}
	return moving - s.moving
}

// startSlowly is for a wallet that comes back. It finds all the orders that
// waited for it, and after a power cut so does every other.
func (s *Sender) startSlowly() { s.window, s.warm = headroom, s.now.Add(warmUp) }

// stampede reports whether we have just come back on a starved machine.
func (s *Sender) stampede() bool { return s.now < s.warm && s.strain.Lag() >= starvedLag }

// timeRound notices a wallet that has more to do than its one thread can. Strain
// does not show that: it may get a CPU at once, and still be seconds behind.
func (s *Sender) timeRound() {
	if s.began != 0 {
		s.busy += max(s.now.Sub(s.began), 0)
	}
	s.began = 0
}

// adjust takes away the room that a careful wallet is not using, and lets any other open up.
func (s *Sender) adjust() {
	elapsed := s.now.Sub(s.adjusted).Abs()
	if elapsed < adjustEvery {
		return
	}
	busy := s.busy.Seconds() / elapsed.Seconds()
	s.adjusted, s.busy = s.now, 0
	s.siege.ration(busy)
	if s.strain > overStrain || busy > swamped || s.market.NotariesBehind() || s.now < s.warm {
		s.window = min(s.window, float64(s.moving+headroom))
	} else {
		s.window = min(1.25*s.window, maxPayments)
	}
}
