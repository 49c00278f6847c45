package replication

import (
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/counts"
)

// storage shows raft the log as it is in memory. Raft takes that for durable, so
// the group holds back whatever must wait for the disk: votes, acknowledgements,
// the leader's counting of them, and applying.
type storage struct {
	*raftlog.Log
	group *Group
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	term, vote := s.Vote()
	q := s.group.quorums
	members := &pb.ConfState{Voters: q.after}
	if q.joint() {
		members.VotersOutgoing = q.before
	}
	return &pb.HardState{Term: &term, Vote: &vote, Commit: new(s.group.commit)}, pb.EnsureConfState(members), nil
}

// Snapshot only names the checkpoint. A follower that is sent it fetches the rest.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	mark := s.group.Store.Mark()
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &mark.Index, Term: &mark.Term}}, nil
}

// silent keeps raft's panics and drops its chatter.
var silent = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// join takes part in raft, with the log as it is.
func (g *Group) join(leaderless bool) {
	var err error
	g.leading, g.quorums = false, quorumsOf(&g.view)
	for _, p := range g.peers {
		p.fed = false
	}
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: g.id, Storage: storage{g.Log, g}, Applied: g.commit, Logger: silent,
		HeartbeatTick: heartbeatTicks, ElectionTick: quorumTicks, PreVote: true, CheckQuorum: true,
		DisableProposalForwarding: true, MaxSizePerMsg: uint64(g.ChunkBytes), MaxCommittedSizePerReady: math.MaxInt64,
		// Enough for a minute of entries, so that slow acknowledgements do not slow the flow.
		// Raft sends a follower all that it lacks at once, up to these, and a link that is given too much ends.
		MaxInflightMsgs: 8192, MaxInflightBytes: link.MaxBurst,
	})
	if err != nil {
		panic(fmt.Sprintf("replication: raft refuses its settings: %v", err))
	}
	g.survey, g.copy = nil, nil
	g.findPeers()
	g.startElections(leaderless)
}

// leave stops taking part in raft.
func (g *Group) leave() {
	g.drainRaft()
	if g.raft, g.leading = nil, false; g.without != nil {
		g.obeyRoster()
	}
}

// Propose appends a copy of an entry to the leader's log, and returns its index.
func (g *Group) Propose(data []byte) uint64 {
	counts.Entries.Add(1)
	if err := g.raft.Propose(data); err != nil {
		panic(fmt.Sprintf("replication: the leader cannot propose: %v", err))
	}
	g.drainRaft()
	return g.Log.End().Index
}

// barriers counts the read barriers of one term.
type barriers struct {
	raised, confirmed uint64
	index             uint64 // The commit index when the last one confirmed was raised.
	dating            uint64 // The first raised since a stall, or zero.
	askedTick         int    // When one was last raised because Time lagged.
}

// Barrier has the leader check that it still leads, and returns a number for Passed.
func (g *Group) Barrier() uint64 {
	g.barriers.raised++
	g.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, g.barriers.raised))
	g.drainRaft()
	return g.barriers.raised
}

// Passed reports whether the machine has all that was committed before a barrier was raised.
func (g *Group) Passed(barrier uint64) bool {
	return barrier <= g.barriers.confirmed && g.barriers.index <= g.applied.Index
}

func (g *Group) drainRaft() {
	for g.raft != nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		if ready.HardState != nil {
			if ready.GetTerm() != g.Term() {
				g.barriers = barriers{}
			}
			g.Log.SetVote(ready.GetTerm(), ready.GetVote())
			g.commit = ready.GetCommit()
		}
		g.append(ready.Entries)
		g.view.Committed(g.commit)
		if ready.SoftState != nil {
			g.changeRole(ready.SoftState)
		}
		for _, read := range ready.ReadStates {
			if barrier := binary.LittleEndian.Uint64(read.RequestCtx); barrier > g.barriers.confirmed {
				g.barriers.confirmed, g.barriers.index = barrier, read.Index
			}
		}
		for _, m := range ready.Messages {
			if to := g.peer(m.GetTo()); to != nil {
				g.sendRaft(to, fromRaft(m))
			}
		}
		g.raft.Advance(ready)
		for _, m := range ready.Messages {
			if m.GetType() == pb.MsgSnap {
				// Raft goes on to probe at the checkpoint, and comes back here if that fails.
				g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
			}
		}
	}
	g.followRoster()
	g.markTerm()
}

// peer returns nil for this replica's own ID, and for a stranger's.
func (g *Group) peer(id uint64) *peer {
	for _, p := range g.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (g *Group) sendRaft(to *peer, m *Raft) {
	kind := m.kind()
	m.Incarnations, m.Roster = g.block.Incarnations, g.view.Settled.At
	if kind != pb.MsgApp && kind != pb.MsgAppResp {
		m.Stays = g.block.Stays
		m.Witnessed = g.Witnessed && g.ticks-g.ledByTick < demoteTicks // Or the others may have gone on, and back, without it.
	}
	switch end := g.Log.End(); {
	case kind == pb.MsgHeartbeat:
		m.Clock, m.Demoted = g.read(g.agreed, g.now), !to.fed && !g.view.Counts(to.id)
	case kind == pb.MsgTimeoutNow:
		m.Reject = g.outpaced
	case kind == pb.MsgVote:
		m.Reject = g.succeeding
	case kind == pb.MsgAppResp && !m.Reject && end.Term == m.Term:
		// Only this leader made that entry, so the whole log is its own. It need not send again what was copied.
		m.At.Index = max(m.At.Index, end.Index)
	}
	switch {
	case (kind == pb.MsgApp || kind == pb.MsgHeartbeat) && (g.deaf() || g.resigned()):
	case (kind == pb.MsgHeartbeat || kind == pb.MsgApp && len(m.Entries) == 0) && g.stuckFor(g.slack):
		// Its few entries still go. If its sync does end, the followers would be slow to get those, and so seem no better than it.
	case g.withhold(to, m):
	case (kind == pb.MsgApp || kind == pb.MsgSnap) && !to.fed && !g.counts(to.id):
	case kind == pb.MsgApp && g.heavyProbe(to, m):
		m.Entries = nil
		g.Out.Send(to.name, m)
	case kind == pb.MsgApp && len(m.Entries) == 0:
		// Raft sends one at each commit, which would double the followers'
		// wake-ups for news that the next append brings. A few are needed, to
		// find out that a follower has missed something.
		if g.ticks-to.emptyTick >= heartbeatTicks {
			to.emptyTick = g.ticks
			g.Out.Post(node.Envelope{To: to.name, Message: m, Wait: g.Beat + node.LazyWait, Lazy: true})
		}
	case kind == pb.MsgApp && to.fed:
		g.afterSync(func() { g.Out.SendLazily(to.name, m) })
	case kind == pb.MsgHeartbeat && to.fed, kind == pb.MsgApp && g.Beat <= node.LazyWait && g.spare(to):
		g.Out.SendLazily(to.name, m)
	case kind == pb.MsgApp, kind == pb.MsgHeartbeat, kind == pb.MsgSnap, kind == pb.MsgTimeoutNow:
		g.Out.Send(to.name, m)
	case kind == pb.MsgHeartbeatResp:
		e := node.Envelope{To: to.name, Message: m}
		if m.Clock = g.now; m.Reads == 0 && g.ticks-g.syncTick <= 1 {
			e.Wait = node.LazyWait / 2 // An append has most likely come with it, and will be answered soon.
		}
		g.Out.Post(e)
	default:
		g.afterSync(func() {
			if kind != pb.MsgAppResp {
				m.Clock = g.now
			}
			g.Out.Send(to.name, m)
		})
	}
}

// maxProbe is what a leader's usual first append to a follower fits in.
const maxProbe = 16 << 10

// heavyProbe reports whether an append is large, and only a guess at where the follower's log ends. Raft repeats
// that for each answer to a heartbeat, and those come in bursts over a slow line. It is as good a question without its entries.
func (g *Group) heavyProbe(to *peer, m *Raft) (probing bool) {
	size := 0
	for _, e := range m.Entries {
		size += len(e.Data)
	}
	if size > maxProbe {
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			probing = probing || id == to.id && p.State == tracker.StateProbe
		})
	}
	return probing
}

func (g *Group) stepRaft(from *peer, m *Raft) {
	if g.raft == nil || g.unrivalled() && !from.fed || g.fenced(from, m) || g.waking != nil || !g.plausible(m) {
		return
	}
	from.spokeTick, from.spokeAs, from.lost = g.ticks, roster.Number(m.Incarnations, from.id), false
	g.raisePeers(m.Incarnations)
	g.hearStays(m.Stays)
	g.Witnessed = g.Witnessed || m.Witnessed
	g.hearRoster(m.Roster)
	g.hearClock(from, m)
	if raft.IsResponseMsg(m.kind()) && !from.fed && !g.counts(from.id) {
		return
	}
	if m.kind() == pb.MsgAppResp && !m.Reject {
		from.answerTick = g.ticks
	}
	if m.kind() == pb.MsgAppResp && !m.Reject && m.Term == g.Term() && (from.acked.Term < m.Term || from.acked.Index < m.At.Index) {
		from.acked = raftlog.Position{Index: m.At.Index, Term: m.Term}
		g.noteAck(from)
		g.hastenHeir()
	}
	switch kind, current := m.kind(), m.Term >= g.Term(); {
	case kind == pb.MsgSnap && m.Handed:
		if g.leader == raft.None && g.Log.End().Behind(m.At) {
			g.startCopy(from, m.At, true)
		}
		return
	case kind == pb.MsgSnap:
		if current && !g.leading && m.At.Index > g.commit && !g.Log.Has(m.At) {
			// Only an entry of the leader's own term shows that a log agrees with the leader's.
			g.startCopy(from, raftlog.Position{Index: m.At.Index, Term: m.Term}, false)
		}
		return
	case kind == pb.MsgHeartbeat && current && m.Commit > g.Log.End().Index:
		// The leader counts on entries that are gone, so the disk was wrongly vouched for.
		g.startSurvey()
		return
	case kind == pb.MsgAppResp && g.leading && !m.Reject && m.At.Index > g.Log.Synced():
		// The restart rule needs every committed entry to be on its leader's disk.
		g.afterSync(func() {
			if m.Term == g.Term() {
				g.stepRaft(from, m)
			}
		})
		return
	case kind == pb.MsgHeartbeatResp && m.Reject:
		if m.Term == g.Term() && from.id == g.leader {
			g.giveUpOn(from)
		}
		return
	case kind == pb.MsgTimeoutNow && !g.mayStand():
		return
	case kind == pb.MsgTimeoutNow && m.Reject:
		g.heirTick, g.succeeding = g.ticks+excuseTicks, true
	case kind == pb.MsgPreVote && !g.hearPreVote(from, m), kind == pb.MsgPreVoteResp && !m.Reject && !g.asking:
		return
	case kind == pb.MsgAppResp && g.leading && !m.Reject && m.At.Index > g.commit:
		from.counted = m.At.Index
	case kind == pb.MsgVote:
		g.succeeding = g.succeeding || m.Reject && current
		g.hearVote(from, m)
	case (kind == pb.MsgApp || kind == pb.MsgHeartbeat) && current:
		g.hearLeader(from)
		g.toldDemoted, g.succeeding = m.Demoted, false
	}
	_ = g.raft.Step(m.toRaft(from.id, g.id)) // It refuses only what plausible has.
	g.drainRaft()
}

// plausible screens out what no working replica sends, and raft would panic at.
func (g *Group) plausible(m *Raft) bool {
	if m.Term == 0 || m.Term > math.MaxInt64 {
		return false
	}
	ours := g.leading && m.Term == g.Term()
	switch m.kind() {
	case pb.MsgApp:
		return ordered(m.At, m.Entries, m.Term)
	case pb.MsgAppResp:
		return !ours || m.At.Index <= g.Log.End().Index
	case pb.MsgHeartbeatResp:
		return !ours || m.Reads <= g.barriers.raised
	case pb.MsgHeartbeat, pb.MsgSnap, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow:
		return true
	}
	return false
}
