package comet

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
)

// logBound is the longest that an entry which every honest member has may wait for
// the log, where a message takes d and a sync s. docs/notary.md derives it.
func logBound(f int, d, s time.Duration) time.Duration {
	height := 3*(d+s) + 3*d + blockGap
	waits := prevoteTimeout + precommitTimeout
	faulty := proposeTimeout + waits + 2*(d+s)
	after := max(waits+3*(d+s), farProposeTimeout-proposeTimeout)
	return time.Duration(f+2)*height + time.Duration(f*(f+1)/2)*(faulty+after)
}

// Promised is a verdict within 1.69 s of the deadline, for f = 2, delays and syncs of 5 ms, and clocks within 50 ms.
func TestTheTimeoutsFitThePromisedBound(t *testing.T) {
	const d, s, e = 5 * time.Millisecond, 5 * time.Millisecond, 50 * time.Millisecond
	if bound := 2*e + 4*d + 2*s + 250*time.Millisecond + logBound(2, d, s); bound > 1690*time.Millisecond {
		t.Errorf("the bound is %v", bound)
	}
}

// A timekeeper is the referee of a schedule's timed phase. It checks the bound, and
// the two steps of its derivation, which a fault breaks long before it breaks the sum.
type timekeeper struct {
	t     *testing.T
	plot  *plot
	delay time.Duration
	began bool                 // The clock is running.
	first map[uint64]time.Time // When each height was first delivered.
	has   map[string]bool      // By member and entry.
}

// voted requires that an honest proposer's round fails only just after a faulty proposer's.
func (k *timekeeper) voted(member int, at step) {
	view := k.plot.views[at.height]
	honest := func(round int32) bool { return round < 0 || k.plot.keys[view.proposer(at.height, round)] == nil }
	if k.began && view != nil && at.round > 0 && honest(at.round-1) && honest(at.round-2) {
		k.t.Errorf("spoiled round: member %d has gone on to %+v, under %+v", member, at, k.plot.plan)
	}
}

// delivered requires that a decision reaches every honest member within three delays: its announcement, a request and the block.
func (k *timekeeper) delivered(member int, height uint64, entries [][]byte) {
	if _, ok := k.first[height]; !ok {
		k.first[height] = time.Now()
	}
	if lag := time.Since(k.first[height]); k.began && lag > 3*k.delay {
		k.t.Errorf("left behind: member %d delivered height %d %v after another, under %+v", member, height, lag, k.plot.plan)
	}
	for _, entry := range entries {
		k.has[fmt.Sprint(member, entry)] = true
	}
}

// playTimed is a schedule's second phase. The network is prompt, and the faulty members work to a plan.
// It changes the plan after every few entries, and keeps a change that makes them wait longer.
func (s *schedule) playTimed() (longest time.Duration) {
	s.delay = pick[time.Duration](s.dice, 1, 2, 5, 8) * time.Millisecond
	s.run(2*time.Second, never) // For the packets that straggle.
	for _, m := range s.honest() {
		m.log.pool.remove(s.offered) // Or some would be given a backlog's timeouts.
	}
	s.keeper = &timekeeper{t: s.t, plot: s.newPlot(), delay: s.delay, first: map[uint64]time.Time{}, has: map[string]bool{}}
	if s.chance(0.3) && !s.playBlackHole() {
		return 0
	}
	for range 2 { // The members' tempo is still that of the faults.
		s.run(tempoKept, never)
		if _, ok := s.wait(recovery); !ok {
			s.t.Errorf("no progress: an entry waited %v on a prompt network", recovery)
			return 0
		}
	}
	s.run(time.Second, never)

	s.trace("timed, with delays of %v", s.delay)
	plot, f := s.keeper.plot, s.committee.F()
	bound := logBound(f, s.delay, 0)
	s.keeper.began, s.pardon = true, s.chance(0.9)
	best := plot.plan
	for range 6 * f * f { // Two have much more to try than one.
		plot.plan = best.vary(s.dice)
		if s.chance(0.5) {
			plot.plan = best.afresh(s.dice)
		}
		for range 3 {
			s.run(pick(s.dice, 0, 0, s.upTo(400*time.Millisecond)), never)
			waited, ok := s.wait(bound)
			if !ok {
				s.t.Errorf("late entry: it has waited %v, under %+v", waited, plot.plan)
			}
			if s.t.Failed() {
				return waited
			}
			if waited > longest {
				best, longest = plot.plan, waited
			}
		}
	}
	return longest
}

func never() bool { return false }

// afresh has the faulty members tell each honest one a story of its own in their turns, and leaves the other turns to chance.
func (p plan) afresh(d dice) plan {
	p.habits, p.skip = nil, d.Uint64N(maxSkip+1)
	all := uint(1<<p.members - 1)
	anyOf := func() uint { return d.UintN(all + 1) }
	for _, turn := range slices.Compact([]int{0, p.second}) {
		tell := func(cue int, wait time.Duration, what deed, to uint) {
			p.habits = append(p.habits, habit{turn: turn, cue: cue, wait: wait, deed: what, to: to})
		}
		next := uint(1<<(1+d.IntN(2))-1) << (turn + 1) // One or two whose turns follow.
		shown := pick(d, anyOf(), anyOf()|d.UintN(all+1), all&^next, all&^next)
		tell(0, pick(d, 0, 0, proposeTimeout-d.upTo(precommitTimeout)), doPropose, shown)
		tell(0, 0, doProposeJunk, pick(d, 0, all&^shown))
		tell(0, 0, doBoast, pick(d, 0, anyOf()))
		for cue, deeds := range [][2]deed{{doPrevote, doPrevoteNil}, {doPrecommit, doPrecommitNil}} {
			told := pick(d, 0, anyOf(), all)
			tell(1+cue, 0, deeds[0], told)
			tell(1+cue, 0, deeds[1], pick(d, 0, anyOf(), all)&^told)
		}
		tell(2, d.upTo(precommitTimeout), doBoast, pick(d, 0, anyOf()))
	}
	return p.vary(d)
}

// playBlackHole has one honest member lose every large packet and some others, so that it hears votes and no quorum. The faulty
// members meanwhile lead the rest through rounds that fail, and then stop. It reports whether the log got over that.
func (s *schedule) playBlackHole() bool {
	plot := s.keeper.plot
	s.deaf = pick(s.dice, s.honest()...)
	rest := uint(1<<plot.members-1) &^ (1 << slices.Index(plot.order, s.deaf.member))
	for turn := range plot.members {
		plot.habits = append(plot.habits, habit{turn: turn, cue: 1, deed: doPrevoteNil, to: rest}, habit{turn: turn, cue: 2, deed: doPrecommitNil, to: rest})
	}
	s.trace("member %d loses large packets", s.deaf.member)
	s.wait(s.upTo(3 * time.Second))
	s.deaf, plot.habits = nil, nil
	_, ok := s.wait(recovery)
	if !ok {
		s.t.Errorf("no progress: an entry waited %v after one member had lost large packets", recovery)
	}
	return ok
}

// wait offers every honest member a new entry, and reports whether all delivered it in time.
func (s *schedule) wait(limit time.Duration) (waited time.Duration, ok bool) {
	began, entry := time.Now(), fmt.Append(nil, "timed ", s.Uint64())
	author := pick(s.dice, s.honest()...).member
	for _, m := range s.honest() {
		m.log.Offer(author, entry)
	}
	ok = s.run(limit, func() bool {
		return !slices.ContainsFunc(s.honest(), func(m *machine) bool { return !s.keeper.has[fmt.Sprint(m.member, entry)] })
	})
	return time.Since(began), ok
}

func (s *schedule) honest() []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !m.honest })
}

// newPlot begins with no habits.
func (s *schedule) newPlot() *plot {
	turns, faulty := s.forger.chain.turns, s.forger.faulty
	first := slices.Index(turns, faulty[0])
	order := slices.Concat(turns[first:], turns[:first])
	p := newPlot(plan{members: len(order), second: slices.Index(order, faulty[len(faulty)-1])}, order, s.forger.keys)
	p.after = s.after
	p.send = func(from, to int, data []byte) {
		for _, m := range s.honest() {
			if m.member == to {
				s.after(s.upTo(s.delay), func() { s.arrive(from, m, data) })
			}
		}
	}
	p.look(&s.committee, s.honest()[0].life.Store, 0)
	return p
}

// watch shows an honest member's output to the plot and the timekeeper.
func (s *schedule) watch(m *machine, o output) {
	k := s.keeper
	switch {
	case o.packet != nil:
		k.plot.hear(m.member, o.packet)
		for _, message := range messages(o.packet) {
			if v, ok := message.(*consensus.VoteMessage); ok && s.forger.chain.turns[v.Vote.ValidatorIndex] == m.member {
				k.voted(m.member, step{v.Vote.Height, v.Vote.Round, v.Vote.Type})
			}
		}
	case o.height > 0:
		if k.plot.views[int64(o.height+1)] == nil {
			k.plot.look(&s.committee, m.life.Store, blockGap)
		}
		k.delivered(m.member, o.height, o.entries)
		if s.pardon {
			m.log.pardon(s.forger.faulty)
		}
	}
}

// pardon has a member think well of some others, as it would if they had behaved until now. Otherwise they would get few turns.
func (l *Log) pardon(members []int) {
	l.conduct.mu.Lock()
	defer l.conduct.mu.Unlock()
	l.conduct.decided = choice{}
	for _, member := range members {
		l.conduct.until[member] = time.Time{}
		l.spoke[member].Store(math.MaxInt32)
	}
}
