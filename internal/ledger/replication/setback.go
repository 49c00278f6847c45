package replication

import (
	"slices"

	"example.com/relay/protocol"
)

// A setback is a moment at which the log may have lost committed entries, because an operator chose to go on without
// some disks. The machine must hear of it before it does anything new, and only a leader can add to the log.
// So the replica that finds a setback syncs its time before it votes, and passes that on in every message.
// Of a majority of new disks, each either sees that majority or surveys one that did. So every election brings the news to its winner.

// Setback is the time of the latest that this replica knows of, or zero. It is never forgotten.
func (g *Group) Setback() protocol.Instant {
	return protocol.Instant(g.Log.Incarnation(g.setbackSlot()))
}

// passesOver reports whether to ignore a candidate that would lead without skipping, as an earlier release does.
// This replica does so only while a skip is due, and if it could be elected instead.
func (g *Group) passesOver(m *Raft) bool {
	return g.Cursor < uint64(g.Setback()) && m.Setback < g.Setback() && m.Format < g.Format && !g.Log.End().Behind(m.At)
}

// setbackSlot is where the log keeps it: with the incarnations, which also only rise, and are in every Standing.
func (g *Group) setbackSlot() uint64 { return g.confirmedSlot() + 1 }

func (g *Group) noteSetback(at protocol.Instant) {
	g.Log.RaiseIncarnation(g.setbackSlot(), uint64(max(at, 0)))
}

// majorityUnfilled reports whether this is one of a majority that have yet to catch up.
func (g *Group) majorityUnfilled() bool {
	unfilled := 1
	for _, p := range g.peers {
		if p.standing.Unfilled {
			unfilled++
		}
	}
	return g.Unfilled && 2*unfilled > len(g.Replicas)
}

// begunWithout reports whether the ledger's history began before this process.
// An operator who restores a backup begins a new one, by removing its founders.
func (g *Group) begunWithout() bool {
	return slices.ContainsFunc(g.peers, func(p *peer) bool {
		m := p.standing
		return m.End.Index > 0 && len(m.Founders) > 0 && !slices.Contains(m.Founders, g.life)
	})
}
