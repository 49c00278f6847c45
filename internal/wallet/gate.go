package wallet

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
)

// A gate keeps an overloaded machine useful. Past its capacity, queues grow until
// every timeout fires, and the repeats then take the CPU that would drain them.
//
// So while the machine is strained, or the wallet is behind with its own input, it
// keeps only as many payments moving as it can finish in transitTime. The rest wait,
// having cost nobody anything. A passing stall only delays them. If it lasts, the newest
// go first, so that those which are paid are paid promptly, and the oldest are refused.
type gate struct {
	window   int
	moving   int
	queue    []*payment // Oldest first.
	through  []*payment // Those lately let in, in that order.
	rate     float64    // Payments that stop moving, each second.
	parked   int        // Since adjusted.
	adjusted protocol.Instant
	began    protocol.Instant // This round's first step. Zero between rounds.
	swamped  time.Duration    // Spent in long rounds, since adjusted.

	// A wallet that comes back finds all the orders that waited for it, and after a
	// power cut so does every other. Until warm it lets in no more than ramp, which
	// grows with each payment that arrives promptly.
	ramp int
	warm protocol.Instant

	// When each payment that waits for a passing obstacle looks again, and how many do.
	hesitations node.Timers[struct{}]
	hesitating  int
}

const (
	overStrain      = node.Strain(time.Millisecond) // Beyond this, rounds are as far apart as they get.
	transitTime     = 400 * time.Millisecond
	overloadTransit = 260 * time.Millisecond
	overloadWait    = 3 * time.Second
	longRound       = 50 * time.Millisecond // A round takes all that is waiting, so a long one means a backlog.
	minWindow       = 16
	maxTransit      = 2 * time.Second
	firstRamp       = 64
	warmUp          = 15 * time.Second
)

func (w *Wallet) admit(p *payment) {
	w.queue = append(w.queue, p)
	w.letIn()
	if p.stage == queued {
		w.after(min(waitTime, p.Deadline.Sub(w.now)/2), p, func(p *payment) { w.close(p, failure{Refusal: protocol.Busy}) })
	}
}

func (w *Wallet) letIn() {
	w.parkOlder(w.now.Add(-maxTransit))
	for len(w.queue) > 0 && w.queue[0].stage != queued {
		w.queue[0], w.queue = nil, w.queue[1:]
	}
	window := w.window
	if w.now < w.warm {
		window = min(window, w.ramp)
	}
	for last := len(w.queue) - 1; last >= 0 && w.moving < window; last-- {
		p := w.queue[last]
		w.queue[last], w.queue = nil, w.queue[:last]
		if p.stage == queued {
			p.letIn, w.through = w.now, append(w.through, p)
			w.moving++
			w.begin(p)
		}
	}
}

// park takes a payment out of the window: it has ended, or waits on its receiver.
func (w *Wallet) park(p *payment) {
	if p.letIn != 0 {
		p.letIn = 0
		w.moving--
		w.parked++
	}
}

// arrived parks a payment that has reached its receiver, and those that it has
// overtaken by far. They wait on a slow ledger or a staller, not on the machine,
// and must not keep out payments that go another way.
func (w *Wallet) arrived(p *payment) {
	if p.letIn != 0 {
		if w.now < w.warm && w.now.Sub(p.letIn) < transitTime && 2*w.moving > w.ramp {
			w.ramp++
		}
		w.parkOlder(p.letIn.Add(-transitTime))
	}
	w.park(p)
}

func (w *Wallet) parkOlder(than protocol.Instant) {
	for len(w.through) > 0 && w.through[0].letIn < than {
		w.park(w.through[0])
		w.through[0], w.through = nil, w.through[1:]
	}
}

// timeRound notices a wallet that has more to do than its one thread can. Strain
// does not show that: it may get a CPU at once, and still be seconds behind.
func (w *Wallet) timeRound() {
	if took := w.now.Sub(w.began); w.began != 0 && took > longRound {
		w.swamped += took
	}
	w.began = 0
}

func (w *Wallet) adjust(strain node.Strain) {
	if elapsed := w.now.Sub(w.adjusted).Seconds(); elapsed > 0 {
		w.rate += (float64(w.parked)/elapsed - w.rate) * min(2*elapsed, 1)
	}
	swamped := 3*w.swamped > w.now.Sub(w.adjusted)
	w.adjusted, w.parked, w.swamped = w.now, 0, 0
	if strain > overStrain || swamped {
		w.window = minWindow + int(w.rate*w.transit().Seconds())
	} else {
		w.window = min(w.window+w.window/4, maxPayments)
	}
}

// transit is how long the payments in the window may take. A wide window clears a
// backlog soonest. One that will not clear must be refused anyway, and then a
// narrow window keeps the others prompt.
func (w *Wallet) transit() time.Duration {
	if len(w.queue) > 0 && w.now >= w.warm && w.now.Sub(w.queue[0].ordered) > overloadWait {
		return overloadTransit
	}
	return transitTime
}
