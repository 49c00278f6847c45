package replication

import (
	"errors"
	"fmt"

	"example.com/relay/internal/ledger/replication/roster"
)

// The restart rule takes it that a replica's earlier process has ended. It may only be frozen, and would thaw
// with a log that lacks what its successor has promised since. So each process of a replica has a number, its
// incarnation, which is higher than any that its peers know of. They sync it before they answer its survey,
// and from then on ignore every lower one. A demoted peer is not surveyed, so raft's messages carry them all too.

// ErrSuperseded keeps a process out for good. If it surveyed again, the two would take turns.
var ErrSuperseded = errors.New("this replica has been started again elsewhere: stop one of the two processes, and if this is the one to keep, restart it")

// ErrVouchOutlived keeps out a process whose disk was vouched for, but may lack what another has promised since.
var ErrVouchOutlived = errors.New("the vouch does not hold, since this replica has been started from another disk: stop one of the two processes, and if this is the one to keep, restart it without --vouch")

var errAnswerSuperseded = errors.New("the answer is from a process that a later start has superseded: if that is still running, stop it")

// known is the latest incarnation of a replica that this one knows of.
func (g *Group) known(id uint64) uint64 { return roster.Number(g.block.Incarnations, id) }

func (g *Group) incarnation() uint64 { return g.known(g.id) }

// incarnationOf is the latest incarnation of a replica that the sender knows of.
func (m *Standing) incarnationOf(id uint64) uint64 { return roster.Number(m.Incarnations, id) }

func (g *Group) raise(id, incarnation uint64) {
	if incarnation > g.known(id) {
		g.block.Incarnations, g.blockDirty = roster.WithNumber(g.block.Incarnations, id, incarnation), true
	}
}

// raisePeers learns what another replica of this history knows of the peers.
func (g *Group) raisePeers(incarnations []uint64) {
	for _, p := range g.peers {
		g.raise(p.id, roster.Number(incarnations, p.id))
	}
}

// A Lineage is what a disk knew of its own incarnations when a process started from it. To have the higher
// incarnation does not show that a process is the later, since a machine that is cut off takes one at every start.
type Lineage struct {
	Confirmed uint64 // The last that a peer said it had. A successor asks every peer that counts, so it takes a higher one.
	Previous  uint64 // The last of all. A peer may have it, and its answer have been lost.
}

// accountsFor reports whether an incarnation is surely not a successor's.
func (l Lineage) accountsFor(incarnation uint64) bool {
	return incarnation <= l.Confirmed || incarnation == l.Previous
}

// supersede takes an incarnation beyond another. Its lowest bits are random, since two processes may do so at once.
//
// It also grows with the time. A disk that the survey skips may know of a process that never joined, or of an earlier replica
// of this name, and would take this one for superseded. Nothing but that rests on the clock.
func (g *Group) supersede(earlier uint64) {
	const randomBits, microseconds, latest = 24, 4000, 1<<40 - 1<<32
	count := max(earlier>>randomBits+1, min(uint64(max(g.Started, 0))/microseconds, latest))
	g.raise(g.id, count<<randomBits|g.life%(1<<randomBits))
}

// superseded reports whether an incarnation of a peer is one that no longer counts.
func (g *Group) superseded(p *peer, incarnation uint64) bool { return incarnation < g.known(p.id) }

// siftAnswers learns what the answers know of incarnations, which this disk may have forgotten. It then
// discards those that are from superseded processes, and reports whether there were none.
func (g *Group) siftAnswers() (sound bool) {
	for _, p := range g.answered() {
		for _, other := range g.peers {
			// A vouched process's own comes only by its survey, or it could hide a successor's.
			if other != p || !p.standing.Vouched {
				g.raise(other.id, p.standing.incarnationOf(other.id))
			}
		}
	}
	sound = true
	for _, p := range g.answered() {
		if g.superseded(p, p.standing.incarnationOf(p.id)) {
			sound = false
			g.doubtAnswer(p, errAnswerSuperseded)
		}
	}
	return sound
}

// doubtAnswer discards a peer's answer. It will be asked again.
func (g *Group) doubtAnswer(p *peer, why error) {
	p.standing = nil
	g.hesitate(fmt.Errorf("comparing with %s: %w", p.name, why))
}

// fenced reports whether either end of a message has been superseded, and sees that it finds out.
// Only a replica that is in raft may say so: the incarnations on a disk of another history mean nothing.
func (g *Group) fenced(from *peer, m *Raft) bool {
	switch {
	case roster.Number(m.Incarnations, g.id) > g.incarnation():
		g.leave()
		g.hesitate(ErrSuperseded)
	case g.superseded(from, roster.Number(m.Incarnations, from.id)):
		g.Out.Send(from.name, &Raft{Incarnations: g.block.Incarnations})
	default:
		return false
	}
	return true
}
