package replication

import (
	"log/slog"

	"example.com/relay/internal/ledger/replication/roster"
)

// Revision is that of the format which this replica may write. It is in the superblock before any checkpoint uses it.
func (g *Group) Revision() uint64 { return g.block.Roster.Roster.Revision }

// gateAsks reports whether a leader needs to know what a peer's present process reads.
func (g *Group) gateAsks(p *peer) bool {
	return g.Revision() < roster.Reads && p.readsAs != g.known(p.id)
}

// commonRevision is the latest that every replica reads. One that is away holds it back, since it may return with an older program.
func (g *Group) commonRevision() uint64 {
	least := uint64(roster.Reads)
	for _, p := range g.peers {
		if least = min(least, p.reads); p.readsAs != g.known(p.id) || !g.inTouch(p) {
			least = 0
		}
	}
	return max(least, g.view.Settled.Roster.Revision)
}

// openGate proposes that revision if it is a later one, and reports whether it did.
func (g *Group) openGate() bool {
	next := g.view.Settled.Roster
	if next.Revision == g.commonRevision() {
		return false
	}
	next.Revision = g.commonRevision()
	slog.Info("switching to a later format, which earlier programs will refuse", "format", roster.Format(next.Revision))
	g.Propose(next.Entry())
	return true
}

// readable stops this replica if its ledger has left it behind.
func (g *Group) readable(r roster.Roster) bool {
	err := r.Readable()
	if err != nil {
		g.do(func() error { return err }, nil)
	}
	return err == nil
}
