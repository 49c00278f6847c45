package protocol

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"example.com/relay/protocol/wire"
)

// A Postbox seals and opens the letters in routes. Only the origin wallet can
// write a payee's letter and only the payee can read it, so a payee needs no
// memory of the proposal and takes nothing on the previous hop's word. A letter
// opens only in the one escrow, with the exact terms, that it was written for.
type Postbox struct {
	key    PrivateKey                  // The one that it writes with.
	held   []PrivateKey                // All that it reads with, the oldest first.
	shared map[[2]PublicKey]*letterKey // By writer and reader.

	// Space for what is being sealed or opened.
	buf        []byte
	leg        Leg
	invitation Invitation
}

type letterKey struct {
	SealingKey
	secret Hash
	older  *olderKey // Nil until a letter fails to open.
}

const maxShared = 1 << 14 // A firm can go on changing its keys.

// NewPostbox returns the postbox of a key's holder.
func NewPostbox(key PrivateKey) *Postbox {
	return &Postbox{key: key, held: []PrivateKey{key}, shared: map[[2]PublicKey]*letterKey{}}
}

// SetKeys says which key to write with, and which to read with.
func (p *Postbox) SetKeys(writer PrivateKey, held []PrivateKey) { p.key, p.held = writer, held }

// Seal writes a letter.
func (p *Postbox) Seal(to PublicKey, payment PaymentID, escrow EscrowID, content wire.Value) []byte {
	return p.sealBeside(nil, to, payment, escrow, content)
}

// sealBeside commits a letter to a stub too, so that no connector can change that for the next.
func (p *Postbox) sealBeside(stub []byte, to PublicKey, payment PaymentID, escrow EscrowID, content wire.Value) []byte {
	k := p.between(p.key.Public(), to, p.key, to)
	if k == nil {
		return nil
	}
	p.buf = wire.AppendMarshalled(p.buf[:0], content)
	return k.Seal(nil, p.buf, Binding{payment, escrow, stub})
}

// Open reads the first letter of an escrow's route, and reports whether it is genuine.
func (p *Postbox) Open(from PublicKey, e *Escrow, content wire.Value) bool {
	_, ok := p.open(from, e.Terms.ID(), e, content)
	return ok
}

func (p *Postbox) open(from PublicKey, payment PaymentID, e *Escrow, content wire.Value) (reader Key, ok bool) {
	for _, own := range slices.Backward(p.held) {
		if len(e.Route.Letters) > 0 && p.read(p.between(from, own.Public(), own, from), payment, e.ID, e.Route.Letters[0], e.Route.bound(), content) {
			if m, ok := content.(*Invitation); ok {
				m.complete(e)
			}
			return own.Public().Key(), true
		}
	}
	return Key{}, false
}

// LetterKeys are the two that a letter opened under. Whoever has either could have written it.
type LetterKeys struct{ Writer, Reader Key }

// OpenFrom is Open with each key for letters that a firm has granted, even if that is no longer current: an escrow
// must be understood in order to be settled. A letter opens under one pair of keys at most, so it still has one meaning.
func (p *Postbox) OpenFrom(firm *Entry, e *Escrow, content wire.Value) (LetterKeys, bool) {
	return p.OpenFor(e.Terms.ID(), firm, e, content)
}

// OpenFor is OpenFrom for a caller that has the ID of the escrow's terms.
func (p *Postbox) OpenFor(payment PaymentID, firm *Entry, e *Escrow, content wire.Value) (LetterKeys, bool) {
	for _, g := range slices.Backward(firm.Grants) {
		if g.Use != Letters {
			continue
		}
		if reader, ok := p.open(g.Key.Value, payment, e, content); ok {
			return LetterKeys{g.Key, reader}, true
		}
	}
	return LetterKeys{}, false
}

func (p *Postbox) read(k *letterKey, payment PaymentID, escrow EscrowID, letter, stub []byte, content wire.Value) bool {
	if k == nil {
		return false
	}
	b := Binding{payment, escrow, stub}
	p.buf = slices.Grow(p.buf[:0], len(payment)+len(escrow)+len(letter))
	plain, ok := k.Open(p.buf, letter, b)
	if !ok {
		if k.older == nil {
			k.older = new(newOlderKey(k.secret))
		}
		plain, ok = k.older.open(p.buf, letter, b)
	}
	return ok && wire.Unmarshal(plain, content) == nil
}

// Expect works out the key for letters from a writer to a reader before the first of them, if we hold either. That takes as long as a payment.
func (p *Postbox) Expect(writer, reader PublicKey) {
	for _, own := range p.held {
		switch own.Public() {
		case writer:
			p.between(writer, reader, own, reader)
		case reader:
			p.between(writer, reader, own, writer)
		}
	}
}

// between returns nil if the peer's key is not one that anybody can hold.
func (p *Postbox) between(writer, reader PublicKey, own PrivateKey, peer PublicKey) *letterKey {
	if k := p.shared[[2]PublicKey{writer, reader}]; k != nil {
		return k
	}
	secret := own.Agree(peer)
	if secret == nil {
		return nil
	}
	key := Digest("letter key", &secret, &writer, &reader)
	k := &letterKey{SealingKey: NewSealingKey(key), secret: key}
	if len(p.shared) >= maxShared {
		clear(p.shared)
	}
	p.shared[[2]PublicKey{writer, reader}] = k
	return k
}

// Agree returns the X25519 secret of two keys, or nil if the peer's is not one that anybody can hold.
func (k PrivateKey) Agree(peer PublicKey) []byte {
	point, ok := x25519.EdPublicKeyToX25519(peer[:])
	if !ok {
		return nil
	}
	secret, err := x25519.X25519(x25519.EdPrivateKeyToX25519(k.key), point)
	if err != nil {
		return nil
	}
	return secret
}
