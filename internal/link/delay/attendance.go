package delay

import (
	"time"

	"example.com/relay/protocol"
)

const (
	// OftenMissing, in a thousand, is more votes than an honest notary misses.
	OftenMissing = 100
	// memory is about how many votes the rate is of.
	memory = 16
	// The rate must stay high for longer than a hiccup.
	hiccup = 500 * time.Millisecond
	// Wallets stop using a notary that is listed, and it then has no way to clear itself. Each time that
	// the listing ends they lose a second's payments finding out, so it must last well over a hundred.
	listedTime = 5 * time.Minute
)

// An Attendance is how often one notary's vote has been missing where the others' were there.
type Attendance struct {
	// Patience is how much longer than a hiccup the rate must stay high.
	Patience time.Duration

	rate    int              // In a thousand.
	voted   protocol.Instant // When it last voted for another receiver than the witness.
	witness string           // The receiver of the last batch that it missed.
	since   protocol.Instant // When the rate became high.
	told    bool             // Changed last found it listed.
	listed  int
	until   protocol.Instant
}

// Voted notes a vote that came.
func (a *Attendance) Voted(now protocol.Instant, receiver string) {
	a.rate = a.rate * (memory - 1) / memory
	if receiver != a.witness {
		a.voted = now
	}
}

// Missed notes a vote that did not come for a receiver's batch. That receiver may have kept
// the batch from the notary, so it counts twice running only while the notary votes for nobody else.
func (a *Attendance) Missed(now protocol.Instant, receiver string) {
	if receiver == a.witness && now.Sub(a.voted) < 2*hiccup {
		return
	}
	if a.rate < OftenMissing {
		a.since = now
	}
	a.rate += (1000 - a.rate) / memory
	if now.Sub(a.since) >= hiccup+a.Patience {
		a.listed, a.until = a.rate, now.Add(listedTime)
	}
	a.witness = receiver
}

// Changed reports whether the notary has become listed since the last call, or has ceased to be.
func (a *Attendance) Changed(now protocol.Instant) bool {
	was := a.told
	a.told = a.Missing(now) > 0
	return a.told != was
}

// Missing is the rate to list, which is zero unless it has lately been high.
func (a *Attendance) Missing(now protocol.Instant) uint64 {
	if wait := a.until.Sub(now); wait <= 0 || wait > listedTime {
		return 0
	}
	return uint64(a.listed)
}
