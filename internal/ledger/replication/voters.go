package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
)

// A starting replica must hear from every peer that counts, so a leader demotes one that would not answer it.
// A demoted replica gets only heartbeats. It is promoted as soon as it answers, and catches up afterwards:
// the quorum does not grow with it, and until then the ledger cannot spare another.

const (
	// rollTicks is how long a follower may acknowledge nothing before its leader asks it what a starting replica would.
	rollTicks = 20
	// demoteTicks is long, since a replica that comes back after it cannot stand in for another that has failed meanwhile.
	// With a failover before it, it is still under ten seconds.
	demoteTicks = 60
	// leaderlessTicks is longer than an election, and ends before a replica that is cut off can have been demoted.
	leaderlessTicks = demoteTicks / 2
)

// ErrDemoted says that a replica has caught up, and does not yet vote.
var ErrDemoted = errors.New("it was demoted while it was out of touch, and waits for a leader to promote it")

var errLeaderless = errors.New("it has not heard from a leader for some seconds: it is cut off, or too few replicas are up")

// counts reports whether a replica's votes and acknowledgements do.
func (g *Group) counts(id uint64) bool { return g.overruled || g.view.Counts(id) }

// Demoted names the members that do not count.
func (g *Group) Demoted() []string {
	return slices.DeleteFunc(g.view.Names(), func(name string) bool { return g.view.Counts(roster.ID(name)) })
}

// Voters names the others.
func (g *Group) Voters() []string {
	return slices.DeleteFunc(g.view.Names(), func(name string) bool { return !g.view.Counts(roster.ID(name)) })
}

// Fragile reports whether this leader has no voter to spare, so that each restart is an outage.
// One that is far behind, as after its promotion, can no more stand in than one that is demoted.
func (g *Group) Fragile() bool {
	out := 0
	for p := range g.members {
		if !g.view.Counts(p.id) || g.ticks-max(p.levelTick, g.ledTick) >= demoteTicks {
			out++
		}
	}
	return !g.Alone() && 2*(g.Size()-out-1) <= g.Size()
}

// append adds to the log, in place of any entries at or after the first one's index.
func (g *Group) append(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	g.Log.Append(entries)
	g.endRace = race{index: g.Log.End().Index, sentTick: g.ticks, behindTick: g.ticks, sentAt: g.now}
	g.view.Truncate(entries[0].GetIndex() - 1)
	for _, e := range entries {
		g.readRecord(raftlog.Position{Index: e.GetIndex(), Term: e.GetTerm()}, e.Data)
	}
}

func (g *Group) readRecord(at raftlog.Position, data []byte) {
	if !roster.IsEntry(data) {
		return
	}
	r, err := roster.Decode(data)
	if err == nil && len(r.Members) == 0 {
		err = errors.New("it has no members")
	}
	if err != nil {
		g.do(func() error { return fmt.Errorf("reading the roster in entry %d: %w", at.Index, err) }, nil)
		return
	}
	g.view.Append(roster.Record{At: at, Roster: r})
}

// keepRoster sees that the last committed record outlasts a restart, and the log that has it.
func (g *Group) keepRoster() {
	g.view.Committed(g.commit)
	if g.view.Settled.Guessed || g.view.Settled.At == g.block.Roster.At && len(g.block.Roster.Roster.Members) > 0 {
		return
	}
	g.block.Roster, g.blockDirty = g.view.Settled, true
	slog.Info("the roster has changed", "voters", g.Voters(), "demoted", g.Demoted())
}

// hearRoster learns of a commit from any peer, since the leader that made it may have died before it told us.
func (g *Group) hearRoster(settled raftlog.Position) {
	if p := g.view.Pending; len(p) > 0 && p[0].At == settled {
		g.view.Settle(p[0])
		g.followRoster()
	}
}

// hearRoll takes an answer to a leader's question as a sign of life, if a starting replica could count it.
func (g *Group) hearRoll(p *peer, m *Standing) {
	if m.Genesis == g.Genesis && g.objection(m) == nil && !g.superseded(p, m.incarnationOf(p.id)) {
		p.answerTick, p.reads, p.readsAs = g.ticks, m.Reads, m.incarnationOf(p.id)
		if !m.Sure {
			p.startingTick = g.ticks
		}
		g.feed(p, p.fed || m.Sure && !g.view.Has(p.id))
		g.outdate(m.View.Latest().At)
	}
}

// outdate writes the roster again if a peer has a record that was overwritten. Until a later one is committed,
// every survey that hears of that record waits for its members, who may never come.
func (g *Group) outdate(record raftlog.Position) {
	if g.Leading() && len(g.view.Pending) == 0 && record.Index > g.view.Settled.At.Index && record.Term < g.Term() {
		g.Propose(g.view.Settled.Roster.Entry())
	}
}

// flowing is when a leader last found that it had committed more, or had nothing to commit.
type flowing struct {
	commit uint64
	tick   int
}

// tickRoster calls the roll, and proposes one change at a time.
func (g *Group) tickRoster() {
	if !g.Leading() || g.waking != nil {
		return
	}
	if g.commit != g.flow.commit || g.commit == g.Log.End().Index {
		g.flow = flowing{g.commit, g.ticks}
	}
	present := func(p *peer) bool { return g.ticks-p.answerTick < rollTicks+2*surveyTicks }
	for _, p := range g.peers {
		if (g.ticks-p.answerTick >= rollTicks || !p.fed && !g.view.Has(p.id) || g.gateAsks(p)) && g.ticks%surveyTicks == 0 {
			g.Out.Send(p.name, &Survey{})
		}
		g.feed(p, p.fed && present(p))
		if p.acked.Index >= p.owed {
			p.owed, p.levelTick, p.levelTook = g.commit, g.ticks, g.ticks-p.levelTick
		}
	}
	if len(g.view.Pending) > 0 {
		return
	}
	acknowledges := func(p *peer) bool { return g.ticks-p.spokeTick < deafTicks+g.slack && g.counts(p.id) } // One that is restarting does not.
	// A promotion that could not be committed would keep that replica waiting for the silent voter, in spite of a recall.
	if i := slices.IndexFunc(g.peers, func(p *peer) bool { return present(p) && g.view.Has(p.id) && !g.view.Counts(p.id) }); i >= 0 &&
		g.backed(func(p *peer) bool { return acknowledges(p) && !p.lost }) {
		g.proposeRoster(g.peers[i], false)
		return
	}
	voting := g.backed(func(p *peer) bool { return present(p) && g.near(p) && g.view.Counts(p.id) })
	if voting {
		g.obeyRoster()
	}
	if !g.backed(acknowledges) || g.ticks-g.flow.tick >= rollTicks {
		return // A demotion could not be committed, and would still keep out the replica that comes back.
	}
	for _, p := range g.peers {
		// On an idle ledger it owed no answer until it was asked.
		silentSince := max(p.answerTick, min(p.spokeTick, p.answerTick+rollTicks), g.ledTick)
		if g.view.Counts(p.id) && g.ticks-silentSince >= demoteTicks && voting {
			slog.Warn("demoting a replica that does not answer", "replica", p.name)
			g.proposeRoster(p, true)
			g.raft.ReportUnreachable(p.id)
			return
		}
	}
	if !g.openGate() && !(voting && g.renewProviso()) {
		g.changeMembers()
	}
}

func (g *Group) proposeRoster(p *peer, demoted bool) {
	next := g.view.Settled.Roster.Demote(p.id, demoted)
	if demoted {
		if next.Proviso = g.newProviso(); next.Proviso != nil {
			g.enquire(next.Proviso, 0, 0) // They answer for no ticket that a leader has not opened.
		}
	}
	g.Propose(next.Entry())
}

// stranded reports whether this replica could make a majority only with some that were demoted.
// It may take them only by a recall, or a vouch.
func (g *Group) stranded() bool {
	if g.raft == nil || g.ticks-g.heardTick < quorumTicks {
		return false
	}
	return g.counts(g.id) && g.backed(g.near) && !g.backed(func(p *peer) bool { return g.near(p) && g.counts(p.id) })
}

// near reports whether a peer has lately been heard, in raft or starting.
func (g *Group) near(p *peer) bool {
	return p != nil && g.ticks-max(p.spokeTick, p.callTick) < quorumTicks
}

// Whole reports whether every member is in touch with this leader.
func (g *Group) Whole() bool {
	for p := range g.members {
		if !g.inTouch(p) {
			return false
		}
	}
	return true
}
