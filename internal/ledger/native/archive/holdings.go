package archive

import (
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() { wire.Register[Holdings](234) }

// Holdings asks another replica what its archive lacks, or is the answer. It shows whether the ledger can do without some replica's.
type Holdings struct {
	Poll   protocol.Hash // Random, so that no earlier answer can pass for this one's.
	Answer bool

	Lacks   []span // What it has never had.
	Unknown span   // What has left its store, or came before a copy, and has yet to be looked for.
}

func (m *Holdings) Code(c *wire.Coder) {
	c.Fields(&m.Poll, &m.Answer, wire.List(&m.Lacks), &m.Unknown)
}

// Holdings answers a poll.
func (k *Keeper) Holdings(poll protocol.Hash) *Holdings {
	return &Holdings{Poll: poll, Answer: true, Lacks: k.lacks, Unknown: span{k.through, k.View().From}}
}

// Covers reports whether this archive surely has all that another may have. If that is nil, it may have everything.
func (m *Holdings) Covers(other *Holdings) bool {
	var neither []span
	if other != nil {
		neither = other.Lacks
	}
	return len(without(append(slices.Clip(m.Lacks), m.Unknown), neither)) == 0
}
