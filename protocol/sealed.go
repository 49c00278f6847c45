package protocol

import (
	"crypto/subtle"
	"slices"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"
)

// TagSize is how much longer a text is once it is sealed. Every replica of every hop logs and keeps each byte of a route.
const TagSize = 16

// A SealingKey seals the texts that escrows carry, in SIV mode. A sealed text begins with a keyed hash of itself, which is
// also the cipher's nonce. So no nonce is stored, and one repeats only when the whole text does.
//
// Whoever holds two keys still cannot make one sealed text that opens under both. It would have to find two
// whose tags and ciphertexts both collide, and no choice of a ciphertext leaves its tag free.
type SealingKey struct{ tag, cipher Hash }

// NewSealingKey derives one from a secret.
func NewSealingKey(secret Hash) SealingKey {
	return SealingKey{Digest("sealing tag", &secret), Digest("sealing cipher", &secret)}
}

// A Binding is all that a sealed text is tied to. It opens under no other.
type Binding struct {
	Payment PaymentID
	Escrow  EscrowID
	Beside  []byte
}

// Seal appends a text, sealed.
func (k *SealingKey) Seal(to, plain []byte, b Binding) []byte {
	tag, size := k.tagOf(plain, &b), TagSize+len(plain)
	if len(plain) > longText {
		size += chacha20poly1305.Overhead
	}
	return k.xor(append(slices.Grow(to, size), tag[:TagSize]...), tag[:], plain)
}

// Open appends what was sealed, and reports whether it is genuine. If not, that is noise.
func (k *SealingKey) Open(to, sealed []byte, b Binding) (_ []byte, ok bool) {
	if len(sealed) < TagSize {
		return to, false
	}
	opened := k.xor(to, sealed, sealed[TagSize:])
	tag := k.tagOf(opened[len(to):], &b)
	return opened, subtle.ConstantTimeCompare(tag[:TagSize], sealed[:TagSize]) == 1
}

// longText is what party data makes of a letter. Such a text is worth a larger space, and a cipher that takes longer to set up.
const longText = 256

func (k *SealingKey) tagOf(plain []byte, b *Binding) Hash {
	buf := make([]byte, 0, 448)
	if len(plain)+len(b.Beside) > longText {
		buf = make([]byte, 0, 448+MaxParties)
	}
	buf = append(append(append(tagged(buf, "sealed"), k.tag[:]...), b.Payment[:]...), b.Escrow[:]...)
	return sum(measured(measured(buf, b.Beside), plain))
}

func (k *SealingKey) xor(to, tag, text []byte) []byte {
	const block = 64
	nonce, first := tag[:chacha20.NonceSize], text
	if len(text) > longText {
		first = text[:block]
	}
	stream, _ := chacha20.NewUnauthenticatedCipher(k.cipher[:], nonce) // Only their sizes could be wrong.
	to = append(to, first...)
	stream.XORKeyStream(to[len(to)-len(first):], to[len(to)-len(first):])
	if len(first) == len(text) {
		return to
	}
	return k.xorRest(to, [chacha20.NonceSize]byte(nonce), text[block:])
}

// xorRest applies the same key stream from its second block on. Package chacha20 has no vector code
// for amd64, but the AEAD has, and that is where its stream begins. We drop the AEAD's own tag.
func (k *SealingKey) xorRest(to []byte, nonce [chacha20.NonceSize]byte, text []byte) []byte {
	aead, _ := chacha20poly1305.New(k.cipher[:])
	return aead.Seal(to, nonce[:], text, nil)[:len(to)+len(text)]
}
