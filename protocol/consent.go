package protocol

import "example.com/relay/protocol/wire"

// This file is locking in parallel. An early connector locks its outgoing escrow before it has seen
// the incoming one. That is safe because the terms require its consent, without which no honest
// notary observes yes, and it consents only when it has read the incoming escrow from the ledger.

func init() {
	wire.Register[Lock](80)
	wire.Register[Consented](81)
	wire.Register[Remind](82)
}

// MaxConsents bounds a payment's early connectors.
const MaxConsents = MaxHops - 1

// Link names one pair of escrows in full: where the money comes in, where it goes out, and how much.
func Link(incoming EscrowID, in, out Hop) Hash { return Digest("link", &incoming, &in, &out) }

// Require returns the hash by which terms require a key's consent to a link.
func Require(key PublicKey, link Hash) Hash { return Digest("requirement", &key, &link) }

// ConsentsOf is what Terms hold of their requirements, given in the order of the route.
func ConsentsOf(requirements []Hash) Hash {
	if len(requirements) == 0 {
		return Hash{}
	}
	return Digest("requirements", wire.List(&requirements))
}

// A Requirement tells the receiver's wallet of a consent to wait for, and whom to remind.
type Requirement struct {
	Connector string
	Hash      Hash
}

func (r *Requirement) Code(c *wire.Coder) { c.Fields(&r.Connector, &r.Hash) }

// HashesOf lists the hashes of some requirements.
func HashesOf(requirements []Requirement) (hashes []Hash) {
	for _, r := range requirements {
		hashes = append(hashes, r.Hash)
	}
	return hashes
}

// A Consent is a connector's word that the incoming escrow of a link exists, with a payment's terms.
type Consent struct {
	Key   PublicKey
	Link  Hash
	Proof Proof
}

func (m *Consent) Code(c *wire.Coder) { c.Fields(&m.Key, &m.Link, &m.Proof) }

// SizeOfConsents is at least their encoded size.
func SizeOfConsents(consents []Consent) (size int) {
	for i := range consents {
		size += 144 + 34*len(consents[i].Proof.Path)
	}
	return size
}

const consentsTag = "consents"

func (m *Consent) leaf(payment PaymentID) Hash { return Digest("consent", &payment, &m.Link) }

// Meets returns the hash of the requirement that the consent meets, if its proof is valid.
func (m *Consent) Meets() Hash { return Require(m.Key, m.Link) }

// Check returns the signature that makes this a consent to a payment, unless its proof is malformed.
func (m *Consent) Check(payment PaymentID) (check Check, ok bool) {
	return m.Proof.Check(m.Key, consentsTag, m.leaf(payment))
}

// SignConsents fills in the keys and proofs of one consent or more, with a single signature.
func (k PrivateKey) SignConsents(batch []*Consented) {
	leaves := make([]Hash, len(batch))
	for i, m := range batch {
		leaves[i] = m.Consent.leaf(m.Payment)
	}
	for i, proof := range k.SignAll(consentsTag, leaves) {
		batch[i].Consent.Key, batch[i].Consent.Proof = k.Public(), proof
	}
}

// ConsentChecks reports whether these are the very consents that the terms require. If
// so, they are complete when every check passes. It verifies no signature itself.
func (t *Terms) ConsentChecks(consents []Consent) (checks []Check, ok bool) {
	if len(consents) == 0 || len(consents) > MaxConsents {
		return nil, len(consents) == 0 && !t.NeedsConsents()
	}
	payment, met := t.ID(), make([]Hash, len(consents))
	for i := range consents {
		check, ok := consents[i].Check(payment)
		if !ok {
			return nil, false
		}
		checks, met[i] = append(checks, check), consents[i].Meets()
	}
	return checks, ConsentsOf(met) == t.Consents
}

// NeedsConsents reports whether any connector may lock early under these terms.
func (t *Terms) NeedsConsents() bool { return t.Consents != Hash{} }

// Onward is the slot in which a connector forwards an escrow of these terms.
//
// A Lock can name an escrow that does not exist yet. So where Locks are possible, the key includes the
// digest of the details, which a stranger does not know, and so cannot have the slot filled first.
func (t *Terms) Onward(incoming EscrowID, connector string) Slot {
	slot := incoming.Onward(connector)
	if t.NeedsConsents() {
		slot.Key = Digest("onward", &incoming, &t.Details)
	}
	return slot
}

// Lock asks a connector to lock early. It answers only a refusal, with Progress.
type Lock struct {
	Terms        Terms
	Incoming     EscrowID
	In           Hop
	Route        Route // As the incoming escrow will carry it.
	Requirements []Hash
}

func (m *Lock) Code(c *wire.Coder) {
	c.Fields(&m.Terms, &m.Incoming, &m.In, &m.Route, wire.List(&m.Requirements))
}

// Consented takes a connector's consent to the receiver's wallet.
type Consented struct {
	Payment PaymentID
	Consent Consent
}

func (m *Consented) Code(c *wire.Coder) { c.Fields(&m.Payment, &m.Consent) }

// Remind asks a connector to send the receiver's wallet its consents to a payment again.
type Remind struct{ Payment PaymentID }

func (m *Remind) Code(c *wire.Coder) { c.Fields(&m.Payment) }
