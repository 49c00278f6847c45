package replication

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/relay/internal/ledger/replication/roster"
)

// The directory says which replicas the operator wants, and the roster in the log says which have a vote.
// A leader sends the log to every listed replica that has none, and changes the roster when those that it needs keep up.
// So a change has no state of its own: whoever leads next sees the same difference, and goes on.

// fitTicks is how far behind a replica may be, and still be given a vote or the lead.
const fitTicks = 10

var (
	errNoVoteYet = errors.New("it has no vote yet: the leader gives it one when every new voter has caught up")
	errRemoved   = errors.New("it has been removed from its ledger's entry: stop it")
)

// Size is how many members the ledger has.
func (g *Group) Size() int { return len(g.view.Settled.Roster.Members) }

// HasMember reports whether a replica is one, by any roster that binds.
func (g *Group) HasMember(name string) bool { return g.view.Has(roster.ID(name)) }

// HasUnlisted reports whether any such has left the directory.
func (g *Group) HasUnlisted() bool {
	return slices.ContainsFunc(g.view.Names(), func(name string) bool { return !slices.Contains(g.Listed.All, name) })
}

// Alone reports whether the ledger has one member.
func (g *Group) Alone() bool { return g.Size() == 1 }

// Serial is that of the directory's entry by which the members were chosen, or zero while they are changing.
func (g *Group) Serial() uint64 {
	if g.quorums.joint() {
		return 0
	}
	return g.view.Settled.Roster.Serial
}

// Missing names the listed replicas without a vote that do not keep up with this leader. A spare may have hidden the loss of one.
func (g *Group) Missing() (names []string) {
	for _, p := range g.peers {
		if g.leading && !g.view.Has(p.id) && !g.fit(p.id) {
			names = append(names, p.name)
		}
	}
	return names
}

// members yields the peers that are members.
func (g *Group) members(yield func(*peer) bool) {
	for _, p := range g.peers {
		if g.view.Settled.Roster.Has(p.id) && !yield(p) {
			return
		}
	}
}

// backed reports whether this replica, and the peers that meet a condition, are a quorum.
func (g *Group) backed(meets func(*peer) bool) bool {
	return g.view.Quorum(func(id uint64) bool { p := g.peer(id); return id == g.id || p != nil && meets(p) })
}

func (g *Group) name(id uint64) string {
	if p := g.peer(id); p != nil {
		return p.name
	}
	return g.Self
}

// findPeers follows a change of the listing or the roster.
func (g *Group) findPeers() {
	var peers []*peer
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(g.view.Names(), g.Listed.All...)))) {
		if p := g.peer(roster.ID(name)); p != nil {
			peers = append(peers, p)
		} else if name != g.Self {
			peers = append(peers, &peer{name: name, id: roster.ID(name), fetchTick: -lendTicks, startingTick: -lendTicks, answerTick: -demoteTicks})
		}
	}
	for _, p := range g.peers {
		if !slices.Contains(peers, p) {
			g.feed(p, false)
			p.stopLending()
		}
	}
	if g.peers = peers; g.raft != nil { // Every message carries these, so they must not grow with the ledger's age.
		known := func(id uint64) bool { return id == g.id || g.peer(id) != nil }
		g.block.Incarnations, g.block.Stays = roster.Only(g.block.Incarnations, known), roster.Only(g.block.Stays, known)
	}
}

// quorums are what raft has been told of the roster. It is told when a record is appended, and not when that is
// applied, as it would have it: after a restart that can be long ago.
type quorums struct {
	settled, latest roster.Record
	before, after   []uint64
}

func quorumsOf(v *roster.View) quorums {
	return quorums{v.Settled, *v.Latest(), v.Settled.Roster.IDs(), v.Latest().Roster.IDs()}
}

func (q *quorums) joint() bool { return !slices.Equal(q.before, q.after) }

// followRoster tells raft of a record that has been appended, committed or overwritten.
func (g *Group) followRoster() {
	if g.raft == nil || g.quorums.settled.At == g.view.Settled.At && g.quorums.latest.At == g.view.Latest().At {
		return
	}
	was := g.quorums
	g.quorums = quorumsOf(&g.view)
	switch {
	case slices.Equal(was.before, g.quorums.before) && slices.Equal(was.after, g.quorums.after):
	case g.leading: // Its own log only grows, so the change is committed.
		g.raft.ApplyConfChange(new(pb.ConfChangeV2))
		g.compared = comparison{}
		g.findPeers()
		g.callFollowers()
		g.Barrier() // Until its heartbeat tells them, the others still need a majority of the old members.
	default:
		g.join(false)
	}
}

// callFollowers asks those that have no vote what a starting replica would. Only one of this history is sent the log.
func (g *Group) callFollowers() {
	for _, p := range g.peers {
		if !g.view.Has(p.id) {
			g.Out.Send(p.name, &Survey{})
		}
	}
}

// feed begins or ends the sending of the log to a replica that has no vote.
func (g *Group) feed(p *peer, fed bool) {
	if p.fed == fed || g.raft == nil || g.quorums.joint() { // Raft takes one change at a time.
		return
	}
	kind := pb.ConfChangeRemoveNode
	if p.fed = fed; fed {
		kind = pb.ConfChangeAddLearnerNode
		p.owed, p.levelTick, p.levelTook = g.commit, g.ticks, fitTicks
	}
	g.raft.ApplyConfChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: &kind, NodeId: &p.id}}})
}

// fit reports whether a replica is in touch with this leader, and keeps up.
func (g *Group) fit(id uint64) bool {
	p := g.peer(id)
	return id == g.id || p != nil && g.inTouch(p) && max(p.levelTook, g.ticks-p.levelTick) < fitTicks
}

func (g *Group) inTouch(p *peer) bool {
	return !p.lost && g.ticks-p.spokeTick < deafTicks+g.slack && p.acked.Term == g.Term() && (p.fed || g.view.Counts(p.id))
}

// changeMembers takes the roster a step towards the listing. No record may be pending.
func (g *Group) changeMembers() {
	now := g.view.Settled.Roster
	if len(g.peers)+1 == len(now.Members) && len(g.Listed.Voters) == len(now.Members) && g.Listed.Serial <= now.Serial {
		return // Every replica is a member, and should be.
	}
	next := now.Towards(g.Listed.Choose(now, g.fit))
	if !now.CanCommit(g.fit) || !next.CanCommit(g.fit) {
		return
	}
	if !next.Has(g.id) {
		g.handOver(next)
		return
	}
	var changes []*pb.ConfChangeSingle
	for _, p := range g.peers {
		if next.Has(p.id) && !now.Has(p.id) {
			changes, p.fed = append(changes, &pb.ConfChangeSingle{Type: pb.ConfChangeAddNode.Enum(), NodeId: &p.id}), false
		} else if !next.Has(p.id) && now.Has(p.id) {
			changes = append(changes, &pb.ConfChangeSingle{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &p.id})
		}
	}
	if len(changes) > 0 {
		// This comes before the record, or a lone leader would commit that by itself.
		g.raft.ApplyConfChange(&pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes})
		if g.quorums.after = next.IDs(); g.Alone() {
			next.Descent = next.Descent.With(g.Random.Uint64())
		}
	}
	if len(changes) > 0 || next.Serial > now.Serial {
		g.Propose(next.Entry())
	}
}

// offerLog has the members that stay copy the log of one that may not stand. They may need its vote, and cannot have that with a worse log.
func (g *Group) offerLog() {
	for _, p := range g.peers {
		if g.counts(g.id) && !g.view.Stays(g.id) && g.view.Stays(p.id) {
			g.sendRaft(p, &Raft{Type: uint8(pb.MsgSnap), Handed: true, Term: g.Term(), At: g.Log.End()})
		}
	}
}

// unrivalled reports whether this replica is the only member, so that no other can lead or stand.
func (g *Group) unrivalled() bool { return g.Alone() && g.view.Has(g.id) && len(g.view.Pending) == 0 }

// markTerm has a lone member's term begin with a mark, in the same sync as its first entry.
func (g *Group) markTerm() {
	if r := g.view.Settled; g.leading && g.unrivalled() && r.At.Term < g.Term() {
		r.Roster.Descent = r.Roster.Descent.With(g.Random.Uint64())
		r.Roster.Revision = g.commonRevision()
		g.Propose(r.Roster.Entry())
	}
}

// outgrown stops a replica that serves alone, if a peer shows that its ledger had grown. It reports whether it did.
func (g *Group) outgrown(m *Standing) bool {
	if !g.unrivalled() || len(m.View.Settled.Roster.Members) == 1 || !related(g.block.Past.Founders, m.Past.Founders) || !g.view.Descent().Parts(m.View.Descent()) {
		return false
	}
	g.leave()
	g.hesitate(fmt.Errorf("it has served alone, though its ledger had grown, so %w", ErrOtherHistory))
	return true
}
