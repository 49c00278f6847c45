// Package trail is the note that a connector leaves in each escrow that it pays. If the ledger
// of the hop before is restored, the note says what was lost there, though the connector has no disk.
package trail

import (
	"crypto/subtle"

	"golang.org/x/crypto/chacha20"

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
}

// A text is a trail without what its outgoing escrow shows. Every replica of a ledger keeps one for each payout.
type text struct {
	ledger, payer string
	amount        protocol.Amount
	gap           protocol.Instant // From the outgoing expiry to the incoming one.
	escrow        []byte           // Empty if that is the slot's key.
}

func init() { wire.Stored[text]("connector's trail", 1) }

func (t *text) Code(c *wire.Coder) {
	c.Fields(&t.ledger, &t.payer, &t.amount, &t.gap, &t.escrow)
}

// A note is the mark, a tag and the encrypted text. The tag is a keyed hash of the text and of the escrow that it is for,
// and is also the nonce, as in SIV mode. So no nonce need be stored, and one slot can safely be given different notes.
const tagSize = 16

type key struct{ tag, cipher protocol.Hash }

// A Sealer writes and reads one connector's notes.
type Sealer struct {
	writer key
	keys   []key // Those that it reads with.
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

func keyOf(k protocol.PrivateKey) key { return key{k.Secret("trail tag"), k.Secret("trail cipher")} }

func (k *key) tagOf(payment protocol.PaymentID, out protocol.EscrowID, plain []byte) [tagSize]byte {
	sum := protocol.Digest("trail", &k.tag, &payment, &out, &plain)
	return [tagSize]byte(sum[:])
}

func (k *key) xor(tag, to, from []byte) {
	stream, _ := chacha20.NewUnauthenticatedCipher(k.cipher[:], tag[:chacha20.NonceSize]) // Only their sizes could be wrong.
	stream.XORKeyStream(to, from)
}

// Seal returns the note for an outgoing escrow, which has some ID and is of some payment. Its ledger can neither read the note nor move it to another.
func (s *Sealer) Seal(t *Trail, payment protocol.PaymentID, id protocol.EscrowID, out *protocol.Prepare) []byte {
	s.text = text{t.Ledger, t.Payer, t.Amount, t.Expiry - out.Expiry, s.text.escrow[:0]}
	if protocol.Hash(t.Escrow) != out.Key {
		s.text.escrow = append(s.text.escrow, t.Escrow[:]...)
	}
	s.buf = wire.Append(s.buf[:0], &s.text)
	tag, note := s.writer.tagOf(payment, id, s.buf), make([]byte, 1+tagSize+len(s.buf))
	note[0] = protocol.TrailMark
	copy(note[1:], tag[:])
	s.writer.xor(tag[:], note[1+tagSize:], s.buf)
	return note
}

// Open returns nil unless an escrow has a note that Seal wrote for it.
func (s *Sealer) Open(out *protocol.Escrow) *Trail {
	if !out.HasTrail() || len(out.Note) <= 1+tagSize {
		return nil
	}
	tag, sealed := out.Note[1:1+tagSize], out.Note[1+tagSize:]
	plain := make([]byte, len(sealed))
	for _, k := range s.keys {
		k.xor(tag, plain, sealed)
		var x text
		if want := k.tagOf(out.Terms.ID(), out.ID, plain); subtle.ConstantTimeCompare(tag, want[:]) == 1 && wire.Decode(plain, &x) == nil {
			t := &Trail{x.ledger, protocol.EscrowID(out.Key), x.payer, x.amount, out.Expiry + x.gap}
			copy(t.Escrow[:], x.escrow)
			return t
		}
	}
	return nil
}
