package state

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The ledger reads neither the keys nor the values of rows. All are sealed under one secret, which never changes.
// That secret is on the ledger too, in the keyring, sealed once for each key that the node holds.

const (
	nonceSize = 12
	nameSize  = 16
)

func init() {
	wire.Stored[content]("wallet's row", 1)
	wire.Stored[keyring]("wallet's keyring", 1)
}

// A box seals under one secret, so that a text opens only under its own name. A nonce is a hash of the secret and the text, so it repeats only when the text does.
type box struct {
	secret protocol.Hash
	aead   cipher.AEAD
}

func newBox(secret protocol.Hash) box {
	key := protocol.Digest("row cipher", &secret)
	block, _ := aes.NewCipher(key[:]) // Neither can fail with a 32-byte key.
	aead, _ := cipher.NewGCM(block)
	return box{secret, aead}
}

func (b box) close(name, plain []byte) []byte {
	nonce := protocol.Digest("row nonce", &b.secret, &name, &plain)
	return b.aead.Seal(slices.Clip(nonce[:nonceSize]), nonce[:nonceSize], plain, name)
}

func (b box) open(name, sealed []byte) (plain []byte, ok bool) {
	if len(sealed) < nonceSize {
		return nil, false
	}
	plain, err := b.aead.Open(nil, sealed[:nonceSize], sealed[nonceSize:], name)
	return plain, err == nil
}

// content is what is sealed of a row.
type content struct {
	Row
	Era protocol.EraID // In which it was written.
}

func (r *content) Code(c *wire.Coder) { c.Fields(&r.Key, &r.Value, &r.Expires, &r.Doubted, &r.Era) }

// A Theft names one of the wallet's key, and is zero for none. The thief could write any row, so for the rows it begins an era.
type Theft [16]byte

func (t Theft) era(ledgers protocol.EraID) protocol.EraID {
	if t == (Theft{}) {
		return ledgers
	}
	both := protocol.Digest("era after a theft", new(slices.Concat(ledgers[:], t[:])))
	return protocol.EraID(both[:])
}

// outdates reports whether rows that were read after another theft must be read again.
func (t Theft) outdates(other Theft) bool { return t != Theft{} && t != other }

// A sealer turns rows into what the ledger keeps, and back, in one era.
type sealer struct {
	box
	era     protocol.EraID
	ledgers protocol.EraID // What it would be but for thefts.
	// sinceTheft has what era would be in each of the ledger's. No thief can guess those.
	sinceTheft []protocol.EraID
}

func (s *sealer) name(key string) []byte {
	name := protocol.Digest("row name", &s.secret, &key)
	return name[:nameSize]
}

func (s *sealer) seal(r Row) protocol.Row { return s.sealAs(s.name(r.Key), r) }

func (s *sealer) sealAs(name []byte, r Row) protocol.Row {
	return protocol.Row{Key: name, Value: s.close(name, wire.Encode(&content{r, s.era}))}
}

func (s *sealer) unseal(r protocol.Row) (*item, error) {
	var c content
	plain, ok := s.open(r.Key, r.Value)
	if !ok {
		return nil, wire.ErrMalformed
	}
	if err := wire.Decode(plain, &c); err != nil {
		return nil, err
	}
	c.OnlyRobbed = !c.Doubted && c.Era != s.era && c.Era == s.ledgers
	c.sinceTheft = !c.Doubted && c.Era != s.era && slices.Contains(s.sinceTheft, c.Era)
	c.Doubted = c.Doubted || c.Era != s.era
	return &item{c.Row, r.Size()}, nil
}

// keyringName is the first of all keys, so that the keyring is read before any row that needs it.
var keyringName = []byte{0}

type keyring struct {
	Copies [][]byte // Of the secret. The latest Theft follows them, for a node that has lost the keys which told of it.
	// Afresh says that the firm had other rows before these, which it could not open and has given up.
	Afresh bool
}

func (k *keyring) Code(c *wire.Coder) { c.Fields(&k.Copies, &k.Afresh) }

func newKeyring(secret protocol.Hash, keys []protocol.Hash, afresh bool, theft Theft) []byte {
	ring := keyring{Afresh: afresh}
	for _, key := range keys {
		ring.Copies = append(ring.Copies, newBox(key).close(keyringName, secret[:]))
	}
	if theft != (Theft{}) {
		ring.Copies = append(ring.Copies, theft[:])
	}
	return wire.Encode(&ring)
}

func (k *keyring) theft() (t Theft) {
	if n := len(k.Copies); n > 0 && len(k.Copies[n-1]) == len(t) { // A copy is longer.
		return Theft(k.Copies[n-1])
	}
	return t
}

func (k *keyring) open(keys []protocol.Hash) (secret protocol.Hash, ok bool) {
	for _, key := range keys {
		if secret, ok = k.find(keyringName, key); ok {
			break
		}
	}
	return secret, ok
}

func (k *keyring) find(name []byte, key protocol.Hash) (secret protocol.Hash, ok bool) {
	b := newBox(key)
	for _, sealed := range k.Copies {
		if plain, ok := b.open(name, sealed); ok && len(plain) == len(secret) {
			return protocol.Hash(plain), true
		}
	}
	return secret, false
}

// fingerprint names a keyring to its operator.
func fingerprint(ring []byte) string { return protocol.Digest("keyring", &ring).String()[:16] }
