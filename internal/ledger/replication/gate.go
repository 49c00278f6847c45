package replication

import (
	"log/slog"

	"example.com/relay/internal/ledger/roster"
)

// Revision is that of the format which this replica may write. It is in the superblock before any checkpoint uses it.
func (g *Group) Revision() uint64 { return g.block.Roster.Roster.Revision }

// gateAsks reports whether a leader needs to know what a peer's present process reads.
func (g *Group) gateAsks(p *peer) bool {
	return g.Revision() < roster.Reads && p.readsAs != g.known(p.id)
}

// openGate proposes a later revision if every replica reads it, and reports whether it did.
// One that is away holds it back, since it may return with an older program.
func (g *Group) openGate() bool {
	next, least := g.view.Settled.Roster, uint64(roster.Reads)
	for _, p := range g.peers {
		if least = min(least, p.reads); p.readsAs != g.known(p.id) || !g.inTouch(p) {
			return false
		}
	}
	if least <= next.Revision {
		return false
	}
	slog.Info("switching to a later format, which earlier programs will refuse", "format", roster.Format(least))
	next.Revision = least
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
