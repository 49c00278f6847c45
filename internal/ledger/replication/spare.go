package replication

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A commit needs only some of the followers. Under a long beat the others get their entries with the next heartbeat, and so sync five times
// a second. If a commit is late they get them at once. See journal/write-once.md.

const (
	// A commit is late once it has taken twice as long as usual, and lateMargin. Where commits are slower than slowCommit, that would be too long.
	lateMargin, slowCommit = 4 * time.Millisecond, 20 * time.Millisecond
	mostWithheld           = 1 << 20
)

// withheld is what a follower has yet to be sent, as one append.
type withheld struct {
	append *Raft
	bytes  int
}

// spare reports whether commits have lately done without a follower. Its
// appends can then wait for company, and share a wake-up and a sync. If another
// falters, this one's acknowledgement counts, and it is no longer spare.
func (g *Group) spare(p *peer) bool {
	ahead := 0
	for _, other := range g.peers {
		if other.counted > p.counted && !other.fed {
			ahead++
		}
	}
	return ahead >= g.Size()/2
}

// withhold reports whether a message need not be sent now. If it must, those that were withheld go before it.
func (g *Group) withhold(to *peer, m *Raft) bool {
	w := &to.withheld
	switch {
	case m.kind() != pb.MsgApp:
	case len(m.Entries) == 0:
		return w.append != nil
	case g.Beat > node.LazyWait && g.usualCommit < slowCommit && w.bytes < mostWithheld && m.At.Index == to.appended && g.mayWithhold(to):
		for _, e := range m.Entries {
			w.bytes += len(e.Data)
		}
		if to.appended += uint64(len(m.Entries)); w.append != nil {
			m.At, m.Entries = w.append.At, append(slices.Clip(w.append.Entries), m.Entries...)
		}
		w.append = m
		return true
	default:
		to.appended = m.At.Index + uint64(len(m.Entries))
	}
	g.release(to)
	return false
}

func (g *Group) mayWithhold(from *peer) bool {
	return g.leading && g.heir == nil && !from.fed && g.counts(from.id) && g.spare(from) && !g.commitIsLate()
}

func (g *Group) lateAt() protocol.Instant { return g.awaitedAt.Add(2*g.usualCommit + lateMargin) }

// commitIsLate reports whether the followers have kept the entry that is being timed waiting. The leader's own disk is no reason to hurry.
func (g *Group) commitIsLate() bool {
	return g.awaited > g.commit && g.now >= g.lateAt() && !g.backed(func(p *peer) bool { return p.acked.Index >= g.awaited })
}

func (g *Group) release(to *peer) {
	if to.withheld.append != nil {
		g.Out.Send(to.name, to.withheld.append)
	}
	to.withheld = withheld{}
}

// watchSpares ends a round.
func (g *Group) watchSpares() {
	for _, p := range g.peers {
		if p.withheld.append == nil {
			continue
		}
		if at := g.lateAt(); !g.mayWithhold(p) {
			g.release(p)
		} else if g.awaited > g.commit && at > g.now {
			g.Out.WakeAt(at)
		}
	}
}
