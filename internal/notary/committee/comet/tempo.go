package comet

import (
	"slices"
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
)

const (
	// A proposer is given this many times as long as a round's votes take.
	votesPerProposal  = 3
	maxProposeTimeout = 8 * time.Second
	// firstPatience is all that slow votes alone earn a proposer, since the wait for a quorum that was away looks the same.
	firstPatience = fullProposeTimeout
	// farProposeTimeout covers a proposer that is 100 ms away. One slow round earns the next that much, so that
	// none need fail while the tempo is being learned. If a faulty member made it slow, that is all that it gains.
	farProposeTimeout = 250 * time.Millisecond
	// fullStretch is the stretch while a whole block is waiting. A round that fails has sent one for nothing.
	fullStretch = 8
	// Anyone can make a backlog, and faulty members use all the time that they are given, so a backlog stretches a round's waits only to these.
	// Three turns of them must fit within the 2 s of a refund.
	fullProposeTimeout = 375 * time.Millisecond
	fullPrevoteTimeout = 150 * time.Millisecond
	// maxBlockTime is what the largest block is given to arrive. A proposer that is given less makes a smaller one.
	maxBlockTime = 750 * time.Millisecond
	// tempoKept is how long a slow round counts without being confirmed.
	tempoKept = 30 * time.Second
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
	timed    []time.Time     // When each of those ended.
	proposer int
	waited   time.Duration // So far in that proposer's round.
	latest   time.Duration // The same, kept until the next round's voting begins.
	began    time.Time     // Zero unless this member is waiting for a quorum.
	busy     bool          // The last block was decided in a backlog, and the next proposer may still be counting it.
	usual    atomic.Int64
	// proposing is how long each member's latest proposal was waited for, and awaited since when that of proposer is.
	proposing []time.Duration
	awaited   time.Time
	// confirmed is since when f+1 proposers have had slow rounds. It is nil unless the timeouts are stretched.
	confirmed atomic.Pointer[time.Time]
}

// step is told of each of the engine's steps.
func (t *tempo) step(now time.Time, s *cstypes.RoundState, proposer int) {
	if !t.awaited.IsZero() {
		t.endProposal(now)
	}
	if !t.began.IsZero() {
		t.waited, t.began = t.waited+now.Sub(t.began), time.Time{}
		t.latest = t.waited
	}
	voting := cstypes.RoundStepPrevote <= s.Step && s.Step < cstypes.RoundStepCommit
	if t.waited > 0 && (!voting || proposer != t.proposer) {
		t.endRound(now)
	}
	if voting && s.Step != cstypes.RoundStepPrevoteWait && !s.TriggeredTimeoutPrecommit {
		t.proposer, t.began, t.waited = proposer, now, max(t.waited, 1)
	}
	if s.Step == cstypes.RoundStepPropose {
		t.proposer, t.awaited = proposer, now
	}
}

// endProposal counts no more than a proposer could be given, since this member may have been paused itself.
func (t *tempo) endProposal(now time.Time) {
	if t.proposing == nil {
		t.proposing = make([]time.Duration, len(t.voting))
	}
	t.proposing[t.proposer], t.awaited = min(now.Sub(t.awaited), max(t.patience(), firstPatience)), time.Time{}
}

// patience is how long the tempo gives a proposer. It grows long only as proposals too keep members waiting.
func (t *tempo) patience() time.Duration {
	earned := firstPatience
	if t.proposing != nil {
		earned = max(earned, votesPerProposal*honestLongest(t.proposing))
	}
	return min(votesPerProposal*t.slowness(), earned, maxProposeTimeout)
}

// honestLongest is the (f+1)-th longest of the members' times.
func honestLongest(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)*2/3]
}

// endRound records the round that was being timed. It also stands in for old ones that were slower: faulty members
// can keep a proposer from having turns, and its one slow round would then stretch the timeouts for good.
func (t *tempo) endRound(now time.Time) {
	if t.timed == nil {
		t.timed = make([]time.Time, len(t.voting))
	}
	for member, timed := range t.timed {
		if now.Sub(timed) >= tempoKept {
			t.voting[member] = min(t.voting[member], t.waited)
		}
	}
	t.timed[t.proposer] = now
	t.voting[t.proposer], t.waited = t.waited, 0
	t.usual.Store(int64(honestLongest(t.voting)))
	t.confirmed.Store(t.lastConfirmed())
}

// lastConfirmed is when the (f+1)-th newest slow round ended, or nil if there are not so many.
func (t *tempo) lastConfirmed() *time.Time {
	var ends []time.Time
	for member, voting := range t.voting {
		if slowRound(voting) {
			ends = append(ends, t.timed[member])
		}
	}
	enough := len(t.voting) - len(t.voting)*2/3
	if len(ends) < enough {
		return nil
	}
	slices.SortFunc(ends, time.Time.Compare)
	return &ends[len(ends)-enough]
}

// slowRound reports whether votes took longer than the plain timeouts allow for.
func slowRound(voting time.Duration) bool { return votesPerProposal*voting > proposeTimeout }

// slowness is how long a round's votes take, or zero if the plain timeouts allow for that. Faulty members can
// make an honest round a few messages longer, and must not be able to turn that into longer timeouts.
func (t *tempo) slowness() time.Duration {
	usual := time.Duration(t.usual.Load())
	if !slowRound(usual) {
		return 0
	}
	return usual
}

// stragglers is how long the last honest vote may follow the first 2f+1. Faulty members that are
// near, and vote the other way, make those come early, and then every honest vote is needed.
func (t *tempo) stragglers() time.Duration {
	return min(2*t.slowness(), maxStragglers)
}

// gap is the wait between blocks. Those whose voting takes much longer are few enough without one.
func (t *tempo) gap() time.Duration {
	if time.Duration(t.usual.Load()) > 3*blockGap {
		return 0
	}
	return blockGap
}

// confirmTempo has an idle log decide empty blocks once its timeouts rest on old rounds, since only a new round can tell
// whether a slow spell is over. They are spaced, because a member that fetches them all would time none, and never stop.
func (l *Log) confirmTempo(now time.Time) {
	idle := l.engine != nil && l.position.step <= cstypes.RoundStepNewRound && now.Sub(l.since) >= heartbeat
	if confirmed := l.tempo.confirmed.Load(); idle && confirmed != nil && now.Sub(*confirmed) >= tempoKept {
		l.engine.wake()
	}
}

// proposalWait is stretched by the tempo, or by the backlog, which gives warning before any round has failed.
func (l *Log) proposalWait() time.Duration {
	wait := max(
		proposeTimeout,
		l.tempo.patience(),
		min(votesPerProposal*l.tempo.latest, farProposeTimeout),
	)
	if l.tempo.busy || l.backlogged() {
		wait = max(wait, min(l.laden(farProposeTimeout), l.blockTime()))
	}
	return wait
}

// blockTime is how long a proposer has in a backlog.
func (l *Log) blockTime() time.Duration {
	return min(fullProposeTimeout+l.tempo.slowness(), maxBlockTime)
}

// blockSize is as much as can arrive in that time.
func (l *Log) blockSize() int { return max(int(maxBlock*l.blockTime()/maxBlockTime), nearBlock) }

// prevoteWait is stretched likewise.
func (l *Log) prevoteWait() time.Duration {
	overloaded := l.tempo.patience() / 5 // Where votes take seconds, the last is later than distance explains.
	return max(l.tempo.stragglers(), overloaded, min(l.laden(prevoteTimeout), fullPrevoteTimeout))
}

func (l *Log) backlogged() bool { return fullStretch*l.pool.fullness(l.me) > 1 }

// laden lengthens a wait by the backlog alone. It is for making up losses, whose cost the tempo includes.
func (l *Log) laden(wait time.Duration) time.Duration {
	return time.Duration(float64(wait) * max(1, fullStretch*l.pool.fullness(l.me)))
}
