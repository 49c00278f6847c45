package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
)

// A survey's answers are enough only if they come from the ledger's present machines, with disks of one
// history, of which a majority have lost nothing. This file is how a starting replica finds that they are not.

// These keep a replica waiting until its operator has acted. docs/guides/ledger.md has the steps.
var (
	ErrOtherHistory = errors.New(`one of the disks is from another history of this ledger: see "Empty a disk of another history" in the ledger's guide`)
	ErrSetAside     = errors.New(`what was set aside as corrupt goes further than the data that is left: see "Put corrupt disks back" in the ledger's guide`)
	ErrNotWhole     = errors.New(`too few replicas have their own logs to show that nothing is lost: put their disks back, or begin a new era with "relay ledger restore"`)
	ErrMoved        = errors.New(`this disk is new or was moved, or its replica has since run elsewhere, and the other machines could still make a ledger of their own: once they are off for good, start it with --old-machines-off`)
	ErrVouchRefuted = errors.New(`the vouch is wrong, since the ledger's registrars have seen it go further than any log that is at hand: bring back a silent replica, or begin a new era with "relay ledger restore"`)
	ErrNeedsVouch   = errors.New(`the ledger needs a silent replica back, or a vouch: if it is gone and this disk is no old copy, restart with "relay ledger --vouch CONFIG": see "Vouch for a disk" in the ledger's guide`)
)

// These pass by themselves, as a rule.
var (
	errOtherKeys = errors.New("the replicas' directories list different replicas or keys: if a machine was replaced, stop the old one")
	errUnfilled  = errors.New("it has not caught up, so it cannot make a majority with a disk that is vouched for")
	errSilent    = errors.New("it waits for every replica that votes to answer")
)

// estranged reports whether two disks' founders are those of different histories. A disk that has none yet is of any.
//
// Terms and indexes cannot tell: after a trial, both begin again at 1. So a disk takes as its founders, once, the lives of all who
// answer its first survey, and all their founders. Any two disks of one history then have a founder in common, and nobody has had to agree.
func estranged(a, b []uint64) bool { return len(a) > 0 && len(b) > 0 && !related(a, b) }

func related(a, b []uint64) bool {
	return slices.ContainsFunc(a, func(life uint64) bool { return slices.Contains(b, life) })
}

// objection says why an answer cannot count, or is nil.
func (g *Group) objection(m *Standing) error {
	switch {
	case m.Keys != g.Keys:
		return errOtherKeys
	case estranged(g.block.Past.Founders, m.Past.Founders), g.view.Descent().Parts(m.View.Descent()):
		return ErrOtherHistory
	case g.Vouched && m.Past.Unfilled:
		return errUnfilled
	case g.Vouched && m.incarnationOf(g.id) != 0 && m.incarnationOf(g.id) != g.incarnation():
		return ErrVouchOutlived
	}
	return nil
}

// A census is what a round of answers shows, with this replica's own.
type census struct {
	disks []disk
	view  roster.View
	best  raftlog.Position
}

type disk struct {
	*Standing
	id uint64
}

func (g *Group) census() census {
	c := census{disks: []disk{{g.standing(), g.id}}, view: g.view}
	for _, p := range g.answered() {
		c.disks, c.view = append(c.disks, disk{p.standing, p.id}), c.view.Merge(p.standing.View)
	}
	// A follower may be far away, and has nothing that a running member lacks for long.
	running := c.running() > 0
	for _, m := range c.disks {
		if c.best.Behind(m.End) && (c.view.Has(m.id) || !running) {
			c.best = m.End
		}
	}
	return c
}

// disk returns nil for a replica that has not answered.
func (c *census) disk(id uint64) *Standing {
	if i := slices.IndexFunc(c.disks, func(m disk) bool { return m.id == id }); i >= 0 {
		return c.disks[i].Standing
	}
	return nil
}

// those picks the replicas that have answered, and meet a condition.
func (c *census) those(meets func(id uint64, m *Standing) bool) func(id uint64) bool {
	return func(id uint64) bool { return c.disk(id) != nil && meets(id, c.disk(id)) }
}

// count says how many of those that have answered meet a condition.
func (c *census) count(meets func(id uint64, m *Standing) bool) (n int) {
	for _, m := range c.disks {
		if meets(m.id, m.Standing) {
			n++
		}
	}
	return n
}

// filled reports whether a majority have their own logs.
func (c *census) filled() bool {
	return c.view.Quorum(c.those(func(_ uint64, m *Standing) bool { return !m.Past.Unfilled }))
}

// running is how many of the replicas that vote are in raft.
func (c *census) running() int { return c.count(c.runs) }

func (c *census) runs(id uint64, m *Standing) bool { return m.Sure && !c.view.Skips(id) }

// beginning reports whether the operator has said that a history begins here, so that empty disks are no loss.
func (c *census) beginning() bool {
	return c.count(func(id uint64, m *Standing) bool { return m.FirstStart && c.view.Has(id) }) == len(c.view.Names()) &&
		c.count(func(_ uint64, m *Standing) bool { return !m.FirstStart && m.End.Index > 0 }) == 0 ||
		c.count(func(_ uint64, m *Standing) bool { return m.Past.Restored }) > 0
}

// misgiving says why a whole round of answers is not enough, or is nil.
func (g *Group) misgiving(c *census) error {
	for i, m := range c.disks {
		for _, earlier := range c.disks[:i] {
			if estranged(m.Past.Founders, earlier.Past.Founders) || m.View.Descent().Parts(earlier.View.Descent()) {
				return fmt.Errorf("comparing %s with %s: %w", g.name(earlier.id), g.name(m.id), ErrOtherHistory)
			}
		}
	}
	for _, p := range g.peers {
		if p.foreign && g.defersTo(p) {
			return fmt.Errorf("comparing with %s: %w", p.name, ErrOtherHistory)
		}
	}
	if !c.beginning() {
		if why := g.loss(c); why != nil {
			return why
		}
		if why := g.rivals(c); why != nil && !g.OldMachinesOff {
			return why
		}
	}
	return g.awaitSalvage(c.best)
}

// defersTo reports whether this replica must stay out if a peer is of another history. A restore can move every vote
// at once, and the voters that it left behind need nobody else by their own roster.
func (g *Group) defersTo(p *peer) bool {
	return slices.Contains(g.Listed.Voters, p.name) && !slices.Contains(g.Listed.Voters, g.Self)
}

// loss says why the disks may lack something that was confirmed, or is nil. The ledger is whole if a majority have their
// own logs, even ones that they set aside. It is also whole if a voter is still running, and the empty ones were never a quorum by themselves.
func (g *Group) loss(c *census) error {
	emptyVoters := c.those(func(id uint64, m *Standing) bool { return m.Past.Unfilled && !c.view.Skips(id) })
	withLogs := c.those(func(_ uint64, m *Standing) bool { return !m.Past.Unfilled || m.SetAside.Index > 0 })
	switch {
	case c.filled(), !c.view.AnyMajority(emptyVoters) && c.running() > 0:
		return nil
	case c.count(func(_ uint64, m *Standing) bool { return c.best.Behind(m.SetAside) }) > 0:
		return ErrSetAside
	case c.best.Index == 0:
		return fmt.Errorf(`%w; none has any log, and nothing says that this is its first start: see "A replica finds no ledger" in the ledger's guide`, ErrNotWhole)
	case !c.view.Quorum(withLogs):
		return ErrNotWhole
	}
	return nil
}

// hesitate notes why this replica stays out, and tells the operator now and then.
func (g *Group) hesitate(why error) {
	g.doubt = why
	g.complain(why)
}

func (g *Group) complain(why error) {
	if g.ticks >= g.complainTick || g.onlyWarned && g.doubt != nil {
		g.complainTick, g.onlyWarned = g.ticks+complainTicks, g.doubt == nil
		level := slog.LevelError
		if g.doubt == nil {
			level = slog.LevelWarn // A peer is silent, as one may be in any start.
		}
		slog.Log(context.Background(), level, "cannot take part", "cause", why)
	}
}

// Doubt says what keeps this replica from voting, if that is more than having to catch up.
func (g *Group) Doubt() error {
	switch w := g.waking; {
	case !slices.Contains(g.Listed.All, g.Self):
		return errRemoved
	case g.doubt != nil:
		return g.doubt
	case w != nil && w.rivalled():
		return ErrRival
	case w != nil && g.ticks-w.tick > graceTicks:
		return ErrPaused
	case w == nil && g.survey != nil && g.copy == nil && g.ticks-g.surveyTick >= graceTicks:
		return g.silence()
	case g.stranded():
		return fmt.Errorf("the peers that answer were demoted, so %w", ErrNeedsVouch)
	case g.raft != nil && (g.view.Has(g.id) && !g.counts(g.id) || g.toldDemoted):
		return ErrDemoted
	case g.raft != nil && g.ticks-g.ledByTick >= leaderlessTicks:
		return errLeaderless
	case g.raft != nil && !g.view.Settled.Roster.Has(g.id) && slices.Contains(g.Listed.Voters, g.Self):
		return errNoVoteYet
	}
	return nil
}

// silence names the peers that a survey waits for, and says whether anything but their return can end the wait.
func (g *Group) silence() error {
	c := g.census()
	silent, running := g.silent(&c), c.those(c.runs)
	names := strings.Join(silent, ", ")
	if notaries := g.silentRegistrars(&c); notaries != nil {
		names += " (a demoted replica can be done without once the notaries answer, so first mend the links to " + strings.Join(notaries, ", ") + ")"
	}
	switch {
	case len(silent) == 0 && g.StartsAlone():
		return g.DoubtListing()
	case len(silent) == 0:
		return nil
	case !g.Vouched && !g.block.Past.Unfilled && c.filled() && !c.view.Quorum(running):
		return fmt.Errorf("there is no answer from %s, so %w", names, ErrNeedsVouch)
	default:
		return fmt.Errorf("there is no answer from %s, and %w", names, errSilent)
	}
}

// takeFounders puts the disk's founders on it, ahead of any entry, and then goes on with the survey.
func (g *Group) takeFounders(c *census) {
	var founders []uint64
	for _, m := range c.disks {
		founders = append(append(founders, m.Life), m.Past.Founders...)
	}
	slices.Sort(founders)
	g.block.Past.Founders, g.blockDirty, g.founding = slices.Compact(founders), true, true
	g.afterSync(func() {
		g.founding = false
		g.concludeSurvey()
	})
}
