package replication

import (
	"fmt"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An earlier release could lend a copy that lacked all the digests of keys so far. The book can tell that from its
// records only until they leave for the archive. Digests never leave, so replicas compare their oldest at each survey.

// Oldest is a replica's first digest, and how far it had come when it said so.
type Oldest struct {
	Key  settled.Digests
	Head protocol.Head
}

func (o *Oldest) Code(c *wire.Coder) { c.Fields(&o.Key, &o.Head) }

// oldest is nil if there is no digest.
func (g *Group) oldest() *Oldest {
	if key := g.Store.FirstDigest(); key.Last > 0 && g.Machine.History().Begun() {
		return &Oldest{key, g.Machine.History().Head()}
	}
	return nil
}

// compareOldest fails the store if it lacks a peer's digest, though it has come as far in the same history.
func (g *Group) compareOldest() {
	for _, p := range g.peers {
		if p.oldest == nil || g.Store.Err() != nil || !g.Machine.History().Has(p.oldest.Head) {
			continue
		}
		if g.Store.BeginsAfter(p.oldest.Key) {
			g.Store.Corrupt(fmt.Sprintf("it lacks the oldest keys that %s has", p.name))
		}
		p.oldest = nil
	}
}
