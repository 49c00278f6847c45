package letters

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

// stubs are sealed under the keys of the wallet's rows, since those outlive a key file that is lost with the ledger.
type stubs struct {
	writer notes.Writer
	owner  protocol.PublicKey // Of the key with which the last was sealed.
	key    *protocol.SealingKey
	plain  []byte
	// A stub ends as the receiver's grant does. That tells no more than the terms do, which name the granted key, so it is not encrypted.
	grant []byte
}

func newStubKey(rowKey protocol.Hash) *protocol.SealingKey {
	return new(protocol.NewSealingKey(protocol.Digest("stub key", &rowKey)))
}

// write gives a plan its stub, which is sealed once the payment has its ID.
func (s *stubs) write(c *config.Node, writer protocol.PrivateKey, attempt int, n *notes.Note, plan *protocol.Plan) {
	s.use(c, writer)
	s.plain, s.grant = s.writer.Stub(attempt, n)
	plan.Stub = s
}

func (s *stubs) use(c *config.Node, writer protocol.PrivateKey) {
	if s.key == nil || s.owner != writer.Public() {
		s.owner, s.key = writer.Public(), newStubKey(config.RowKey(writer, c.Self().Identity()))
	}
}

// Seal implements protocol.Stub.
func (s *stubs) Seal(payment protocol.PaymentID) []byte {
	stub := make([]byte, 0, protocol.TagSize+len(s.plain)+len(s.grant))
	return append(s.key.Seal(stub, s.plain, protocol.Binding{Payment: payment, Beside: s.grant}), s.grant...)
}

// OpenStub returns the attempt that a stub was sealed for, or no note if it is not ours.
// It cannot vouch for one under a key that is revoked, since a thief could write that for any account.
func (s *Scribe) OpenStub(terms *protocol.Terms, stub []byte) (attempt int, n *notes.Note, vouched bool) {
	// Only the tag says where the sealed part ends.
	for end, payment := len(stub)-len(protocol.Signature{}), terms.ID(); end >= max(len(stub)-notes.MaxGrantEnd, 0); end-- {
		if plain, vouched := s.open(stub[:end], protocol.Binding{Payment: payment, Beside: stub[end:]}); plain != nil {
			if attempt, n, err := notes.ReadStub(plain, stub[end:], terms); err == nil {
				return attempt, n, vouched
			}
		}
	}
	return 0, nil, false
}

// An opener is a key that we have sealed under.
type opener struct {
	key     *protocol.SealingKey
	vouched bool // It has not been stolen.
}

// open returns what was sealed under any key that we have had, or nil.
func (s *Scribe) open(sealed []byte, b protocol.Binding) (plain []byte, vouched bool) {
	if c := s.config; s.openers == nil { // Each takes as long to derive as a signature takes to check.
		for _, key := range c.Held() {
			s.openers = append(s.openers, opener{newStubKey(config.RowKey(key, c.Self().Identity())), !c.Self().Firm.Stolen(key.Public().Key(), protocol.Never)})
		}
		for _, rowKey := range c.Inherited {
			s.openers = append(s.openers, opener{key: newStubKey(rowKey)})
		}
	}
	for _, o := range s.openers {
		if plain, ok := o.key.Open(nil, sealed, b); ok {
			return plain, o.vouched
		}
	}
	return nil, false
}
