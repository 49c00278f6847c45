package protocol

import (
	"time"

	"example.com/relay/protocol/wire"
)

func init() { wire.Register[Beat](190) }

// LongestBeat is the most that any node holds work back, to do it together with more.
const LongestBeat = 200 * time.Millisecond

// LongestLedgerBeat is the most that a ledger does. A payment waits at each of its ledgers, and only once for its committee.
const LongestLedgerBeat = LongestBeat / 2

// shortestBeat is the least that gathers enough to be worth a timer.
const shortestBeat = LongestBeat / 64

// A Beat is the times at which a node acts on what has gathered. A notary sends its own to ledgers' leaders, and a leader to its wallet.
// Beats count from 1970, and the time between them is LongestBeat halved some times, so those of a slow node fall on those of a quick one.
// Only cost and delay depend on a beat, or on clocks that agree. The zero value is no beat: everything is done at once.
type Beat struct {
	Every time.Duration
	Phase time.Duration // How long after each multiple of Every it comes.
}

func (b *Beat) Code(c *wire.Coder) { c.Fields(&b.Every, &b.Phase) }

// BeatWithin returns the longest time between beats that is allowed, and is no more than d. It may be zero.
func BeatWithin(d time.Duration) time.Duration {
	for every := LongestBeat; every >= shortestBeat; every /= 2 {
		if every <= d {
			return every
		}
	}
	return 0
}

// Next is the first beat at or after t. Whatever a peer has put in a Beat, that is less than LongestBeat later.
func (b Beat) Next(t Instant) Instant {
	every := Instant(0).Add(BeatWithin(b.Every))
	if every == 0 {
		return t
	}
	return t + ((Instant(0).Add(b.Phase)-t)%every+every)%every
}

// OfEntries is the beat that a ledger with some bounds keeps, if it is asked for this one. The wait is part of its Commit, and so of every gap.
func (b Beat) OfEntries(bounds Bounds) Beat {
	return Beat{BeatWithin(min(b.Every, bounds.Commit*2/5, LongestLedgerBeat)), b.Phase}
}
