package book

import (
	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// An offer must stand though its wallet loses its disk and a connector never speaks again. So the
// ledger keeps the payment's consents beside the last escrow, for as long as it holds that.

// Consents returns those that are kept for a held escrow, if any.
func (b *Book) Consents(id protocol.EscrowID) []protocol.Consent {
	if h := b.Holding(id); h != nil {
		return h.consents
	}
	return nil
}

func (b *Book) receive(c *Command, m *protocol.Receive) Result {
	var except protocol.Received
	var ids [warm.Group]protocol.EscrowID
	for i := range m.Records {
		for j := range warm.Next(m.Records, i) {
			if c.Known != nil {
				ids[j] = c.Known.Records[i+j]
			} else {
				ids[j] = m.Records[i+j].On(b.ledger)
			}
			b.expectSlot(&ids[j])
		}
		v, id := &m.Records[i], ids[i%warm.Group]
		if slot := b.checkSlot(c, &v.Slot, id, b.Holders(v.Payer)); slot.Escrow != nil {
			except.Filled = append(except.Filled, filled(v.Slot, slot.Escrow))
		} else if slot.Refusal == protocol.OK && !b.Floor().Passed(v.Deadline) { // Otherwise the archive may have its record.
			b.fillFrom(b.store.Origin(c.Number, i), id, &protocol.Prepare{Slot: v.Slot, Note: v.Note}, protocol.Voided)
		}
	}
	for i := range m.Offers {
		if b.offered(c, &m.Offers[i]) != protocol.OK {
			except.Unkept = append(except.Unkept, m.Offers[i].Escrow)
		}
	}
	if except.Filled == nil && except.Unkept == nil {
		return Result{}
	}
	return Result{Received: new(except)}
}

// filled is what a wallet is told of the escrow in a record's slot.
func filled(s protocol.Slot, e *protocol.Escrow) protocol.Escrow {
	return protocol.Escrow{ID: e.ID, Prepare: protocol.Prepare{Slot: s, Note: e.Note}, State: e.State, SettledAt: e.SettledAt}
}

func (b *Book) offered(c *Command, m *protocol.Offered) protocol.Refusal {
	switch h := b.Holding(m.Escrow); {
	case h == nil:
		return protocol.NotFound
	case b.Holders(h.Payee).Owner != c.Caller || !h.Terms.NeedsConsents():
		return protocol.NotAuthorized
	case h.consents == nil:
		b.keep(h, m.Consents)
		b.unsaved.offers = append(b.unsaved.offers, h.ID)
	}
	return protocol.OK
}

// keep counts consents against the room of the escrow's payer, which then has less for new escrows.
func (b *Book) keep(h *Held, consents []protocol.Consent) {
	h.consents = consents
	b.escrows.take(h, consentsSize(consents))
}

func (b *Book) dropConsents(h *Held) {
	if h.consents != nil {
		b.escrows.free(h, consentsSize(h.consents))
		b.unsaved.offers = append(b.unsaved.offers, h.ID)
	}
}

func consentsSize(consents []protocol.Consent) (size int) {
	for i := range consents {
		size += 2*hash + acceptanceSize(&consents[i].Proof)
	}
	return size
}
