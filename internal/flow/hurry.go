package flow

import (
	"slices"
	"time"

	"example.com/relay/protocol"
)

const (
	// A payment is overdue if it has leastBehind less time left than is usual here. The beats alone seldom explain so much.
	// One that is mostBehind was more likely given less time, or has waited for a person.
	leastBehind = 250 * time.Millisecond
	mostBehind  = 2 * time.Second

	// What is usual is the median of some samples. They are spaced by time, so that the burst after a stall gives only one.
	hurrySamples = 15
	sampleGap    = 200 * time.Millisecond

	// Overdue payments leave together, on the multiples of hurryGrid.
	hurryGrid = protocol.LongestLedgerBeat / 2
	// Lateness must not make work, so after hurryBurst of those there is only one in each hurryEvery.
	hurryBurst = 4
	hurryEvery = 3 * time.Second
)

// A Hurry picks out the payments that have been held up, at one place where they would wait for a beat. No message has a payment's age.
// But most are given the same time, so one that has less left than those around it is older. Whoever misleads it can waste only its small allowance.
//
// The zero value is ready for use. See journal/uneven-machines.md.
type Hurry struct {
	left    [hurrySamples]time.Duration
	samples int
	sampled protocol.Instant
	usual   time.Duration

	granted protocol.Instant // The last time that it has given.
	paid    protocol.Instant // Those so far are paid for by then.
}

// Due is told of each payment, and returns when that should leave whatever the beat, or Never.
func (h *Hurry) Due(now, deadline protocol.Instant) protocol.Instant {
	left := deadline.Sub(now)
	if now.Sub(h.sampled).Abs() >= sampleGap {
		h.sample(now, left)
	}
	if behind := h.usual - left; behind < leastBehind || behind >= mostBehind {
		return protocol.Never
	}
	due := protocol.Beat{Every: hurryGrid}.Next(now)
	if due != h.granted {
		h.paid = min(max(h.paid, now), now.Add(hurryBurst*hurryEvery)) // The clock may have gone back.
		if h.paid.Sub(now) > (hurryBurst-1)*hurryEvery {
			return protocol.Never
		}
		h.granted, h.paid = due, h.paid.Add(hurryEvery)
	}
	return due
}

func (h *Hurry) sample(now protocol.Instant, left time.Duration) {
	h.left[h.samples%hurrySamples], h.sampled = left, now
	h.samples++
	sorted := h.left
	taken := sorted[:min(h.samples, hurrySamples)]
	slices.Sort(taken)
	h.usual = taken[len(taken)/2]
}
