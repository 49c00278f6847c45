package ledger

import (
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// maxCrowded is how many refusals are remembered for each connector. Their senders ask within a second or two.
const maxCrowded = 4096

// refusals are the escrows that connectors were refused for want of room that others can use up, or of an empty slot.
// A probe shows them, so that the sender does not blame a connector that did try to pay.
type refusals struct {
	escrows map[protocol.EscrowID]refused
	order   map[string][]protocol.EscrowID // By connector.
}

type refused struct {
	payment  protocol.PaymentID // Zero if only its Void was refused.
	payee    string
	expiry   protocol.Instant
	unvoided bool
	filled   protocol.Instant // If the slot was not empty.
}

// noteCrowded takes note of a command that was refused as OverLimit or DiskFull.
func (l *leader) noteCrowded(c *caller, command any, why protocol.Refusal) {
	switch m := command.(type) {
	case *protocol.Prepare:
		l.noteRefused(c, m.Slot, func(r *refused) { r.payment, r.payee, r.expiry = m.Terms.ID(), m.Payee, m.Expiry })
	case *protocol.Void:
		if why == protocol.DiskFull {
			l.noteRefused(c, m.Slot, func(r *refused) { r.unvoided = true })
		}
	}
}

// noteFilled takes note of a command that found its slot filled. Only then does a probe say
// so, or a member that guessed a sender's key could tell whether and when it was used.
func (l *leader) noteFilled(c *caller, e *protocol.Escrow) {
	l.noteRefused(c, e.Slot, func(r *refused) { r.filled = e.PreparedAt })
}

// noteRefused changes what is remembered of a slot, if it is a connector's own.
func (l *leader) noteRefused(c *caller, slot protocol.Slot, change func(*refused)) {
	if payer := l.book.Holders(slot.Payer); !c.Connector || payer == nil || payer.Owner != c.Key {
		return
	}
	r, id := &l.refusals, slot.On(l.ledger.ID)
	if r.escrows == nil {
		r.escrows, r.order = map[protocol.EscrowID]refused{}, map[string][]protocol.EscrowID{}
	}
	note, known := r.escrows[id]
	if !known {
		order := append(r.order[c.Name], id)
		if len(order) > maxCrowded {
			delete(r.escrows, order[0])
			order = order[1:]
		}
		r.order[c.Name] = order
	}
	change(&note)
	r.escrows[id] = note
}

// explain adds to a sighting that found nothing.
func (c *refusals) explain(m *protocol.Probe, s *protocol.Sighting, level space.Level) *protocol.Sighting {
	if s.Found {
		return s
	}
	r, ok := c.escrows[m.Escrow]
	s.Unvoided = r.unvoided || level != space.Ample // An earlier leader may have refused the void, and we would.
	s.Filled = r.filled
	if ok && r.payment == m.Payment {
		s.Crowded, s.Payee, s.Expiry = true, r.payee, r.expiry
	}
	return s
}
