package openpayments

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"example.com/relay/protocol"
)

// This file has the ledger keep what it should not read. A sealed text opens only under the provider's token that
// sealed it, so changing that token ends the keys and consents on the ledger, as adopt ends those on the disk.

const (
	maxText   = protocol.MaxNote - 1 // An inscription's note has a byte of its own.
	nonceSize = 12

	// The first byte of each part of a sealed text. A bare mark is 1.
	lastPart = 2
	morePart = 3
)

func (s *Server) derive(purpose string) []byte {
	mac := hmac.New(sha256.New, s.tokens.Secret)
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

func (s *Server) sealer() cipher.AEAD {
	block, _ := aes.NewCipher(s.derive("sealing key")) // The key has a size that AES takes,
	aead, _ := cipher.NewGCM(block)                    // and GCM takes AES.
	return aead
}

// A place says whose a sealed text is, and where it belongs.
func place(parts ...string) []byte { return fmt.Appendf(nil, "%q", parts) }

// seal gives the same text for the same value in the same place, so that a repeat fills no more slots. In another place
// the text differs, or the ledger could try guesses. Nor does it open there, or the ledger could have it read out to a stranger.
func (s *Server) seal(place []byte, value any) []byte {
	plain, _ := json.Marshal(value) // All that we seal can be encoded.
	nonce := s.derive("nonce for " + string(place) + string(plain))[:nonceSize]
	return slices.Concat(nonce, s.sealer().Seal(nil, nonce, plain, place))
}

func (s *Server) unseal(place, text []byte, into any) bool {
	if len(text) < nonceSize {
		return false
	}
	plain, err := s.sealer().Open(nil, text[:nonceSize], text[nonceSize:], place)
	return err == nil && json.Unmarshal(plain, into) == nil
}

func partAfter(part []byte) string { return "part after " + digest(string(part)) }

// firstPart seals a value, and inscribes whatever of it does not fit in one slot. It is whole once the caller has inscribed the result under the name.
func (s *Server) firstPart(ctx context.Context, account, name string, value any) ([]byte, error) {
	var parts [][]byte
	for chunk := range slices.Chunk(s.seal(place(account, name), value), maxText-1) {
		parts = append(parts, append([]byte{morePart}, chunk...))
	}
	parts[len(parts)-1][0] = lastPart
	for i, part := range parts[1:] {
		if _, err := s.inscribe(ctx, account, partAfter(parts[i]), part); err != nil {
			return nil, err
		}
	}
	return parts[0], nil
}

// readSealed reports false for an empty slot, a bare mark, and what another token has sealed.
func (s *Server) readSealed(ctx context.Context, account, name string, into any) (bool, error) {
	part, err := s.inscribe(ctx, account, name, nil)
	if err != nil {
		return false, err
	}
	return s.openSealed(ctx, account, name, part, into)
}

// openSealed is readSealed, for one who has read the first part.
func (s *Server) openSealed(ctx context.Context, account, name string, part []byte, into any) (_ bool, err error) {
	var text []byte
	for err == nil && len(part) > 0 {
		text = append(text, part[1:]...)
		if part[0] != morePart {
			return s.unseal(place(account, name), text, into), nil
		}
		part, err = s.inscribe(ctx, account, partAfter(part), nil)
	}
	return false, err
}
