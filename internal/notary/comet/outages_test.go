package comet

import (
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"example.com/relay/lab/bugs"
)

// Votes take 2 ms, but two rounds each wait 2 s for paused members. The last round is quick again.
// If the next proposer is then paused, a refund that is promised within 2 s waits out its turn.
func TestOutagesAreNotTakenForSlowness(t *testing.T) {
	bugs.Open(t, 936, bugs.Always)
	const quick, outage = 2 * time.Millisecond, 2 * time.Second
	tempo, now := tempo{voting: make([]time.Duration, 4)}, time.Now()
	for round, lasts := range []time.Duration{quick, quick, quick, quick, outage, quick, outage, quick} {
		tempo.step(now, &cstypes.RoundState{Step: cstypes.RoundStepPrevote}, round%4)
		now = now.Add(lasts)
		tempo.step(now, &cstypes.RoundState{Step: cstypes.RoundStepCommit}, round%4)
	}
	if wait := votesPerProposal * tempo.slowness(); wait > fullProposeTimeout {
		t.Errorf("the next proposer is given %v", wait)
	}
}
