package protocol

import (
	"testing"
	"time"
)

// A sender adds a margin to an instant, and the next party checks the difference against the same margin.
func TestAMarginIsNotShortenedByBeingAddedToAnInstant(t *testing.T) {
	const deadline Instant = 1e15
	odd := Bounds{Commit: time.Second / 3}
	for _, margin := range []time.Duration{odd.Worst(), SafeGap(odd, Bounds{}, 0), SafeGap(Bounds{}, Bounds{}, time.Second/3)} {
		if got := deadline.Add(margin).Sub(deadline); got != margin || got < time.Second/3 {
			t.Errorf("a margin of %v becomes %v", margin, got)
		}
	}
}
