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
	// Anyone can make a backlog, and a faulty proposer uses all the time that it is given, so a round gets no more than this.
	fullRoundStretch = 3
	// maxStragglers is more than the way round the world.
	maxStragglers = 400 * time.Millisecond
)

// A tempo stretches the timeouts of a committee that is slow all over, as when
// its disks are. With fixed ones each height begins with rounds that must fail,
// whose blocks slow the disks further.
//
// It times the voting in each proposer's latest round, and goes by the (f+1)-th
// longest, so that faulty members cannot buy themselves time. It counts only the waits
// for a quorum. If it counted the timeouts that it stretches, it would feed on itself.
type tempo struct {
	voting   []time.Duration // By proposer.
	proposer int
	waited   time.Duration // So far in that proposer's round.
	began    time.Time     // Zero unless this member is waiting for a quorum.
	usual    atomic.Int64
}

// step is told of each of the engine's steps.
func (t *tempo) step(now time.Time, s *cstypes.RoundState, proposer int) {
	if !t.began.IsZero() {
		t.waited, t.began = t.waited+now.Sub(t.began), time.Time{}
	}
	voting := cstypes.RoundStepPrevote <= s.Step && s.Step < cstypes.RoundStepCommit
	if t.waited > 0 && (!voting || proposer != t.proposer) {
		t.voting[t.proposer], t.waited = t.waited, 0
		sorted := slices.Sorted(slices.Values(t.voting))
		t.usual.Store(int64(sorted[len(sorted)*2/3]))
	}
	if voting && s.Step != cstypes.RoundStepPrevoteWait && !s.TriggeredTimeoutPrecommit {
		t.proposer, t.began, t.waited = proposer, now, max(t.waited, 1)
	}
}

// stragglers is how long the last honest vote may follow the first 2f+1. Faulty members that are
// near, and vote the other way, make those come early, and then every honest vote is needed.
func (t *tempo) stragglers() time.Duration {
	return min(2*time.Duration(t.usual.Load()), maxStragglers)
}

// gap is the wait between blocks. Those whose voting takes much longer are few enough without one.
func (t *tempo) gap() time.Duration {
	if time.Duration(t.usual.Load()) > 3*blockGap {
		return 0
	}
	return blockGap
}

// stretch lengthens a wait by the tempo, or by the backlog, which gives warning before
// any round has failed. It may be called from any goroutine.
func (l *Log) stretch(timeout time.Duration) time.Duration {
	slow := votesPerProposal * float64(l.tempo.usual.Load()) / float64(proposeTimeout)
	return max(time.Duration(float64(timeout)*min(slow, maxStretch)), min(l.laden(timeout), fullRoundStretch*timeout))
}

// laden lengthens a wait by the backlog alone. It is for making up losses, whose cost the tempo includes.
func (l *Log) laden(wait time.Duration) time.Duration {
	return time.Duration(float64(wait) * max(1, fullStretch*l.pool.fullness(l.me)))
}
