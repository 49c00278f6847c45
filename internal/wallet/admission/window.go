package admission

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A Window is how many payments may be moving at once. A careful wallet has as many as it can finish in TransitTime,
// beyond what distance and commits need: each that arrives sooner widens it, and each that arrives later narrows it.
type Window struct {
	size   float64
	moving int

	usual    time.Duration // A moving average of what distance and commits need.
	adjusted protocol.Instant
	strain   node.Strain
	began    protocol.Instant // This round's first step. Zero between rounds.
	busy     time.Duration    // Spent on inputs, since adjusted.
	warm     protocol.Instant // Until then we have only just come back.
}

const (
	// Much shorter makes batches too small for a full machine, and much longer leaves the slowest no room in their second.
	TransitTime = 600 * time.Millisecond
	MaxTransit  = 2 * time.Second
	adjustEvery = 100 * time.Millisecond

	Headroom = 64 // How far a careful wallet's window may exceed its use.
	share    = 16 // What a window gains in each transit, so that longer routes are not starved.
	// The same two for a wallet that comes back on a machine with starvedLag or more, where every wallet's window adds up.
	starvedHeadroom = 8
	starvedShare    = 4
	starvedLag      = 2 * time.Second

	// The reasons for care, besides notaries that are behind.
	OverStrain = node.Strain(time.Millisecond) // Beyond this, rounds are as far apart as they get.
	swamped    = 0.6                           // The part of its time spent on inputs. Sending and collecting garbage take the rest.
	warmUp     = 15 * time.Second
)

// Size is how many payments may be moving.
func (w *Window) Size() int { return int(w.size) }

// Moving is how many are.
func (w *Window) Moving() int { return w.moving }

// Usual is what distance and commits have lately needed of a payment's time.
func (w *Window) Usual() time.Duration { return w.usual }

// Lag is how long a peer on this machine may be silent, only for want of a CPU.
func (w *Window) Lag() time.Duration { return w.strain.Lag() }

// StartSlowly is for a wallet that comes back. It finds all the orders that
// waited for it, and after a power cut so does every other.
func (w *Window) StartSlowly(now protocol.Instant, size int) {
	w.size, w.warm = float64(size), now.Add(warmUp)
}

// stampede reports whether we have just come back on a starved machine.
func (w *Window) stampede(now protocol.Instant) bool { return now < w.warm && w.Lag() >= starvedLag }

func (w *Window) curbStampede(now protocol.Instant) {
	if w.stampede(now) {
		w.size = min(w.size, float64(w.moving+starvedHeadroom))
	}
}

// longestTransit is how long a payment may keep its place.
func (w *Window) longestTransit(now protocol.Instant) time.Duration {
	if w.stampede(now) {
		return MaxTransit + 2*w.usual + w.Lag() // Until then it is still costing the machine.
	}
	return MaxTransit + 2*w.usual
}

// learn adjusts the window by one payment's time. A whole window of late payments
// shrinks it in proportion, and a window of prompt ones at most doubles it.
func (w *Window) learn(now protocol.Instant, took time.Duration) {
	took = max(took, 0)
	spare := float64(TransitTime-took) / float64(max(TransitTime, took))
	gain := float64(share)
	if w.stampede(now) {
		gain = starvedShare
	}
	w.size = max(w.size+spare+gain/w.size, gain)
}

// timeRound notices a wallet that has more to do than its one thread can. Strain does not show that: it may get
// a CPU at once, and still be seconds behind. When an adjustment is due, it returns the part of the time that inputs took.
func (w *Window) timeRound(now protocol.Instant) (busy float64, due bool) {
	if w.began != 0 {
		w.busy, w.began = w.busy+max(now.Sub(w.began), 0), 0
	}
	elapsed := now.Sub(w.adjusted).Abs()
	if elapsed < adjustEvery {
		return 0, false
	}
	busy = w.busy.Seconds() / elapsed.Seconds()
	w.adjusted, w.busy = now, 0
	return busy, true
}

// adjust takes away the room that a careful wallet is not using, and lets any other open up.
func (w *Window) adjust(now protocol.Instant, busy float64, notariesBehind bool) {
	if w.strain > OverStrain || busy > swamped || notariesBehind || now < w.warm {
		w.size = min(w.size, float64(w.moving+Headroom))
	} else {
		w.size = min(1.25*w.size, MaxOpen)
	}
}
