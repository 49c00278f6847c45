package replication

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft's own election timer draws on a global source of randomness, so only a
// leader ticks raft, and the rest keep this timer. Ticks stop while a process is
// starved or paused, so it does not then blame the leader.
//
// A split vote costs half a second, so followers stand in turn, and fall back on
// chance only if that fails. Nothing in this file bears on safety.
const (
	heartbeatTicks = 2
	silenceTicks   = 7  // After this long without a leader, the first in turn stands.
	turnTicks      = 2  // Each of the others waits this much longer.
	deafTicks      = 5  // A leader that hears from no majority for so long falls silent.
	quorumTicks    = 15 // After this long it steps down.
	voteTicks      = 5  // A candidate's wait for a round trip with two syncs in it.
	spreadTicks    = 3  // A wait to try again is longer by less than this, at random.

	// On a starved machine a busy leader's rounds can last over a second, and a new one would only have
	// the same work to do again. So each millisecond of strain beyond usualStrain adds a tick of slack,
	// as far as the published failover has room for that. Connectors stake money on it.
	usualStrain   = 2 * time.Millisecond
	maxSlackTicks = 15
	easeTicks     = 10 // Slack goes by a tick in so many.
)

type election struct {
	role        raft.StateType
	leader      uint64 // Zero if none is known.
	ledTerm     uint64 // The last term known to have had one.
	heardTick   int    // When the leader was last heard from.
	downs       int    // How often its link has failed since.
	ledTick     int    // When this replica last began to lead.
	ledByTick   int    // When it last led, or heard a leader.
	standTick   int    // When to stand next.
	stoodTick   int
	askedTick   int  // When it began to ask for the pre-votes that it wants.
	asking      bool // It still wants the pre-votes that it last asked for.
	toldDemoted bool // The leader's last heartbeat said that it does not count this replica.
	yielded     bool // It has made way for a rival, which it does only once: the rival may be deaf.
}

func (g *Group) startElections(leaderless bool) {
	g.election = election{ledTerm: g.Term(), heardTick: g.ticks, ledByTick: g.ticks, stoodTick: g.ticks - voteTicks}
	if leaderless {
		g.standInTurn(0, raft.None)
	} else {
		g.standInTurn(silenceTicks, raft.None)
	}
}

func (g *Group) standInTurn(ticks int, leader uint64) {
	turn := 0
	for _, p := range g.peers {
		if p.name < g.Self && p.id != leader && g.counts(p.id) {
			turn++
		}
	}
	g.standTick = g.ticks + ticks + turn*turnTicks
	if g.standTick == g.ticks {
		g.stand()
	}
}

func (g *Group) standByChance(ticks int) { g.standTick = g.ticks + ticks + g.Random.IntN(spreadTicks) }

// patience is how long to give the election for a term. It doubles with each that
// has failed, or slow disks could keep every one from finishing.
func (g *Group) patience(term uint64) int { return voteTicks << min(max(term-g.ledTerm, 1)-1, 4) }

func (g *Group) mayStand() bool { return g.counts(g.id) && g.view.Stays(g.id) && !g.stopping }

// stand asks for pre-votes. That disturbs nobody, so it can be repeated often.
func (g *Group) stand() {
	if !g.mayStand() {
		g.standByChance(1)
		g.offerLog()
		g.forgetLeader()
		return
	}
	if g.role != raft.StatePreCandidate || !g.asking {
		g.askedTick = g.ticks
	}
	g.stoodTick, g.asking = g.ticks, true
	g.standByChance(1)
	_ = g.raft.Campaign() // It cannot fail.
	g.drainRaft()
}

func (g *Group) tickRaft(passed time.Duration) {
	switch {
	case g.raft == nil:
	case g.leading:
		g.ledByTick, g.toldDemoted = g.ticks, false
		g.compareClocks()
		g.tickRaces()
		if g.resigned() {
			g.resign()
		}
		g.raft.Tick()
		if g.drainRaft(); passed >= heartbeatTicks*TickEvery && g.Leading() {
			g.Barrier() // It sends heartbeats. A round has one tick however long it is, so raft's own would skip every other round.
		}
	case g.ticks >= g.standTick:
		g.stand()
	case g.ticks-g.heardTick >= silenceTicks+g.slack-1:
		g.forgetLeader()
	}
}

func (g *Group) strained(wait time.Duration) {
	g.strain = wait
	room := max(int(g.FailoverBound/TickEvery)-silenceTicks-turnTicks, 0)
	g.slack = min(max(g.slack, int((wait-usualStrain)/time.Millisecond)), maxSlackTicks, room)
}

// deaf reports whether this replica leads and has stopped hearing from a majority.
// Its messages may still arrive, and would keep the others from replacing it. A peer that is restarting counts, or it would rejoin to silence.
func (g *Group) deaf() bool { return g.deafFor(deafTicks + g.slack) }

func (g *Group) deafFor(ticks int) bool {
	return g.leading && !g.backed(func(p *peer) bool { return g.ticks-max(p.spokeTick, p.callTick) < ticks && g.counts(p.id) })
}

// spent reports whether a leader that has fallen silent has had all the time that one which stops dead is given. It then
// says so, or its followers would add their slack to its own. With none, they are standing by then anyway.
func (g *Group) spent() bool {
	const grace = silenceTicks - deafTicks
	return g.slack > 0 && (g.deafFor(max(deafTicks, g.slack)+silenceTicks) || g.stuckFor(g.slack+max(grace, silenceTicks-g.slack)))
}

func (g *Group) resigned() bool { return g.spent() || g.outOfTime() }

// resign tells the followers not to wait for this leader. It gives up nothing, and may yet be heard again first.
func (g *Group) resign() {
	for _, p := range g.peers {
		if !p.fed {
			g.sendRaft(p, &Raft{Type: uint8(pb.MsgHeartbeatResp), Term: g.Term(), Reject: true}) // Raft itself rejects no heartbeat.
		}
	}
}

// Following names the replicas that have lately answered this leader, or have not yet had the time to.
func (g *Group) Following() (names []string) {
	for _, p := range g.peers {
		if g.ticks-max(p.spokeTick, g.stoodTick) < quorumTicks+g.slack && g.counts(p.id) {
			names = append(names, p.name)
		}
	}
	return names
}

func (g *Group) changeRole(s *raft.SoftState) {
	if s.Lead != g.leader && s.Lead != raft.None {
		slog.Info("new leader", "leader", g.name(s.Lead), "term", g.Term())
	}
	if s.Lead != raft.None {
		g.ledTerm = g.Term()
	}
	if s.RaftState == raft.StateCandidate || g.leading {
		g.standByChance(g.patience(g.Term()))
	}
	if s.RaftState == raft.StateLeader {
		g.ledTick, g.handedAt = g.ticks, 0
		g.callFollowers()
	}
	g.heir = nil
	g.role, g.leader, g.leading = s.RaftState, s.Lead, s.RaftState == raft.StateLeader
}

func (g *Group) hearLeader(leader *peer) {
	g.heardTick, g.downs, g.yielded = g.ticks, 0, false
	g.ledByTick = g.ticks
	g.obeyRoster()
	g.standInTurn(silenceTicks+g.slack, leader.id)
	for _, p := range g.peers {
		p.preVote = nil
	}
}

// suspectLeader spares the wait for a leader whose process has died: its link
// ends, and so does an attempt to make another.
func (g *Group) suspectLeader(p *peer) {
	if p.id != g.leader {
		return
	}
	g.downs++
	if g.downs == 1 {
		g.Out.Send(p.name, &Survey{})
		return
	}
	g.giveUpOn(p)
}

func (g *Group) giveUpOn(leader *peer) {
	g.standInTurn(0, leader.id)
	g.forgetLeader()
}

// forgetLeader frees this replica to vote, and answers those who asked too early.
func (g *Group) forgetLeader() {
	_ = g.raft.ForgetLeader() // It cannot fail.
	g.drainRaft()
	for _, p := range g.peers {
		if m := p.preVote; m != nil {
			p.preVote = nil
			g.stepRaft(p, m)
		}
	}
}

// hearPreVote settles which of two rivals goes on, and reports whether raft should see the request.
func (g *Group) hearPreVote(rival *peer, m *Raft) bool {
	end := g.Log.End()
	asking := g.role == raft.StatePreCandidate && g.asking
	justStood := asking && g.ticks-g.stoodTick < turnTicks
	// A distant rival may have stood before it heard us. It will make way, so we must not, while our answers may still come.
	hopeful := asking && g.ticks-g.askedTick < voteTicks
	switch {
	case g.leader != raft.None:
		rival.preVote = m
	case m.Term != g.Term()+1 || g.role == raft.StateCandidate:
	case (justStood || hopeful) && end == m.At && g.Self < rival.name:
		return false
	case m.At.Behind(end):
		if !justStood && !g.yielded && g.mayStand() {
			g.stand() // Its turn has come, since the rival cannot have its vote.
		}
	case !g.yielded:
		g.yielded, g.asking = true, false
		g.standByChance(voteTicks - 1)
	}
	return true
}

// hearVote gives a candidate time to win. If the two are splitting the vote, one of them soon tries again.
func (g *Group) hearVote(rival *peer, m *Raft) {
	switch end := g.Log.End(); {
	case m.Term > g.Term() && !m.At.Behind(end):
		g.standByChance(g.patience(m.Term))
	case m.Term == g.Term() && g.role == raft.StateCandidate && (m.At.Behind(end) || m.At == end && g.Self < rival.name):
		g.standTick = min(g.standTick, g.ticks+turnTicks)
	}
}

// MissesLeader reports whether no other replica is known to lead, or that one's heartbeat is overdue.
func (g *Group) MissesLeader() bool {
	return g.leader == raft.None || g.leading || g.ticks-g.heardTick >= silenceTicks-3
}
