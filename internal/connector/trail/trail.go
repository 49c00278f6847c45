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
	Asked  protocol.Amount // For the payout, at the rate of the time and with no fee. Zero if that is unknown.
}

// A text is a trail without what its outgoing escrow shows. Every replica of a ledger keeps one for each payout.
type text struct {
	ledger, payer string
	amount        protocol.Amount
	gap           protocol.Instant // From the outgoing expiry to the incoming one.
	asked         protocol.Amount
	escrow        []byte // Empty if that is the slot's key.
}

func init() { wire.Stored[text]("connector's trail", 2) }

func (t *text) Code(c *wire.Coder) {
	c.Fields(&t.ledger, &t.payer, &t.amount, &t.gap, &t.asked, &t.escrow)
}

// A Sealer writes and reads one connector's notes. Each is the mark, and then a sealed text.
type Sealer struct {
	writer protocol.SealingKey
	keys   []protocol.SealingKey // Those that it reads with.
	text   text
	buf    []byte
}

// NewSealer is told which key to write with, and which to read with.
func NewSealer(writer protocol.PrivateKey, held []protocol.PrivateKey) *Sealer {
	s := &Sealer{writer: keyOf(writer)}
	for _, k := range held {
		s.keys = append(s.keys, keyOf(k))
	}
	return s
}

func keyOf(k protocol.PrivateKey) protocol.SealingKey {
	return protocol.NewSealingKey(k.Secret("trail key"))
}

// Seal returns the note for an outgoing escrow, which has some ID and is of some payment. Its ledger can neither read the note nor move it to another.
func (s *Sealer) Seal(t *Trail, payment protocol.PaymentID, id protocol.EscrowID, out *protocol.Prepare) []byte {
	s.text = text{t.Ledger, t.Payer, t.Amount, t.Expiry - out.Expiry, t.Asked, s.text.escrow[:0]}
	if protocol.Hash(t.Escrow) != out.Key {
		s.text.escrow = append(s.text.escrow, t.Escrow[:]...)
	}
	s.buf = wire.Append(s.buf[:0], &s.text)
	note := append(make([]byte, 0, 1+protocol.TagSize+len(s.buf)), protocol.TrailMark)
	return s.writer.Seal(note, s.buf, protocol.Binding{Payment: payment, Escrow: id})
}

// Open returns nil unless an escrow has a note that Seal wrote for it.
func (s *Sealer) Open(out *protocol.Escrow) *Trail {
	if !out.HasTrail() {
		return nil
	}
	for _, k := range s.keys {
		var x text
		if plain, ok := k.Open(nil, out.Note[1:], protocol.Binding{Payment: out.Terms.ID(), Escrow: out.ID}); ok && (wire.Decode(plain, &x) == nil || x.readV4(plain)) {
			t := &Trail{x.ledger, protocol.EscrowID(out.Key), x.payer, x.amount, out.Expiry + x.gap, x.asked}
			copy(t.Escrow[:], x.escrow)
			return t
		}
	}
	return nil
}
