// Package trail is the note that a connector leaves in each escrow that it pays. If the ledger
// of the hop before is restored, the note says what was lost there, though the connector has no disk.
package trail

import (
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Trail describes the incoming escrow of an outgoing one.
type Trail struct {
	Ledger string
	Escrow protocol.EscrowID
	Payer  string // Empty if the connector locked early.
	Amount protocol.Amount
	Expiry protocol.Instant
	Origin string
	Stub   []byte // The origin's, from the connector's letter.
}

func (t *Trail) Code(c *wire.Coder) {
	c.Fields(&t.Ledger, &t.Escrow, &t.Payer, &t.Amount, &t.Origin, &t.Stub, &t.Expiry)
}

// Seal returns the note for an outgoing escrow. Its ledger can neither read it nor move it to another.
func (t *Trail) Seal(box *protocol.Postbox, payment protocol.PaymentID, out protocol.EscrowID) []byte {
	return append([]byte{protocol.TrailMark}, box.SealOwn(payment, out, t)...)
}

// Open returns nil unless an escrow has a note that Seal wrote for it.
func Open(box *protocol.Postbox, out *protocol.Escrow) *Trail {
	if !out.HasTrail() {
		return nil
	}
	t := new(Trail)
	if _, ok := box.OpenOwn(out.Terms.ID(), out.ID, out.Note[1:], t); !ok {
		return nil
	}
	return t
}
