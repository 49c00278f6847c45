package wallet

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
// finish in transitTime: each that arrives sooner widens the window, and each that
// arrives later narrows it. The rest wait, having cost nobody anything. A passing stall
// only delays them. If it lasts, the newest go first, so that those which are paid are
// paid promptly, and the oldest are refused.
//
// No account gets more than a part of the window, however wide that is. Its other payments
// wait in a line of its own, and go when nobody else is waiting. So a flood puts only so
// many payments ahead of anyone else's, in every queue of the network.
type gate struct {
	window  float64
	moving  int
	queue   []*payment        // Oldest first.
	through []*payment        // Those lately let in, in that order.
	lines   map[string]*line  // By sender.
	turns   flow.Queue[*line] // The lines that may have a payment to let in.

	adjusted protocol.Instant
	strain   node.Strain
	began    protocol.Instant // This round's first step. Zero between rounds.
	swamped  time.Duration    // Spent in long rounds, since adjusted.
	warm     protocol.Instant

	// The sender of each payment that waits for a passing obstacle, until it looks again.
	hesitations node.Timers[string]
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
	// One account's part is at most half the window, and this. The network works through so many in a tenth of a second.
	maxPart   = 256
	smallPart = 8 // One in this many places.

	// The reasons for care, besides notaries that are behind.
	overStrain = node.Strain(time.Millisecond) // Beyond this, rounds are as far apart as they get.
	longRound  = 50 * time.Millisecond         // A round takes all that is waiting, so a long one means a backlog.
	warmUp     = 15 * time.Second
)

func (w *Wallet) admit(p *payment) {
	w.queue = append(w.queue, p)
	w.letIn()
	if p.stage == queued && p.then == nil {
		w.after(min(waitTime, p.Deadline.Sub(w.now)/2), p, w.turnAway)
	}
}

func (w *Wallet) turnAway(p *payment) { w.close(p, failure{Refusal: protocol.Busy}) }

// turnAwayAt sets only short timers. A timer keeps its payment in memory until it falls due, even if that has ended.
func (w *Wallet) turnAwayAt(at protocol.Instant, p *payment) {
	if left := at.Sub(w.now); left <= waitTime {
		w.after(left, p, w.turnAway)
	} else {
		w.after(waitTime, p, func(p *payment) { w.turnAwayAt(at, p) })
	}
}

func (w *Wallet) letIn() {
	for p := w.next(); p != nil; p = w.next() {
		w.begin(p)
	}
	if len(w.queue)+w.turns.Len() > 0 {
		w.out.WakeAt(w.adjusted.Add(adjustEvery))
	}
}

// next moves the newest payment that waits into the window, if there is room.
func (w *Wallet) next() *payment {
	for range w.parkOlder(w.now.Add(-maxTransit)) {
		w.learn(maxTransit) // Nothing has overtaken it, so everything is slow.
	}
	for len(w.queue) > 0 && w.queue[0].stage != queued {
		w.queue[0], w.queue = nil, w.queue[1:]
	}
	for last := len(w.queue) - 1; last >= 0 && w.moving < int(w.window); last-- {
		p := w.queue[last]
		w.queue[last], w.queue = nil, w.queue[:last]
		if p.stage != queued {
			continue
		}
		l := w.lineOf(p.Order.Sender)
		if len(l.waiting) == 0 && w.mayMove(l) {
			return w.move(p, l)
		}
		// It waits only for its sender's own, so it may wait longer than for a full network.
		l.waiting = append(l.waiting, p)
		w.turnAwayAt(w.now.Add(p.Deadline.Sub(w.now)/2), p)
		w.review(l)
	}
	return w.nextInLine()
}

// nextInLine moves the oldest payment of the line whose turn it is.
func (w *Wallet) nextInLine() (p *payment) {
	for p == nil && w.turns.Len() > 0 && w.moving < int(w.window) {
		l, _ := w.turns.Pop()
		if len(l.waiting) > 0 && w.mayMove(l) {
			first := l.waiting[0]
			l.waiting[0], l.waiting = nil, l.waiting[1:]
			if first.stage == queued {
				p = w.move(first, l)
			}
		}
		w.review(l)
	}
	return p
}

// mayMove reports whether an account has less than its part. As in a flow.Room it may hold
// no more than is left free, or two whose payments are stuck would fill the window. But the
// window is meant to be full in overload, and then any account may have a small part.
func (w *Wallet) mayMove(l *line) bool {
	return l.moving < min(max(int(w.window)-w.moving, int(w.window)/smallPart, 1), maxPart)
}

func (w *Wallet) move(p *payment, l *line) *payment {
	p.letIn, w.through = w.now, append(w.through, p)
	w.moving++
	l.moving++
	return p
}

func (w *Wallet) lineOf(sender string) *line {
	if w.lines == nil {
		w.lines = map[string]*line{}
	}
	if w.lines[sender] == nil {
		w.lines[sender] = &line{sender: sender}
	}
	return w.lines[sender]
}

// review follows each change to a line. It gives the line a turn if it can use one, and forgets it once it is empty.
func (w *Wallet) review(l *line) {
	for len(l.waiting) > 0 && l.waiting[0].stage != queued {
		l.waiting[0], l.waiting = nil, l.waiting[1:]
	}
	switch {
	case w.turns.Len(l.sender) > 0:
	case len(l.waiting) > 0 && w.mayMove(l):
		w.turns.Push(l, 1, l.sender)
	case len(l.waiting) == 0 && l.moving == 0:
		delete(w.lines, l.sender)
	}
}

// arrived parks a payment that is paid or waits on its receiver, and those that it
// has overtaken by far. They wait on a slow ledger or a staller, not on the machine,
// and must not keep out payments that go another way.
func (w *Wallet) arrived(p *payment) {
	if p.letIn != 0 {
		w.learn(w.now.Sub(p.letIn))
		w.parkOlder(p.letIn.Add(-transitTime))
	}
	w.park(p)
}

// learn adjusts the window by one payment's time. A whole window of late payments
// shrinks it in proportion, and a window of prompt ones at most doubles it.
func (w *Wallet) learn(took time.Duration) {
	took = max(took, 0)
	spare := float64(transitTime-took) / float64(max(transitTime, took))
	w.window = max(w.window+spare+share/w.window, share)
}

// park takes a payment out of the window.
func (w *Wallet) park(p *payment) {
	if p.letIn != 0 {
		p.letIn = 0
		w.moving--
		l := w.lines[p.Order.Sender]
		l.moving--
		w.review(l)
	}
}

func (w *Wallet) parkOlder(than protocol.Instant) (parked int) {
	moving := w.moving
	for len(w.through) > 0 && w.through[0].letIn < than {
		w.park(w.through[0])
		w.through[0], w.through = nil, w.through[1:]
	}
	return moving - w.moving
}

// startSlowly is for a wallet that comes back. It finds all the orders that
// waited for it, and after a power cut so does every other.
func (w *Wallet) startSlowly() { w.window, w.warm = headroom, w.now.Add(warmUp) }

// timeRound notices a wallet that has more to do than its one thread can. Strain
// does not show that: it may get a CPU at once, and still be seconds behind.
func (w *Wallet) timeRound() {
	if took := w.now.Sub(w.began); w.began != 0 && took > longRound {
		w.swamped += took
	}
	w.began = 0
}

// adjust takes away the room that a careful wallet is not using, and lets any other open up.
func (w *Wallet) adjust() {
	elapsed := w.now.Sub(w.adjusted).Abs()
	if elapsed < adjustEvery {
		return
	}
	swamped := 3*w.swamped > elapsed
	w.adjusted, w.swamped = w.now, 0
	if w.strain > overStrain || swamped || w.notariesBehind() || w.now < w.warm {
		w.window = min(w.window, float64(w.moving+headroom))
	} else {
		w.window = min(1.25*w.window, maxPayments)
	}
}

// notariesBehind reports whether so many say so that one of them must be honest.
func (w *Wallet) notariesBehind() bool {
	behind := 0
	for _, p := range w.market.notaries {
		if p != nil && p.linked && p.behind {
			behind++
		}
	}
	return behind > w.listing.Trust.F
}
