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

// A Batcher spaces out batches, but only as far as their rate calls for. A lone item leaves at once.
// The gap after a batch grows in proportion to the recent rate of items, up to Longest at Busy a second.
// On a machine that is short of CPU it grows with the wait for one instead, if that is more, up to Strained.
type Batcher struct {
	Longest  time.Duration
	Busy     int
	Strained time.Duration

	rate  float64
	least time.Duration
	last  protocol.Instant
}

// Next is when the next batch may leave.
func (b *Batcher) Next(now protocol.Instant) protocol.Instant {
	if b.last > now {
		return now // The clock has been put back.
	}
	return b.last.Add(max(b.least, time.Duration(float64(b.Longest)*min(b.rate/float64(b.Busy), 1))))
}

// Strain notes how long the process has lately had to wait for a CPU.
func (b *Batcher) Strain(wait time.Duration) {
	b.least = min(gapPerWait*max(wait-idleWait, 0), b.Strained)
}

// Left notes that a batch of so many items has left.
func (b *Batcher) Left(now protocol.Instant, items int) {
	faded := math.Exp(-now.Sub(b.last).Abs().Seconds() / rateMemory.Seconds())
	b.rate, b.last = b.rate*faded+float64(items)/rateMemory.Seconds(), now
}
