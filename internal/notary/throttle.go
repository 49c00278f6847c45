package notary

import (
	"math/bits"
	"slices"
	"time"

	"example.com/relay/internal/protocol"
)

// Taking turns is not enough when the members are short of CPU: whoever is let in then waits for
// blocks and rounds that busy callers have made long. So a member narrows its window for busy callers
// while its entries take much longer than they can, as TCP Vegas does, and widens it again afterwards.
const (
	// blockLoad is what all members together keep on its way into the log, at most: one block of lapses.
	blockLoad = 14 * maxEntry
	// maxLevel halves that three times. A block is then counted in some 10 ms, and still decides 600 payments.
	maxLevel = 3
	// An entry is slow if it takes twice as long as the quickest ever has, and this much more.
	slowEntry = 100 * time.Millisecond
	// easeAfter is how long without a slow entry takes off one level. In a flood each try at a wider window costs everyone a long block.
	easeAfter = 2 * time.Second
)

// widest is the most observations that a member of a committee has on their way into the log, but for its reserve.
func widest(c *protocol.Committee) int { return blockLoad / max(len(c.Members), 4) }

// A throttle sets a member's windows by how long its entries take to reach a block.
type throttle struct {
	widest   int
	level    int
	quickest time.Duration
	last     protocol.Signature // The latest entry. Those of every kind are timed,
	lastSent protocol.Instant   // as there may be no observation for the log until a flood brings it.
	narrowed protocol.Instant
	calm     protocol.Instant // Since when none has been slow, at this level.
}

func newThrottle(c *protocol.Committee) throttle {
	return throttle{widest: widest(c), quickest: time.Second}
}

func (t *throttle) sent(now protocol.Instant, entry protocol.Signature) {
	t.last, t.lastSent = entry, now
}

func (t *throttle) slow() time.Duration { return 2*t.quickest + slowEntry }

// saw takes note of a block: its entries, how many observations were on their way, and when the first of those
// left. Only blocks narrow the windows, so a log that has stopped does not hold up the unanimous path.
func (t *throttle) saw(now protocol.Instant, entries []protocol.Signature, flying int, oldest protocol.Instant) {
	if slices.Contains(entries, t.last) {
		t.quickest = min(t.quickest, now.Sub(t.lastSent))
	}
	// With little on its way, the delay is a faulty proposer's or the network's, and narrowing would not help.
	times := now.Sub(oldest) / t.slow()
	if times == 0 || flying < t.window()/2 {
		return
	}
	if now.Sub(t.narrowed) > t.quickest {
		t.level, t.narrowed = min(t.level+bits.Len64(uint64(times)), maxLevel), now
	}
	t.calm = now
}

// ease widens the windows once no entry has been slow for a while, the oldest on its way included.
func (t *throttle) ease(now, oldest protocol.Instant) {
	if t.level > 0 && now.Sub(t.calm) >= easeAfter && now.Sub(oldest) < t.slow() {
		t.level, t.calm = t.level-1, now
	}
}

// window is how many observations may be on their way into the log before a signature must wait.
func (t *throttle) window() int { return t.widest >> t.level }

// lapseWindow is the same for the lapse of a payer that has few. It has no signature to check. Narrow
// windows make small pages, and in a storm of deadlines every ledger must check each page's seal.
func (t *throttle) lapseWindow() int { return min(4*t.window(), t.widest) }

// intake is how many undecided payments a caller without credit may have before its further Submits wait unchecked.
func (t *throttle) intake() int { return undecidedRoom / 2 >> (2 * t.level) }
