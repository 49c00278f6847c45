package notary

import (
	"testing"
	"time"
)

func TestLongRoundsDoNotFlatterANotarysPace(t *testing.T) {
	for _, round := range []time.Duration{choreEvery, 2 * time.Second} {
		var p pace
		for range 40 {
			p.since = int(1000 * round.Seconds())
			p.measure(round)
		}
		if p.perSecond < 990 || p.perSecond > 1010 {
			t.Errorf("in rounds of %v, 1,000 a second pass for %.0f", round, p.perSecond)
		}
	}
}
