package protocol

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
)

// An olderKey opens the letters of relay/2. Ledgers keep those for good, and cannot convert them.
// Each is a commitment, whose first 12 bytes are its nonce, and then AES-GCM of its content.
type olderKey struct {
	aead   cipher.AEAD
	secret Hash
}

func newOlderKey(key Hash) olderKey {
	block, _ := aes.NewCipher(key[:]) // Neither can fail with a 32-byte key.
	aead, _ := cipher.NewGCM(block)
	return olderKey{aead, Digest("letter secret", &key)}
}

// open returns the content in some room, which must be as large as the letter and two hashes.
func (k *olderKey) open(room, letter []byte, b Binding) (_ []byte, ok bool) {
	payment, escrow := b.Payment, b.Escrow
	if len(letter) < len(Hash{}) || len(b.Beside) > 0 { // No route had a stub then.
		return nil, false
	}
	ids := append(append(room[:0], payment[:]...), escrow[:]...)
	plain, err := k.aead.Open(ids[len(ids):], letter[:k.aead.NonceSize()], letter[len(Hash{}):], ids)
	if err != nil {
		return nil, false
	}
	commitment := Digest("letter commitment", &k.secret, &payment, &escrow, &plain) // AES-GCM alone lets one letter open under two keys.
	return plain, subtle.ConstantTimeCompare(commitment[:], letter[:len(commitment)]) == 1
}
