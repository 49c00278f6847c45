package replication

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// Raft's own election timer draws on a global source of randomness, so only a
// leader ticks raft, and the rest keep this timer. Ticks stop while a process is
// starved or paused, so it does not then blame the leader.
const (
	heartbeatTicks = 2
	silenceTicks   = 7  // After this long without a leader, a follower will help to elect another.
	quorumTicks    = 15 // A leader that hears from no majority for so long steps down.
	voteTicks      = 5  // A candidate's wait for a round trip with a sync in it.
	spreadTicks    = 3  // Each wait is longer by up to this much, at random.
)

type election struct {
	role      raft.StateType
	leader    uint64 // Zero if none is known.
	heardTick int    // When the leader was last heard from.
	downs     int    // How often its link has failed since.
	standTick int    // When to stand next.
	stoodTick int
}

func (g *Group) startElections(leaderless bool) {
	g.election = election{heardTick: g.ticks, stoodTick: g.ticks - voteTicks}
	if g.standIn(silenceTicks); leaderless {
		g.stand()
	}
}

func (g *Group) standIn(ticks int) { g.standTick = g.ticks + ticks + g.Random.IntN(spreadTicks) }

// stand asks for pre-votes. That disturbs nobody, so it can be repeated often.
func (g *Group) stand() {
	g.stoodTick = g.ticks
	g.standIn(1)
	_ = g.raft.Campaign() // It cannot fail.
}

func (g *Group) tickRaft() {
	switch {
	case g.raft == nil:
	case g.leading:
		g.raft.Tick()
	case g.ticks >= g.standTick:
		g.stand()
	case g.ticks-g.heardTick >= silenceTicks:
		_ = g.raft.ForgetLeader() // Nor can this.
	}
	g.drainRaft()
}

func (g *Group) changeRole(s *raft.SoftState) {
	if s.Lead != g.leader && s.Lead != raft.None {
		slog.Info("new leader", "leader", g.Replicas[s.Lead-1], "term", g.Term())
	}
	if s.RaftState == raft.StateCandidate || s.RaftState == raft.StateFollower && s.Lead == raft.None && g.leader == raft.None {
		g.standIn(voteTicks) // An election is under way.
	} else if g.leading {
		g.standIn(silenceTicks)
	}
	g.role, g.leader, g.leading = s.RaftState, s.Lead, s.RaftState == raft.StateLeader
}

func (g *Group) hearLeader() {
	g.heardTick, g.downs = g.ticks, 0
	g.standIn(silenceTicks)
}

// suspectLeader spares the wait for a leader whose process has died: its link
// ends, and so does an attempt to make another.
func (g *Group) suspectLeader(p *peer) {
	if p.id != g.leader {
		return
	}
	if g.downs++; g.downs == 1 {
		g.Out.Send(p.name, &Survey{})
	} else {
		g.stand()
	}
}

// outranks keeps two replicas that stand at once from splitting the vote. If this
// one has just stood, and has the better log or else the lower ID, it holds back
// its pre-vote and asks again: the rival may have been loyal to the leader then.
func (g *Group) outranks(rival *peer, m *Raft) bool {
	end := g.Log.End()
	if g.role != raft.StatePreCandidate || m.Term != g.Term()+1 || g.ticks-g.stoodTick > 1 ||
		end.Behind(m.At) || end == m.At && rival.id < g.id {
		return false
	}
	g.Out.Send(rival.name, &Raft{Type: m.Type, Term: m.Term, At: end})
	return true
}
