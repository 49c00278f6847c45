package protocol

import (
	"crypto/subtle"
	"slices"

	"golang.org/x/crypto/chacha20"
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
	tag := k.tagOf(plain, &b)
	return k.xor(append(slices.Grow(to, TagSize+len(plain)), tag[:TagSize]...), tag[:], plain)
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

func (k *SealingKey) tagOf(plain []byte, b *Binding) Hash {
	buf := append(append(append(tagged(make([]byte, 0, 448), "sealed"), k.tag[:]...), b.Payment[:]...), b.Escrow[:]...)
	return sum(measured(measured(buf, b.Beside), plain))
}

func (k *SealingKey) xor(to, tag, text []byte) []byte {
	stream, _ := chacha20.NewUnauthenticatedCipher(k.cipher[:], tag[:chacha20.NonceSize]) // Only their sizes could be wrong.
	to = append(to, text...)
	stream.XORKeyStream(to[len(to)-len(text):], to[len(to)-len(text):])
	return to
}
