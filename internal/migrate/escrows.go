package migrate

import (
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// These are escrows as format 3 stored them. Its routes had no stub.

type oldPrepare protocol.Prepare

func (m *oldPrepare) Code(c *wire.Coder) {
	c.Fields(&m.Slot, &m.Payee, &m.Amount, &m.Terms, &m.Expiry, &m.Route.Origin, &m.Route.Letters, &m.Note, &m.Sender)
}

type oldEscrow protocol.Escrow

func (e *oldEscrow) Code(c *wire.Coder) {
	c.Fields(&e.ID, (*oldPrepare)(&e.Prepare), &e.State, &e.Cursor, &e.PreparedAt, &e.SettledAt, &e.Barred,
		wire.Optional(&e.Acceptance), wire.Optional(&e.Certificate), wire.List(&e.Consents))
}

type oldHeld struct {
	Version uint64
	Escrow  oldEscrow
}

func (h *oldHeld) Code(c *wire.Coder) { c.Fields(&h.Version, &h.Escrow) }

// An oldRecord is a settled escrow. Of those that share a seal, which settled at one instant, only the first has a Certificate.
type oldRecord struct {
	Version uint64
	Escrow  oldEscrow
	SealAt  uint64 // The cursor of the record with the seal, if that is another.
	Path    []protocol.Hash
}

func (r *oldRecord) Code(c *wire.Coder) {
	c.Fields(&r.Version, &r.Escrow, &r.SealAt, wire.List(&r.Path))
}
