package protocol

import (
	"slices"
	"time"

	"example.com/relay/protocol/wire"
)

// A firm's identity is an Ed25519 key that it keeps offline. It signs grants and entries, and nothing else.

// A Use is what a granted key is for.
type Use uint8

const (
	Signing Use = iota + 1 // Acceptances, consents, listings and votes.
	Letters                // Sealing and opening them, as the X25519 key with the same private half.
)

var useNames = []string{"none", "sign", "letter"}

func (u *Use) Code(c *wire.Coder)              { wire.Enum(c, u, Letters) }
func (u Use) MarshalText() ([]byte, error)     { return []byte(useNames[u]), nil }
func (u *Use) UnmarshalText(text []byte) error { return parseName(u, useNames, text) }

// A Grant is an identity's word that a key speaks for it. It needs no directory to be checked.
type Grant struct {
	Identity  PublicKey `json:"identity"`
	Name      string    `json:"name"` // The firm's.
	Use       Use       `json:"use"`
	Key       Key       `json:"key"`
	From      Instant   `json:"from,omitzero"`  // When to start using it. A key that is used early is not refused.
	Until     Instant   `json:"until,omitzero"` // Zero for no end.
	Signature Signature `json:"signature"`
}

func (g *Grant) Code(c *wire.Coder) {
	c.Fields(&g.Identity, &g.Name, &g.Use, &g.Key, &g.From, &g.Until, &g.Signature)
}

// Statement is what the identity signs.
func (g *Grant) Statement() Hash {
	return Digest("grant", &g.Identity, &g.Name, &g.Use, &g.Key, &g.From, &g.Until)
}

// SignedBy returns the grant as made by an identity.
func (g Grant) SignedBy(identity PrivateKey) Grant {
	g.Identity = identity.Public()
	g.Signature = identity.Sign(g.Statement())
	return g
}

// Check is the signature that makes the grant genuine.
func (g *Grant) Check() Check { return Check{g.Identity, g.Statement(), g.Signature} }

// Never is the end of a grant that has none.
const Never Instant = 1<<63 - 1

// Lasts reports whether the grant has not run out by some time.
func (g *Grant) Lasts(to Instant) bool { return g.Until == 0 || to <= g.Until }

// Gives reports whether the grant, if genuine, lets a key sign for an identity up to some time.
func (g *Grant) Gives(identity, key PublicKey, to Instant) bool {
	return g.Identity == identity && g.Use == Signing && g.Key == key.Key() && g.Lasts(to)
}

// A Revocation says that one of the firm's own keys is stolen. It is in force as soon as it is known.
type Revocation struct {
	Key   Key     `json:"key"`
	Since Instant `json:"since"` // The earliest that the thief may have had it.
}

func (r *Revocation) Code(c *wire.Coder) { c.Fields(&r.Key, &r.Since) }

// A Node is one of a firm's processes. To list it is to grant its link key. A standby has none, since it uses its partner's.
type Node struct {
	Name    string    `json:"name"`
	Address string    `json:"address,omitempty"` // For other nodes.
	API     string    `json:"api,omitempty"`     // The URL of a wallet's public API.
	Key     PublicKey `json:"key,omitzero"`
	// Proof is by Key, on Possession. Without it, a firm could list another's key and be taken for it.
	Proof Signature `json:"proof,omitzero"`
}

func (n *Node) Code(c *wire.Coder) { c.Fields(&n.Name, &n.Address, &n.API, &n.Key, &n.Proof) }

// Possession is what a link key signs to serve as a firm's node.
func Possession(identity PublicKey, node string) Hash { return Digest("node", &identity, &node) }

// A Role is what a firm does.
type Role uint8

const (
	LedgerRole Role = iota + 1
	WalletRole
	ConnectorRole
	NotaryRole
	ClientRole // It only calls others.
)

var roleNames = []string{"none", "ledger", "wallet", "connector", "notary", "client"}

func (r *Role) Code(c *wire.Coder)              { wire.Enum(c, r, ClientRole) }
func (r Role) String() string                   { return roleNames[r] }
func (r Role) MarshalText() ([]byte, error)     { return []byte(r.String()), nil }
func (r *Role) UnmarshalText(text []byte) error { return parseName(r, roleNames, text) }

// Abilities are what a ledger publishes. Those after its bounds fix the shape of an entry for what is still to be built.
type Abilities struct {
	Asset    string        `json:"asset"`
	Scale    int           `json:"scale"`
	Message  time.Duration `json:"message_ns"`
	Commit   time.Duration `json:"commit_ns"`
	Failover time.Duration `json:"failover_ns"`
	Skew     time.Duration `json:"skew_ns"`

	Horizon          time.Duration `json:"horizon_ns,omitzero"`
	Reach            time.Duration `json:"reach_ns,omitzero"`
	Modes            []Mode        `json:"modes"`
	Locks            []KeyKind     `json:"locks"`
	Seals            []KeyKind     `json:"seals"`
	Fast             bool          `json:"fast"`
	ChecksAcceptance bool          `json:"checks_acceptance"`
	Public           bool          `json:"public,omitzero"`
	Fees             bool          `json:"fees,omitzero"`
	Returns          bool          `json:"returns,omitzero"`
	Chain            uint64        `json:"chain,omitzero"`
	Contract         []byte        `json:"contract,omitempty"`
}

func (a *Abilities) Code(c *wire.Coder) {
	c.Fields(&a.Asset, &a.Scale, &a.Message, &a.Commit, &a.Failover, &a.Skew, &a.Horizon, &a.Reach,
		wire.List(&a.Modes), wire.List(&a.Locks), wire.List(&a.Seals),
		&a.Fast, &a.ChecksAcceptance, &a.Public, &a.Fees, &a.Returns, &a.Chain, &a.Contract)
}

// An Entry is all that a firm says of itself. Of two, the one with the higher serial counts.
type Entry struct {
	Identity    PublicKey    `json:"identity"`
	Name        string       `json:"name"`
	Serial      uint64       `json:"serial"`
	Role        Role         `json:"role"`
	Partner     *PublicKey   `json:"partner,omitempty"` // A ledger and its wallet name each other's identity.
	Nodes       []Node       `json:"nodes"`
	Grants      []Grant      `json:"grants,omitempty"` // The oldest first.
	Revocations []Revocation `json:"revocations,omitempty"`
	Abilities   *Abilities   `json:"abilities,omitempty"`
	Features    []string     `json:"features,omitempty"`
	Signature   Signature    `json:"signature"`
}

func (e *Entry) Code(c *wire.Coder) {
	c.Fields(&e.Identity, &e.Name, &e.Serial, &e.Role, wire.Optional(&e.Partner), wire.List(&e.Nodes),
		wire.List(&e.Grants), wire.List(&e.Revocations), wire.Optional(&e.Abilities), &e.Features, &e.Signature)
}

// Statement is what the identity signs.
func (e *Entry) Statement() Hash {
	return Digest("entry", &e.Identity, &e.Name, &e.Serial, &e.Role, wire.Optional(&e.Partner), wire.List(&e.Nodes),
		wire.List(&e.Grants), wire.List(&e.Revocations), wire.Optional(&e.Abilities), &e.Features)
}

// Revoked reports whether the firm says that a key of its own is stolen.
func (e *Entry) Revoked(key Key) bool {
	return slices.ContainsFunc(e.Revocations, func(r Revocation) bool { return r.Key == key })
}

// Stolen reports whether a thief may have had one of the firm's own keys before some time. A key that is
// too old to be listed lay in one file with those that are, so it counts as taken in the latest theft.
func (e *Entry) Stolen(key Key, before Instant) bool {
	if i := slices.IndexFunc(e.Revocations, func(r Revocation) bool { return r.Key == key }); i >= 0 {
		return e.Revocations[i].Since < before
	}
	listed := slices.ContainsFunc(e.Grants, func(g Grant) bool { return g.Key == key })
	return !listed && len(e.Revocations) > 0 && e.Revocations[len(e.Revocations)-1].Since < before
}

// WasCurrent reports whether a key was good at some time in the past, though it may have been stolen since.
func (e *Entry) WasCurrent(use Use, key Key, at Instant) bool {
	return !e.Stolen(key, at) && slices.ContainsFunc(e.Grants, func(g Grant) bool { return g.Use == use && g.Key == key && g.Lasts(at) })
}

// Granted reports whether a key is or was the firm's, as far as the entry goes back.
func (e *Entry) Granted(use Use, key Key) bool {
	return slices.ContainsFunc(e.Grants, func(g Grant) bool { return g.Use == use && g.Key == key })
}

// Current reports whether a key is good for new business.
func (e *Entry) Current(use Use, key Key, now Instant) bool { return e.GrantOf(use, key, now) != nil }

// GrantOf returns the grant of a key that is current, or nil.
func (e *Entry) GrantOf(use Use, key Key, now Instant) *Grant {
	for i := range e.Grants {
		if g := &e.Grants[i]; g.Use == use && g.Key == key && g.Lasts(now) && !e.Revoked(key) {
			return g
		}
	}
	return nil
}

// Grant returns that of the key to use for something that ends at some time, or nil.
// It is the newest that is current then and has begun, or else the oldest that has yet to begin.
func (e *Entry) Grant(use Use, at Instant) (best *Grant) {
	for i := range e.Grants {
		g := &e.Grants[i]
		if g.Use == use && g.Lasts(at) && !e.Revoked(g.Key) && (best == nil || g.From <= at) {
			best = g
		}
	}
	return best
}

// Newest returns the latest grant whose key is current, or nil.
func (e *Entry) Newest(use Use, now Instant) *Grant {
	for i := len(e.Grants) - 1; i >= 0; i-- {
		if g := &e.Grants[i]; g.Use == use && g.Lasts(now) && !e.Revoked(g.Key) {
			return g
		}
	}
	return nil
}

// Signed reports whether one of the firm's current keys made a signature.
func (e *Entry) Signed(now Instant, h Hash, sig Signature) bool {
	for _, g := range slices.Backward(e.Grants) {
		if g.Use == Signing && g.Lasts(now) && !e.Revoked(g.Key) && PublicKey(g.Key.Value).Signed(h, sig) {
			return true
		}
	}
	return false
}

// An Admission is the keeper's word that a name is an identity's, and whether that firm is in the network.
type Admission struct {
	Name      string    `json:"name"`
	Identity  PublicKey `json:"identity"`
	Serial    uint64    `json:"serial"`
	Admitted  bool      `json:"admitted"`
	Signature Signature `json:"signature"`
}

func (a *Admission) Code(c *wire.Coder) {
	c.Fields(&a.Name, &a.Identity, &a.Serial, &a.Admitted, &a.Signature)
}

// Statement is what the keeper signs.
func (a *Admission) Statement() Hash {
	return Digest("admission", &a.Name, &a.Identity, &a.Serial, &a.Admitted)
}
