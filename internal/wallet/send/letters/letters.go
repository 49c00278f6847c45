// Package letters writes what an attempt tells the parties on its route: each connector's leg, the receiver's
// invitation, and the stub by which any hop that survives a restore of our ledger can bring the payment back.
package letters

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

// A Scribe writes for one wallet. It shares nothing with the wallet but the configuration, which never changes.
type Scribe struct {
	config  *config.Node
	home    string
	postbox *protocol.Postbox
	stubs   stubs
	openers []opener
	namers  map[string]cipher.Block // They make pseudonyms, by connector.

	plan  protocol.Plan       // Its space is used again,
	block [aes.BlockSize]byte // as is this, which would otherwise be allocated for each pseudonym.
}

// New returns a scribe.
func New(c *config.Node, home string) *Scribe {
	s := &Scribe{home: home, postbox: protocol.NewPostbox(c.Key)}
	s.Reload(c)
	return s
}

// Reload adopts a new configuration.
func (s *Scribe) Reload(c *config.Node) {
	s.config, s.namers, s.openers = c, map[string]cipher.Block{}, nil
}

// Attempt writes each payee's letter and each early connector's Lock. It returns nil if one of them has left the directory.
func (s *Scribe) Attempt(now protocol.Instant, n *notes.Note, slot protocol.Slot, terms *protocol.Terms) *protocol.Attempt {
	plan, last, ends := &s.plan, len(n.Hops)-1, s.endsOf(n)
	*plan = protocol.Plan{
		Origin: s.config.Name, Terms: *terms, Details: n.Details(s.home), Slot: slot, First: n.Hops[0], Legs: plan.Legs[:0], Readers: plan.Readers[:0],
	}
	if plan.Annex, _ = s.Annex(n); plan.Annex != nil && plan.Annex.Parties != nil && last > 0 {
		plan.Annex.Sent = sent(n)
	}
	for i, hop := range n.Hops[:last] {
		connector := s.config.Network.Member(hop.Payee)
		if connector == nil || connector.Role != config.Connector {
			return nil
		}
		plan.Legs, plan.Readers = append(plan.Legs, s.leg(n, i, &ends)), append(plan.Readers, connector.Reader(now))
		if n.Early>>i&1 == 1 {
			plan.Legs[i].Consent = new(protocol.PublicKey(connector.SigningGrant(n.Deadline).Key.Value))
		}
	}
	var receiver *config.Member
	if ledger := s.config.Network.Ledger(n.Hops[last].Ledger); ledger != nil {
		receiver = s.config.Network.Member(ledger.Wallet)
	}
	if receiver == nil {
		return nil
	}
	writer := s.config.Writer(now)
	plan.Readers = append(plan.Readers, receiver.Reader(now))
	s.stubs.write(s.config, writer, slot.Attempt, n, plan)
	s.postbox.SetKeys(writer, s.config.Held())
	return s.postbox.Attempt(plan)
}

// Expect prepares for letters to a firm.
func (s *Scribe) Expect(now protocol.Instant, to *config.Member) {
	s.postbox.SetKeys(s.config.Writer(now), s.config.Held())
	s.postbox.Expect(s.config.Self().Reader(now), to.Reader(now))
}

// Leg is the part of the connector that is paid by the i-th hop.
func (s *Scribe) Leg(n *notes.Note, i int) protocol.Leg { return s.leg(n, i, new(s.endsOf(n))) }

// ends are the digests of a payment's two addresses.
type ends struct{ sender, receiver protocol.Hash }

func (s *Scribe) endsOf(n *notes.Note) ends {
	digest := func(ledger, account string) protocol.Hash {
		var text [2*protocol.MaxName + 1]byte
		return sha256.Sum256(append(append(append(text[:0], ledger...), ':'), account...))
	}
	return ends{digest(s.home, n.Order.Sender), digest(n.Order.Receiver.Ledger, n.Order.Receiver.Account)}
}

// pseudonymBits take six bytes in a letter. If a connector knows a million customers of ours, one of them
// in four million shares its ration with another, and nobody can choose with whom.
const pseudonymBits = 42

// leg gives each address a pseudonym that is always the same at one connector, and that no two connectors can match.
func (s *Scribe) leg(n *notes.Note, i int, e *ends) protocol.Leg {
	namer := s.namers[n.Hops[i].Payee]
	if namer == nil {
		connector := n.Hops[i].Payee
		key := s.config.Secret("pseudonyms", &connector)
		namer, _ = aes.NewCipher(key[:]) // It cannot fail with a 32-byte key.
		s.namers[connector] = namer
	}
	pseudonym := func(address *protocol.Hash) uint64 {
		copy(s.block[:], address[:])
		namer.Encrypt(s.block[:], s.block[:])
		return binary.BigEndian.Uint64(s.block[:]) >> (64 - pseudonymBits)
	}
	return protocol.Leg{Out: n.Hops[i+1], Destination: n.Order.Receiver.Ledger, Sender: pseudonym(&e.sender), Receiver: pseudonym(&e.receiver)}
}
