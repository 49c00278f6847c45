package comet

import (
	"slices"
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
)

const (
	// A proposer is given this many times as long as a round's votes take.
	votesPerProposal = 3
	maxStretch       = 32
	// fullStretch is the stretch while a whole block is waiting. A round that fails has sent one for nothing.
	fullStretch = 8
)

// A tempo stretches the timeouts of a committee that is slow all over, as when
// its disks are. With fixed ones each height begins with rounds that must fail,
// whose blocks slow the disks further.
//
// It times the voting in each proposer's latest round, and goes by the (f+1)-th
// longest, so that faulty members cannot buy themselves time.
type tempo struct {
	voting   []time.Duration // By proposer.
	proposer int
	began    time.Time // Zero unless this member has prevoted in that proposer's round.
	usual    atomic.Int64
}

// step is told of each of the engine's steps.
func (t *tempo) step(now time.Time, step cstypes.RoundStepType, proposer int) {
	voting := cstypes.RoundStepPrevote <= step && step < cstypes.RoundStepCommit
	if !t.began.IsZero() && (!voting || proposer != t.proposer) {
		t.voting[t.proposer], t.began = now.Sub(t.began), time.Time{}
		sorted := slices.Sorted(slices.Values(t.voting))
		t.usual.Store(int64(sorted[len(sorted)*2/3]))
	}
	if voting && t.began.IsZero() {
		t.proposer, t.began = proposer, now
	}
}

// stretch lengthens a wait by the tempo, or by the backlog, which gives warning before
// any round has failed. It may be called from any goroutine.
func (l *Log) stretch(timeout time.Duration) time.Duration {
	slow := votesPerProposal * float64(l.tempo.usual.Load()) / float64(proposeTimeout)
	return max(time.Duration(float64(timeout)*min(slow, maxStretch)), l.laden(timeout))
}

// laden lengthens a wait by the backlog alone. It is for making up losses, whose cost the tempo includes.
func (l *Log) laden(wait time.Duration) time.Duration {
	return time.Duration(float64(wait) * max(1, fullStretch*l.pool.fullness(l.me)))
}
