package ledger

import (
	"example.com/relay/protocol"
)

// maxCrowded is how many refusals are remembered for each connector. Their senders ask within a second or two.
const maxCrowded = 4096

// refusals are the escrows that connectors were refused for want of room that others can use up.
// A probe shows them, so that the sender does not blame a connector that did try to pay.
type refusals struct {
	escrows map[protocol.EscrowID]refused
	order   map[string][]protocol.EscrowID // By connector.
}

type refused struct {
	payment protocol.PaymentID
	payee   string
	expiry  protocol.Instant
}

// noteCrowded takes note of a command that was refused as OverLimit or DiskFull.
func (l *leader) noteCrowded(c *caller, command any) {
	p, ok := command.(*protocol.Prepare)
	if !ok || !c.connector {
		return
	}
	if payer := l.book.Holders(p.Payer); payer == nil || payer.Owner != c.key {
		return
	}
	r, id := &l.refusals, p.On(l.ledger.ID)
	if r.escrows == nil {
		r.escrows, r.order = map[protocol.EscrowID]refused{}, map[string][]protocol.EscrowID{}
	}
	order := append(r.order[c.name], id)
	if len(order) > maxCrowded {
		delete(r.escrows, order[0])
		order = order[1:]
	}
	r.escrows[id], r.order[c.name] = refused{p.Terms.ID(), p.Payee, p.Expiry}, order
}

// explain adds to a sighting that found nothing.
func (c *refusals) explain(m *protocol.Probe, s *protocol.Sighting) *protocol.Sighting {
	if r, ok := c.escrows[m.Escrow]; ok && !s.Found && r.payment == m.Payment {
		s.Crowded, s.Payee, s.Expiry = true, r.payee, r.expiry
	}
	return s
}
