package ledger

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// signTicks is the least time between two signed heads. What a ledger loses of its last second only its witness can tell.
const signTicks = int(time.Second / TickEvery)

// heads is what a leader has told its callers of how far the history goes.
type heads struct {
	signed     *protocol.SignedHead // Nil until one is needed.
	signedTick int
	told       map[string]told // By caller's name, for its present link.
	sends      []node.Envelope // The last round's, kept for its room.
}

// told has the indexes of the last heads that a caller was sent.
type told struct{ head, signed uint64 }

// signedHead returns the latest, which is at most a second behind.
func (l *leader) signedHead() *protocol.SignedHead {
	h, head := &l.heads, l.book.History().Head()
	if h.signed == nil || h.signed.Key != l.key.Public() || h.signed.Index < head.Index && l.ticks-h.signedTick >= signTicks {
		eras := slices.DeleteFunc(l.book.Eras(), func(e protocol.Era) bool { return !e.Restored() })
		h.signed = &protocol.SignedHead{Head: head, Key: l.key.Public(), Eras: eras[max(len(eras)-protocol.MaxSignedEras, 0):]}
		h.signed.Signature, h.signedTick = l.key.Sign(h.signed.Statement(l.ledger.ID)), l.ticks
	}
	return h.signed
}

func (l *leader) sendSignedHead(to string) {
	signed, t := l.signedHead(), l.heads.told[to]
	l.heads.told[to] = told{max(t.head, signed.Index), signed.Index}
	l.out.SendLazily(to, signed)
}

// tickHeads gives proof to each caller that has been told something. Those that only watch get it too:
// a ledger's wallet may well go back with it, and then the connectors must know of its customers' payments to each other.
func (l *leader) tickHeads() {
	if l.awaitingWitnesses() {
		return
	}
	for _, c := range l.watchers.all {
		if l.heads.told[c.name].signed < l.signedHead().Index {
			l.sendSignedHead(c.name)
			if c.stream.next != nil { // It is woken anyway.
				l.changes(c, true)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(l.heads.told)) {
		if t := l.heads.told[name]; t.signed < t.head && t.signed < l.signedHead().Index {
			l.sendSignedHead(name)
		}
	}
}

// withHeads returns a round's messages, with the head before the first reply or change to each caller that lacks it.
func (l *leader) withHeads(sends []node.Envelope) []node.Envelope {
	h, last := &l.heads, ""
	var head *protocol.Head
	clear(h.sends)
	h.sends = h.sends[:0]
	for _, e := range sends {
		switch e.Message.(type) {
		case *protocol.Reply, *protocol.Changes:
			if e.To == last {
				break
			}
			if last = e.To; head == nil {
				head = new(l.book.History().Head())
			}
			if t, called := h.told[e.To]; called && t.head < head.Index {
				h.told[e.To] = told{head.Index, t.signed}
				h.sends = append(h.sends, node.Envelope{To: e.To, Message: head, Lazy: e.Lazy})
			}
		}
		h.sends = append(h.sends, e)
	}
	return h.sends
}
