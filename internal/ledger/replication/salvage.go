package replication

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"

	"example.com/relay/internal/ledger/replication/raftlog"
)

// A log that was set aside with a corrupt store may go further than any that is left. Its tail may never have been
// committed, or the peer that shared it may now be on an old disk, and nobody can tell which. To keep the tail is right
// in both cases. So its replica copies from a peer as usual, and then from that log, and the others wait until it has.

// Remains are as much as can be read of a log that was set aside.
type Remains struct {
	*raftlog.Log
	Founders []uint64 // Of the disk that it was on, if they are known.
	Damaged  bool     // It may have gone any distance beyond what can be read.
	Outdated bool     // It is not the last log with which its replica took part, so it cannot stand for that.
}

// bestRemains are those that go furthest, unless they are of another history. Their log is empty if there are none.
func (g *Group) bestRemains() Remains {
	best := Remains{Log: new(raftlog.Log)}
	for _, r := range g.Remains {
		if best.End().Behind(r.End()) && !estranged(g.block.Past.Founders, r.Founders) {
			best = r
		}
	}
	return best
}

// setAside is how far the logs that were set aside may go. So an operator gives up on one by moving its folder away.
func (g *Group) setAside() (best raftlog.Position) {
	for _, r := range g.Remains {
		if r.Outdated {
			continue
		}
		if r.Damaged {
			return raftlog.Position{Index: math.MaxUint64, Term: math.MaxUint64}
		}
		if best.Behind(r.End()) {
			best = r.End()
		}
	}
	return best
}

// owns reports whether some remains are surely of this history. A founder in common shows that, being a random number.
// So does our last entry that is not empty, which has the microsecond at which it was made. An earlier one would not
// do, since a history that was restored from a backup begins like the one that was given up.
func (g *Group) owns(r Remains) bool {
	if related(g.block.Past.Founders, r.Founders) {
		return true
	}
	if !r.Has(g.Log.End()) {
		return false
	}
	for i := g.Log.End().Index; i > max(r.Base().Index, g.Log.Base().Index); i-- {
		if ours := g.Log.Entry(i).Data; len(ours) > 0 {
			return bytes.Equal(r.Entry(i).Data, ours)
		}
	}
	return false
}

// awaitSalvage returns an error while a peer has yet to salvage a log that is better than any that this replica can have.
func (g *Group) awaitSalvage(best raftlog.Position) error {
	for _, p := range g.answered() {
		if theirs := p.standing.Remains; best.Behind(theirs) && g.bestRemains().End().Behind(theirs) {
			return fmt.Errorf("waiting for %s to salvage its log, since %w", p.name, ErrSetAside)
		}
	}
	return nil
}

// salvage makes the log as good as any that was set aside, and reports whether it could. It cannot if
// that one begins beyond the end of ours. What lies between was committed, and is only in the corrupt store.
// Nor can it if nothing shows which history that one is of.
func (g *Group) salvage() bool {
	r := g.bestRemains()
	if !g.Log.End().Behind(r.End()) {
		return true
	}
	after := max(r.Base().Index, g.commit)
	term, err := r.Term(after)
	if err != nil || !g.owns(r) || !g.Log.Has(raftlog.Position{Index: after, Term: term}) {
		return false
	}
	slog.Info("salvaged the end of a log that was set aside", "term", r.End().Term, "index", r.End().Index)
	if lastTerm, _ := r.Vote(); lastTerm > g.Term() {
		g.adopt(lastTerm)
	}
	g.append(raftlog.Raft(after, r.After(after, math.MaxInt)))
	return true
}
