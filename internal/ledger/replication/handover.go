package replication

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/relay/internal/ledger/replication/roster"
)

// A leader that is to stop, is to lose its vote or is slow takes no more work and has a follower stand at once.
// That costs two round trips, where its silence would cost a failover. Nothing in this file bears on safety.

// handTicks is how long a leader serves on after a handover has failed, before it tries again.
const handTicks = 100

type handover struct {
	stopping bool
	heir     *peer  // Nil unless this replica leads, and is handing over.
	handedAt uint64 // The end of the log when it last began to.
	handTick int    // When it may next try.
	outpaced bool   // It last began to because it was slow.
	hasty    bool   // Its disk is slow, and its heir has yet to be told to stand.
}

// Stop has this replica give up the lead, and stand no more. It goes on voting.
func (g *Group) Stop() {
	g.stopping, g.handTick = true, 0
	g.handOver(g.view.Latest().Roster)
}

// Relieved reports whether a replica that is stopping has nothing left to wait for.
func (g *Group) Relieved() bool {
	if g.raft == nil || g.handTick == 0 {
		return true
	}
	if g.leading {
		return g.heir == nil || g.heir.lost
	}
	// With two voters, the heir needs this one to begin its term.
	return g.leader != raft.None && g.Log.End().Term == g.Term() && g.Log.Synced() > g.handedAt
}

// handOver chooses, among some members, the one with the most of the log.
func (g *Group) handOver(among roster.Roster) {
	if !g.mayHandOver() {
		return
	}
	var heir *peer
	for _, p := range g.peers {
		if among.Has(p.id) && g.view.Counts(p.id) && g.inTouch(p) && (heir == nil || p.acked.Index > heir.acked.Index) {
			heir = p
		}
	}
	if heir != nil {
		g.handTo(heir, false)
	}
}

func (g *Group) mayHandOver() bool { return g.leading && g.heir == nil && g.ticks >= g.handTick }

func (g *Group) handTo(heir *peer, outpaced bool) {
	slog.Info("handing over the lead", "to", heir.name)
	g.heir, g.handedAt, g.handTick, g.hasty = heir, g.Log.End().Index, g.ticks+handTicks, false
	g.outpaced = outpaced
	g.raft.TransferLeader(heir.id)
	g.drainRaft()
}

// hastenHeir has it stand as soon as it has the whole log. Raft would hear of that only after one more of this leader's slow syncs.
func (g *Group) hastenHeir() {
	if g.hasty && g.leading && g.hasAcked(g.heir, g.Log.End().Index) && g.Log.Synced() < g.Log.End().Index {
		g.hasty = false
		g.sendRaft(g.heir, &Raft{Type: uint8(pb.MsgTimeoutNow), Term: g.Term()})
	}
}

// tickHandover goes back to work if raft has given the handover up. No caller can reach a leader that has left the directory, so that does not wait to lose its vote.
func (g *Group) tickHandover() {
	if g.Leading() && !slices.Contains(g.Listed.All, g.Self) {
		listed := slices.DeleteFunc(slices.Clone(g.view.Latest().Roster.Members), func(m roster.Member) bool { return !slices.Contains(g.Listed.All, m.Name) })
		g.handOver(roster.Roster{Members: listed})
	}
	if g.heir != nil && (!g.leading || g.raft.BasicStatus().LeadTransferee == raft.None) {
		g.heir = nil
	}
}
