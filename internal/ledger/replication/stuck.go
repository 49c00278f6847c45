package replication

import (
	"time"

	"example.com/relay/protocol"
)

// A leader commits only what is on its own disk. If that hangs, its followers still hear from it, so it must notice by itself.
// It compares its sync with theirs of the same entries. What it has logged since is no evidence: under load they always lack some.
// Nothing in this file bears on safety.

const (
	// doubtTicks into a sync that the followers have outrun, a leader times the line to them, to know how long an election would take.
	doubtTicks = 3
	// electionTrips are the news that it resigns, the pre-votes, the votes, and the new leader's first entry.
	electionTrips = 4
)

// A race is the followers' syncing of a leader's log up to some entry.
type race struct {
	index      uint64
	sentTick   int
	behindTick int // When too few of them last had it to be a majority by themselves.

	sentAt, ackedAt protocol.Instant // The latter is when a commit first lacked only the leader's sync,
	quickest        *peer            // and this is whose acknowledgement that was.
}

type races struct {
	endRace  race // To the end of the log.
	syncRace race // To the end of the sync under way.
}

func (g *Group) hasAcked(p *peer, index uint64) bool {
	return p != nil && p.acked.Term == g.Term() && p.acked.Index >= index
}

func (g *Group) tickRaces() {
	for _, r := range []*race{&g.endRace, &g.syncRace} {
		if !g.view.Quorum(func(id uint64) bool { return g.hasAcked(g.peer(id), r.index) }) {
			r.behindTick = g.ticks
		}
	}
}

// outrunFor reports whether this leader's sync has lasted so long, and a majority without it have synced as much.
func (g *Group) outrunFor(ticks int) bool {
	return g.leading && g.syncing && g.ticks-max(g.syncTick, g.ledTick) >= ticks && g.syncRace.behindTick < g.ticks
}

// electionTrip is the round trip to the farthest follower that is needed for a majority without this leader.
// One so long that no election would fit in the failover is more likely that of a starved follower.
func (g *Group) electionTrip() time.Duration {
	without := g.tripTo(func(near func(*peer) bool) bool {
		return g.view.Quorum(func(id uint64) bool { p := g.peer(id); return p != nil && near(p) })
	})
	return max(g.trip(), min(without, g.FailoverBound/electionTrips))
}

// stuckFor reports whether this leader's disk has for so long held up a ledger that would do better without it.
// It allows twice what the followers' disks took besides, or evenly slow disks would unseat every leader.
func (g *Group) stuckFor(ticks int) bool {
	ticks += max(deafTicks, int(g.CommitBound/TickEvery))
	if !g.outrunFor(ticks) {
		return false
	}
	theirs := g.syncRace.behindTick - max(g.syncRace.sentTick, g.ledTick) - int(g.electionTrip()/TickEvery)
	return g.outrunFor(ticks + 2*max(theirs, 0))
}

// outOfTime reports whether a stuck leader has left just enough of the published failover for an election, in which the first in turn may lose.
func (g *Group) outOfTime() bool {
	return g.stuckFor(0) && g.outrunFor(int((g.FailoverBound-electionTrips*g.electionTrip())/TickEvery)-turnTicks)
}
