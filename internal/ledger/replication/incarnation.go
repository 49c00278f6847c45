package replication

import (
	"errors"
	"fmt"
)

// The restart rule takes it that a replica's earlier process has ended. It may only be frozen, and would thaw
// with a log that lacks what its successor has promised since. So each process of a replica has a number, its
// incarnation, which is higher than any that its peers know of. They sync it before they answer its survey,
// and from then on ignore every lower one. Zero is from an earlier release, and counts, so that replicas can be upgraded one at a time.

// ErrSuperseded keeps a process out for good. If it surveyed again, the two would take turns.
var ErrSuperseded = errors.New("this replica has been started again elsewhere: stop one of the two processes, and if this is the one to keep, restart it")

var errAnswerSuperseded = errors.New("the answer is from a process that a later start has superseded: if that is still running, stop it")

func (g *Group) incarnation() uint64 { return g.Log.Incarnation(g.id) }

// supersede takes an incarnation beyond another. Its lower half is random, since two processes may do so at once.
func (g *Group) supersede(earlier uint64) {
	g.Log.RaiseIncarnation(g.id, (earlier>>32+1)<<32|uint64(uint32(g.life)))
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
			g.Log.RaiseIncarnation(other.id, p.standing.incarnationOf(other.id))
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
