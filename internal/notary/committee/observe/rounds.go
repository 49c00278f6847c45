package observe

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

const (
	// A round costs a notary a sync and a write to each ledger, and for each seat a signature that every other
	// member and ledger checks. So at busyRate answers a second, it leaves longestRound between rounds.
	longestRound = 30 * time.Millisecond
	busyRate     = 3000
	// strainedRound is the gap on a machine that is short of CPU. A payment waits for the slowest member, so more loses more than it saves.
	strainedRound = longestRound / 2
)

// Rounds says when a notary next checks the answers that have come. All its seats use one, and so share a round's costs.
type Rounds struct {
	gaps    flow.Batcher
	answers int // Taken in this round.
}

// NewRounds returns rounds of which the first may begin at once.
func NewRounds() Rounds {
	return Rounds{gaps: flow.Batcher{Longest: longestRound, Busy: busyRate, Strained: strainedRound}}
}

// Strain is how long work waits on this machine.
func (r *Rounds) Strain(delay time.Duration) { r.gaps.Strain(delay) }

func (r *Rounds) next(now protocol.Instant) protocol.Instant { return r.gaps.Next(now) }

// End follows every seat's Check.
func (r *Rounds) End(now protocol.Instant) {
	if r.answers > 0 {
		r.gaps.Left(now, r.answers)
		r.answers = 0
	}
}
