package flow

import (
	"math"
	"time"

	"example.com/relay/protocol"
)

// rateMemory is how long it takes a Batcher's idea of the rate to fade to a third.
const rateMemory = 250 * time.Millisecond

const (
	// A process on an idle machine wakes within idleWait. Each wait beyond that adds gapPerWait times as much to the gap.
	idleWait   = 200 * time.Microsecond
	gapPerWait = 20
)

// idleBeats is how many must pass with no batch for the next item to be a lone one.
const idleBeats = 3

// A Batcher spaces out batches, but only as far as their rate calls for. A lone item leaves at once, and any other on the next beat.
// The time between beats grows with the recent rate of items, up to Longest at Busy a second.
// On a machine that is short of CPU it grows with the wait for one instead, if that is more, up to Strained.
//
// That time is Longest, halved or doubled, and beats are counted from 1970. So nodes whose clocks agree keep step without a word,
// and their peers get all their batches together. Nothing but cost depends on that. See journal/keeping-step.md.
type Batcher struct {
	Longest  time.Duration
	Busy     int
	Strained time.Duration
	Early    time.Duration // Its beats come this much before those of the batchers that it feeds.

	rate  float64
	least time.Duration
	last  protocol.Instant
	due   protocol.Instant // Zero until an item waits.
}

// Next is when the items that are waiting may leave.
func (b *Batcher) Next(now protocol.Instant) protocol.Instant {
	if b.last > now {
		return now // The clock has been put back.
	}
	if b.due != 0 {
		return b.due
	}
	b.due = now
	if beat := b.beat(); now.Sub(b.last) < idleBeats*beat {
		from, step := max(now, b.last+1).Add(b.Early), protocol.Instant(0).Add(beat)
		b.due = ((from + step - 1) / step * step).Add(-b.Early)
	}
	return b.due
}

// beat is the time between beats, or zero if that would be too short to matter.
func (b *Batcher) beat() time.Duration {
	wanted := max(b.least, time.Duration(float64(b.Longest)*min(b.rate/float64(b.Busy), 1)))
	for beat := 2 * b.Longest; beat >= b.Longest/16; beat /= 2 {
		if 3*beat <= 4*wanted {
			return beat
		}
	}
	return 0
}

// Strain notes how long the process has lately had to wait for a CPU.
func (b *Batcher) Strain(wait time.Duration) {
	b.least = min(gapPerWait*max(wait-idleWait, 0), b.Strained)
}

// Left notes that a batch of so many items has left.
func (b *Batcher) Left(now protocol.Instant, items int) {
	faded := math.Exp(-now.Sub(b.last).Abs().Seconds() / rateMemory.Seconds())
	b.rate, b.last, b.due = b.rate*faded+float64(items)/rateMemory.Seconds(), now, 0
}
