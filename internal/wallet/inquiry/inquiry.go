// Package inquiry keeps the questions that a wallet has put to its peers for no payment: those of quotes, name checks and appeals.
package inquiry

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// These are how long a peer has to answer, beyond the round trip. For a Confirm it may have to ask its own core.
const (
	AnswerTime  = 750 * time.Millisecond
	ConfirmTime = 4 * time.Second
)

// A Book has those that await their answers.
type Book struct {
	tag  uint64
	open map[uint64]inquiry
	due  node.Timers[uint64]
}

type inquiry struct {
	to   *market.Peer
	done func(why protocol.Refusal, standing bool)
}

// Tag returns a new one. Payments' questions take theirs from the same count.
func (b *Book) Tag() uint64 {
	b.tag++
	return b.tag
}

// Open returns the tag for a question. If it has no answer by some time, that is taken for Unavailable.
func (b *Book) Open(to *market.Peer, until protocol.Instant, done func(why protocol.Refusal, standing bool)) uint64 {
	if b.open == nil {
		b.open = map[uint64]inquiry{}
	}
	tag := b.Tag()
	b.open[tag] = inquiry{to, done}
	b.due.Add(until, tag)
	return tag
}

// Hear ends an inquiry, if the tag is of one that was put to a peer.
func (b *Book) Hear(from *market.Peer, m *protocol.Answer) {
	if q, open := b.open[m.Tag]; open && q.to == from {
		delete(b.open, m.Tag)
		q.done(customer.Known(m.Refusal), m.Standing)
	}
}

// Expire ends those that are overdue, and returns when the next will be.
func (b *Book) Expire(now protocol.Instant) protocol.Instant {
	for tag := range b.due.Due(now) {
		b.Hear(b.open[tag].to, &protocol.Answer{Tag: tag, Refusal: protocol.Unavailable})
	}
	return b.due.NextThat(func(tag uint64) bool { return b.open[tag].to != nil })
}
