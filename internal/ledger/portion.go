package ledger

import (
	"time"

	"example.com/relay/protocol"
)

// Heartbeats leave at the end of a round, and a claim waits for several rounds. A round's work is counted in bytes and escrows, and
// is a few hundredths of a second for a whole core. A flooded leader with a twentieth of one would take over a second, and be replaced
// by another that had the same flood to read. So a replica whose rounds are long by the clock puts less of what can wait into each.

const (
	// longRound leaves room for a few rounds in the followers' patience.
	longRound = 2 * TickEvery
	// leastPortion keeps what a round costs in any case from being most of it.
	wholePortion, leastPortion = 1 << 20, wholePortion / 16
	// leastEntry is in bytes. An entry takes two rounds however little it has.
	leastEntry = 32 << 10
	// regrowth is how long rounds must stay short for the portion to be whole again. A flood comes in waves.
	regrowth = 8 * time.Second
)

// A portion is the part of the usual work that a round may have. The zero portion is whole.
type portion struct {
	lacks int64
	last  protocol.Instant // When the round before ended. Ticks keep an idle replica's rounds close.
}

// endRound also takes the machine's lag, so that a new leader or a new flood does not begin with a long round.
func (p *portion) endRound(now protocol.Instant, lag time.Duration) {
	switch gap := now.Sub(p.last); {
	case p.last == 0 || gap <= 0:
	case gap > longRound:
		p.lacks = wholePortion - max((wholePortion-p.lacks)*int64(longRound)/int64(gap), leastPortion)
	default:
		p.lacks = max(p.lacks-int64(wholePortion*gap/regrowth)-1, 0)
	}
	p.last, p.lacks = now, max(p.lacks, int64(wholePortion*lag/(lag+time.Second)))
}

func (p *portion) of(work int) int {
	return max(int(int64(work)*(wholePortion-p.lacks)/wholePortion), 1)
}
