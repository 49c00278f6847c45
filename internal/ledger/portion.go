package ledger

import (
	"time"

	"example.com/relay/protocol"
)

// Heartbeats leave at the end of a round, and a claim waits for several rounds. A round's work is counted in bytes and escrows, and
// is a few hundredths of a second for a whole core. A flooded leader with a twentieth of one would take over a second, and be replaced
// by another that had the same flood to read. So a replica whose rounds are long by the clock puts less of what can wait into each.
//
// But a full entry does not wait for the beat, so small entries are many, and each costs every replica a sync. After a pause, or on a machine
// that is only full, they would keep it full. So a leader that has filled an entry and committed it in short rounds may have more at once.

const (
	// longRound leaves room for a few rounds in the followers' patience.
	longRound = 2 * TickEvery
	// shortRound leaves room for half as much work again.
	shortRound = longRound * 5 / 8
	// leastPortion keeps what a round costs in any case from being most of it.
	wholePortion, leastPortion = 1 << 20, wholePortion / 16
	// leastEntry is in bytes. An entry takes two rounds however little it has.
	leastEntry = 32 << 10
	// regrowth is how long rounds must stay short for the portion to be whole again. A flood comes in waves.
	regrowth = 8 * time.Second
)

// A portion is the part of the usual work that a round may have. The zero portion is whole.
type portion struct {
	lacks  int64
	proven int64            // What entries have shown that it can have, whatever it lacks. It fades, since the next flood may find less CPU.
	slow   protocol.Instant // When a round that was not short last ended.
	last   protocol.Instant // When the round before ended. Ticks keep an idle replica's rounds close.
}

// endRound also takes the machine's lag, so that a new leader or a new flood does not begin with a long round.
func (p *portion) endRound(now protocol.Instant, lag time.Duration) {
	gap := now.Sub(p.last)
	switch {
	case p.last == 0 || gap <= 0:
	case gap > longRound:
		p.lacks, p.proven = wholePortion-max((wholePortion-p.lacks)*int64(longRound)/int64(gap), leastPortion), 0
	default:
		change := int64(wholePortion*gap/regrowth) + 1
		p.lacks, p.proven = max(p.lacks-change, 0), max(p.proven-change, 0)
	}
	if gap > shortRound || gap < 0 {
		p.slow = now
	}
	p.last, p.lacks = now, max(p.lacks, int64(wholePortion*lag/(lag+time.Second)))
}

// committed takes an entry that was proposed at some time, and the portion that it filled, or zero if it had room left.
func (p *portion) committed(began protocol.Instant, filled int64) {
	if p.slow < began {
		p.proven = max(p.proven, min(filled*3/2, wholePortion))
	}
}

func (p *portion) size() int64 { return max(wholePortion-p.lacks, p.proven) }

func (p *portion) of(work int) int { return max(int(int64(work)*p.size()/wholePortion), 1) }
