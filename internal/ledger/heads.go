package ledger

import (
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// tellTicks is the least time between two heads for the watchers that are told nothing else.
const tellTicks = int(time.Second / TickEvery)

// heads is what a leader has told its callers of how far the history goes.
type heads struct {
	signed   *protocol.SignedHead // Nil until one is needed.
	toldTick int                  // When every watcher was last given one.
	told     map[string]uint64    // The index of the last, by caller's name, for its present link.
	sends    []node.Envelope      // The last round's, kept for its room.
}

// signedHead returns the latest.
func (l *leader) signedHead() *protocol.SignedHead {
	h, head := &l.heads, l.book.History().Head()
	if h.signed == nil || h.signed.Key != l.key.Public() || h.signed.Index < head.Index {
		eras := slices.DeleteFunc(l.book.Eras(), func(e protocol.Era) bool { return !e.Restored() })
		h.signed = &protocol.SignedHead{Head: head, Key: l.key.Public(), Eras: eras[max(len(eras)-protocol.MaxSignedEras, 0):]}
		h.signed.Signature = l.key.Sign(h.signed.Statement(l.ledger.ID))
	}
	return h.signed
}

func (l *leader) sendSignedHead(to string) {
	signed := l.signedHead()
	l.heads.told[to] = signed.Index
	l.out.SendLazily(to, signed)
}

// tickHeads gives proof to the callers that only watch:
// a ledger's wallet may well go back with it, and then the connectors must know of its customers' payments to each other.
func (l *leader) tickHeads() {
	if l.awaitingWitnesses() || l.ticks-l.heads.toldTick < tellTicks {
		return
	}
	for _, c := range l.callers.Watching() {
		if l.heads.told[c.Name] < l.book.History().Head().Index && !l.callers.MayWait(c) { // Then one comes with its changes.
			l.heads.toldTick = l.ticks
			l.sendSignedHead(c.Name)
			l.callers.Hasten(c) // It is woken anyway.
		}
	}
}

// withHeads returns a round's messages, with the head before the first reply or change to each caller that lacks it.
func (l *leader) withHeads(sends []node.Envelope) []node.Envelope {
	h, last, index := &l.heads, "", l.book.History().Head().Index
	clear(h.sends)
	h.sends = h.sends[:0]
	for _, e := range sends {
		switch e.Message.(type) {
		case *protocol.Reply, *protocol.Changes:
			if e.To == last {
				break
			}
			last = e.To
			if told, called := h.told[e.To]; called && told < index {
				h.told[e.To] = index
				head := e
				head.Message = l.signedHead()
				h.sends = append(h.sends, head)
			}
		}
		h.sends = append(h.sends, e)
	}
	return h.sends
}
