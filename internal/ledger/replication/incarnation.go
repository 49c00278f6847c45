package replication

import (
	"errors"
	"fmt"
	"math"
)

// The restart rule takes it that a replica's earlier process has ended. It may only be frozen, and would thaw
// with a log that lacks what its successor has promised since. So each process of a replica has a number, its
// incarnation, which is higher than any that its peers know of. They sync it before they answer its survey,
// and from then on ignore every lower one. Zero is from an earlier release, and counts, so that replicas can be upgraded one at a time.

// ErrSuperseded keeps a process out for good. If it surveyed again, the two would take turns.
var ErrSuperseded = errors.New("this replica has been started again elsewhere: stop one of the two processes, and if this is the one to keep, restart it")

// ErrVouchOutlived keeps out a process whose disk was vouched for, but may lack what another has promised since.
var ErrVouchOutlived = errors.New("the vouch does not hold, since this replica has been started from another disk: stop one of the two processes, and if this is the one to keep, restart it without --vouch")

var errAnswerSuperseded = errors.New("the answer is from a process that a later start has superseded: if that is still running, stop it")

func (g *Group) incarnation() uint64 { return g.Log.Incarnation(g.id) }

// A Lineage is what a disk knew of its own incarnations when a process started from it. To have the higher
// incarnation does not show that a process is the later, since a machine that is cut off takes one at every start.
type Lineage struct {
	Confirmed uint64 // The last that a peer said it had. A successor asks every peer, so it takes a higher one.
	Previous  uint64 // The last of all. A peer may have it, and its answer have been lost.
}

// accountsFor reports whether an incarnation is surely not a successor's.
func (l Lineage) accountsFor(incarnation uint64) bool {
	return incarnation <= l.Confirmed || incarnation == l.Previous
}

// confirmedSlot is where the log keeps Lineage.Confirmed: after the incarnation of the last replica.
func (g *Group) confirmedSlot() uint64 { return uint64(len(g.Replicas)) + 1 }

// supersede takes an incarnation beyond another. Its lower half is random, since two processes may do so at once.
func (g *Group) supersede(earlier uint64) {
	g.Log.RaiseIncarnation(g.id, (earlier>>32+1)<<32|uint64(uint32(g.life)))
}

// dateIncarnation takes one whose upper half is at least the time in seconds. A peer of an earlier release cannot say which
// incarnations its disk has from an upgrade that was undone. A replica starts less than once a second, so this is beyond them.
func (g *Group) dateIncarnation() {
	const latest = math.MaxUint32 - 1<<24 // However wrong the clock, there is room for later starts.
	seconds := uint64(min(max(g.now.Time().Unix(), 0), latest))
	g.supersede(max(g.incarnation(), seconds<<32))
	g.dated = true
}

// superseded reports whether an incarnation of a peer is one that no longer counts.
func (g *Group) superseded(p *peer, incarnation uint64) bool {
	return incarnation != 0 && incarnation < g.Log.Incarnation(p.id)
}

// incarnationOf is the latest incarnation of a replica that the sender knows of.
func (m *Standing) incarnationOf(id uint64) uint64 {
	if id > uint64(len(m.Incarnations)) {
		return 0
	}
	return m.Incarnations[id-1]
}

// siftAnswers learns what the answers know of incarnations, which this disk may have forgotten. It then
// discards those that are from superseded processes, and reports whether there were none.
func (g *Group) siftAnswers() (sound bool) {
	for _, p := range g.peers {
		if p.standing == nil {
			continue
		}
		for _, other := range g.peers {
			// A vouched process's own comes only by its survey, or it could hide a successor's.
			if other != p || !p.standing.Vouched {
				g.Log.RaiseIncarnation(other.id, p.standing.incarnationOf(other.id))
			}
		}
	}
	sound = true
	for _, p := range g.peers {
		if p.standing != nil && g.superseded(p, p.standing.incarnationOf(p.id)) {
			p.standing, p.doubted, sound = nil, true, false // It will be asked again.
			g.hesitate(fmt.Errorf("comparing with %s: %w", p.name, errAnswerSuperseded))
		}
	}
	return sound
}

// fenced reports whether either end of a message has been superseded, and sees that it finds out.
// Only a replica that is in raft may say so: the incarnations on a disk of another history mean nothing.
func (g *Group) fenced(from *peer, m *Raft) bool {
	switch {
	case m.To > g.incarnation():
		g.leave()
		g.hesitate(ErrSuperseded)
	case g.superseded(from, m.From):
		g.Out.Send(from.name, &Raft{From: g.incarnation(), To: g.Log.Incarnation(from.id)})
	default:
		return false
	}
	return true
}
