package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"example.com/relay/internal/ledger/raftlog"
)

// A survey's answers are enough only if they come from the ledger's present machines, with disks of one
// history, of which a majority have lost nothing. This file is how a starting replica finds that they are not.

// These keep a replica waiting until its operator has acted. docs/guides/ledger.md has the steps.
var (
	ErrOtherHistory = errors.New(`one of the disks is from another history of this ledger: see "Empty a disk of another history" in the ledger's guide`)
	ErrSetAside     = errors.New(`what was set aside as corrupt goes further than the data that is left: see "Put corrupt disks back" in the ledger's guide`)
	ErrMajorityNew  = errors.New(`a majority of the replicas have new disks, and their old machines could still make a ledger of their own: see "Replace a majority of the machines" in the ledger's guide`)
)

// These pass by themselves, as a rule.
var (
	errOtherKeys = errors.New("the replicas' directories give them different keys: if a machine was replaced, stop the old one")
	errUnfilled  = errors.New("it has not caught up, so it cannot make a majority with a disk that is vouched for")
)

// estranged reports whether two disks' founders are those of different histories. A disk that has none yet is of any.
//
// Terms and indexes cannot tell: after a trial, both begin again at 1. So a disk takes as its founders, once, the lives of all who
// answer its first survey, and all their founders. Any two disks of one history then have a founder in common, and nobody has had to agree.
func estranged(a, b []uint64) bool { return len(a) > 0 && len(b) > 0 && !related(a, b) }

func related(a, b []uint64) bool {
	return slices.ContainsFunc(a, func(life uint64) bool { return slices.Contains(b, life) })
}

// A Past is what a replica knows of its disk, beside what is in the log.
type Past struct {
	Founders []uint64         // Which history of the ledger it is of: see estranged.
	Unfilled bool             // The disk began empty, and has not yet satisfied the restart rule.
	SetAside raftlog.Position // While it is unfilled: how far the logs that it set aside as corrupt may go.
}

// Marks keeps a Past on disk. Its methods run in jobs, and what they write is durable when they return.
type Marks interface {
	MarkFounders([]uint64) error
	MarkFilled() error
}

// objection says why an answer cannot count, or is nil.
func (g *Group) objection(m *Standing) error {
	switch {
	case m.Keys != g.Keys && m.Keys != noKeys:
		return errOtherKeys
	case estranged(g.Founders, m.Founders):
		return ErrOtherHistory
	case g.Vouched && m.Unfilled:
		return errUnfilled
	case g.Vouched && m.incarnationOf(g.id) != 0 && m.incarnationOf(g.id) != g.incarnation():
		return ErrVouchOutlived
	}
	return nil
}

// misgiving says why a whole round of answers is not enough, or is nil.
func (g *Group) misgiving(best raftlog.Position) error {
	if best.Behind(g.Log.End()) {
		best = g.Log.End()
	}
	lost := best.Behind(g.SetAside)
	for i, p := range g.peers {
		// Our founders may be newer than the answer, if the survey began again while they were being written.
		if estranged(g.Founders, p.standing.Founders) {
			return fmt.Errorf("comparing with %s: %w", p.name, ErrOtherHistory)
		}
		for _, earlier := range g.peers[:i] {
			if estranged(p.standing.Founders, earlier.standing.Founders) {
				return fmt.Errorf("comparing %s with %s: %w", earlier.name, p.name, ErrOtherHistory)
			}
		}
		lost = lost || best.Behind(p.standing.SetAside)
	}
	if g.majorityUnfilled() && lost {
		return ErrSetAside
	}
	if g.replacesMajority() && !g.OldMachinesOff {
		return ErrMajorityNew
	}
	if g.amongPaused() {
		return ErrPeersPaused
	}
	return g.awaitSalvage(best)
}

// blank reports whether a disk is new, and has not yet got through a survey of a ledger that has had a leader.
func blank(term uint64, past Past) bool { return term == 0 && past.SetAside == raftlog.Position{} }

// replacesMajority reports whether this is one of a majority of new disks, in a history that began without it.
// The old machines may only be cut off. They would then go on, as they must when the others have failed.
func (g *Group) replacesMajority() bool {
	blanks := 1
	for _, p := range g.peers {
		if blank(p.standing.Term, p.standing.Past) {
			blanks++
		}
	}
	return g.begunWithout() && blank(g.Term(), g.Past) && 2*blanks > len(g.Replicas)
}

// hesitate notes why this replica stays out, and tells the operator now and then.
func (g *Group) hesitate(why error) {
	g.doubt = why
	if g.ticks >= g.complainTick {
		g.complainTick = g.ticks + complainTicks
		slog.Error("cannot rejoin", "cause", why)
	}
}

// Doubt is the last thing that a starting or waking replica found wrong with its peers' answers, or nil.
func (g *Group) Doubt() error {
	if g.doubt == nil && g.waking != nil {
		return g.waking.why
	}
	return g.doubt
}

// takeFounders puts the disk's founders on it, ahead of any entry, and then goes on with the survey.
func (g *Group) takeFounders() {
	founders := []uint64{g.life}
	for _, p := range g.peers {
		founders = append(append(founders, p.standing.Life), p.standing.Founders...)
	}
	slices.Sort(founders)
	g.keepFounders(slices.Compact(founders))
}

func (g *Group) keepFounders(founders []uint64) {
	g.founding = true
	g.do(func() error { return g.Marks.MarkFounders(founders) }, func() {
		g.Founders, g.founding = founders, false
		if g.survey != nil {
			g.concludeSurvey()
		}
	})
}

// lacksFounders reports whether this replica rejoined without any, as it does beside a peer of an earlier release.
func (g *Group) lacksFounders() bool {
	return len(g.Founders) == 0 && g.survey == nil && !g.founding
}

// askFounders looks out for the last peer's upgrade. That one takes founders, and this process is among them.
func (g *Group) askFounders() {
	if g.lacksFounders() {
		for _, p := range g.peers {
			g.Out.Send(p.name, &Survey{})
		}
	}
}

// inheritFounders is for when every peer has founders from an upgrade that was undone, so that none will take new ones.
// It takes them all, as a restart would. Each peer was in raft when it answered, so they are of this history.
func (g *Group) inheritFounders(from *peer, theirs []uint64) {
	from.founders = theirs
	founders := []uint64{g.life}
	for _, p := range g.peers {
		if len(p.founders) == 0 {
			return
		}
		founders = append(founders, p.founders...)
	}
	slices.Sort(founders)
	g.keepFounders(slices.Compact(founders))
}

// markFilled lets the disk be vouched for, once all that it has copied is synced.
func (g *Group) markFilled() {
	g.afterSync(func() {
		g.do(g.Marks.MarkFilled, func() { g.Unfilled, g.SetAside = false, raftlog.Position{} })
	})
}
