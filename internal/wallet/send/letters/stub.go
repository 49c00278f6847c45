package letters

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

// stubs are sealed under the keys of the wallet's rows, since those outlive a key file that is lost with the ledger.
// Nobody else has those keys, so a stub needs none of a letter's defences against its writer.
type stubs struct {
	writer     notes.Writer
	owner      protocol.PublicKey // Of the key with which the last was sealed.
	key        *stubKey
	plain, buf []byte
}

type stubKey struct {
	cipher.AEAD
	secret protocol.Hash
}

const nonceSize = 12

func newStubKey(rowKey protocol.Hash) *stubKey {
	key := protocol.Digest("stub key", &rowKey)
	block, _ := aes.NewCipher(key[:]) // Neither can fail with a 32-byte key.
	aead, _ := cipher.NewGCM(block)
	return &stubKey{aead, protocol.Digest("stub secret", &rowKey)}
}

// write gives a plan its stub, which is sealed once the payment has its ID.
func (s *stubs) write(c *config.Node, writer protocol.PrivateKey, attempt int, n *notes.Note, plan *protocol.Plan) {
	s.use(c, writer)
	s.plain, plan.Stub = s.writer.Stub(attempt, n), s
}

func (s *stubs) use(c *config.Node, writer protocol.PrivateKey) {
	if s.key == nil || s.owner != writer.Public() {
		s.owner, s.key = writer.Public(), newStubKey(config.RowKey(writer, c.Self().Identity()))
	}
}

// Seal implements protocol.Stub. The nonce is a keyed hash of all that is sealed, so it repeats only when the stub does.
func (s *stubs) Seal(payment protocol.PaymentID) []byte {
	s.buf = append(append(append(s.buf[:0], s.key.secret[:]...), payment[:]...), s.plain...)
	sum, id := sha256.Sum256(s.buf), s.buf[len(s.key.secret):][:len(payment)]
	sealed := append(make([]byte, 0, nonceSize+len(s.plain)+s.key.Overhead()), sum[:nonceSize]...)
	return s.key.Seal(sealed, sealed, s.plain, id)
}

// OpenStub returns the attempt that a stub was sealed for, or no note if it is not ours.
// It cannot vouch for one under a key that is revoked, since a thief could write that for any account.
func (s *Scribe) OpenStub(terms *protocol.Terms, sealed []byte) (attempt int, n *notes.Note, vouched bool) {
	plain, vouched := s.open(terms.ID(), sealed)
	attempt, n, err := notes.ReadStub(plain, terms)
	if err != nil {
		return 0, nil, false
	}
	return attempt, n, vouched
}

// open returns what Seal was given, or nil.
func (s *Scribe) open(payment protocol.PaymentID, sealed []byte) (plain []byte, vouched bool) {
	c := s.config
	opens := func(rowKey protocol.Hash) bool {
		plain, _ = newStubKey(rowKey).Open(nil, sealed[:nonceSize], sealed[nonceSize:], payment[:])
		return plain != nil
	}
	if len(sealed) < nonceSize {
		return nil, false
	}
	for _, key := range c.Held() {
		if opens(config.RowKey(key, c.Self().Identity())) {
			return plain, !c.Self().Firm.Stolen(key.Public().Key(), protocol.Never)
		}
	}
	if slices.ContainsFunc(c.Inherited, opens) {
		return plain, false
	}
	return nil, false
}
