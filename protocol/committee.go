package protocol

import (
	"slices"

	"example.com/relay/protocol/wire"
)

// MaxNotaries bounds a committee, and the list of notaries that one party trusts.
const MaxNotaries = 64

// A CommitteeID is the digest of a Committee.
type CommitteeID Hash

func (id *CommitteeID) Code(c *wire.Coder)              { c.Array(id[:]) }
func (id CommitteeID) Compare(other CommitteeID) int    { return Hash(id).Compare(Hash(other)) }
func (id CommitteeID) String() string                   { return Hash(id).String() }
func (id CommitteeID) MarshalText() ([]byte, error)     { return Hash(id).MarshalText() }
func (id *CommitteeID) UnmarshalText(text []byte) error { return unhex(id[:], text) }

// A Member is a notary on a committee. Its keys there never change: a notary with new keys joins new committees.
type Member struct {
	Identity PublicKey `json:"identity"`
	Key      PublicKey `json:"key"`
	Second   *Key      `json:"second,omitempty"` // For ledgers that can check only secp256k1.
}

func (m *Member) Code(c *wire.Coder) { c.Fields(&m.Identity, &m.Key, wire.Optional(&m.Second)) }

// Compare orders members by identity.
func (m Member) Compare(other Member) int { return m.Identity.Compare(other.Identity) }

// A Committee is the founding record of 3f+1 notaries.
type Committee struct {
	Members []Member `json:"members"` // In ascending order of identity.
	// Founded tells a committee from a retired one with the same members.
	Founded Instant `json:"founded"`
}

func (c *Committee) Code(w *wire.Coder) { w.Fields(wire.List(&c.Members), &c.Founded) }

// ID names the committee.
func (c *Committee) ID() CommitteeID { return CommitteeID(Digest("committee", c)) }

// F is how many faulty members the committee tolerates.
func (c *Committee) F() int { return (len(c.Members) - 1) / 3 }

// Quorum is 2f+1.
func (c *Committee) Quorum() int { return 2*c.F() + 1 }

// Valid reports whether the committee has exactly 3f+1 distinct members, in order.
func (c *Committee) Valid() bool {
	if len(c.Members)%3 != 1 || len(c.Members) > MaxNotaries {
		return false
	}
	for i := 1; i < len(c.Members); i++ {
		m := &c.Members[i]
		sameKey := func(other Member) bool { return other.Key == m.Key }
		if c.Members[i-1].Compare(*m) >= 0 || slices.ContainsFunc(c.Members[:i], sameKey) {
			return false
		}
	}
	return true
}

// Place is where a notary is among the members, or -1.
func (c *Committee) Place(identity PublicKey) int {
	return slices.IndexFunc(c.Members, func(m Member) bool { return m.Identity == identity })
}

// Identities are the members', in order.
func (c *Committee) Identities() []PublicKey {
	identities := make([]PublicKey, len(c.Members))
	for i, m := range c.Members {
		identities[i] = m.Identity
	}
	return identities
}

// Granted reports whether grants, one for each member in order, are genuine and let its key sign up to some time.
func (c *Committee) Granted(grants []Grant, to Instant) bool {
	if !c.Valid() || len(grants) != len(c.Members) {
		return false
	}
	checks := make([]Check, len(grants))
	for i, m := range c.Members {
		if !grants[i].Gives(m.Identity, m.Key, to) || len(grants[i].Name) > MaxName {
			return false
		}
		checks[i] = grants[i].Check()
	}
	return !slices.Contains(VerifyEach(checks), false)
}

// A Vote is a signature by the member at some place in a committee's list.
type Vote struct {
	Member    int       `json:"member"`
	Path      []Hash    `json:"path,omitempty"` // In a fast seal, from the batch to the root of the member's round.
	Signature Signature `json:"signature"`
}

func (v *Vote) Code(c *wire.Coder) { c.Fields(&v.Member, wire.List(&v.Path), &v.Signature) }

// Signed reports whether votes, in ascending order of member, are all genuine
// signatures of h and number at least need.
func (c *Committee) Signed(h Hash, votes []Vote, need int) bool {
	if !c.Valid() || len(votes) < need || len(votes) > len(c.Members) {
		return false
	}
	checks, last := make([]Check, len(votes)), -1
	for i, v := range votes {
		if v.Member <= last || v.Member >= len(c.Members) || len(v.Path) > 0 {
			return false
		}
		checks[i], last = Check{c.Members[v.Member].Key, h, v.Signature}, v.Member
	}
	return !slices.Contains(VerifyEach(checks), false)
}

// Trust is one party's own choice of notaries.
type Trust struct {
	Notaries []PublicKey // Their identities.
	F        int         // The least number of faulty members that a committee must tolerate.
}

func (t *Trust) Code(c *wire.Coder) { c.Fields(wire.List(&t.Notaries), &t.F) }

// Equal reports whether two name the same notaries, in the same order, and the same f.
func (t Trust) Equal(other Trust) bool {
	return t.F == other.F && slices.Equal(t.Notaries, other.Notaries)
}

// Accepts reports whether the party would lock money under a committee.
func (t Trust) Accepts(c *Committee) bool {
	stranger := func(m Member) bool { return !slices.Contains(t.Notaries, m.Identity) }
	return c.Valid() && c.F() >= t.F && !slices.ContainsFunc(c.Members, stranger)
}

// A Charter is a committee's undertaking to decide every payment with a
// deadline up to Until. Nobody locks money without one.
type Charter struct {
	Committee Committee
	Grants    []Grant // One for each member's key.
	Founders  []Vote  // Every member, on Founding.
	Until     Instant
	Renewers  []Vote // A quorum, on Renewal.
}

func (c *Charter) Code(w *wire.Coder) {
	w.Fields(&c.Committee, wire.List(&c.Grants), wire.List(&c.Founders), &c.Until, wire.List(&c.Renewers))
}

// Founding is what a notary signs to take its seat.
func (id CommitteeID) Founding() Hash { return Digest("founding", &id) }

// Renewal is what a member signs once the committee's log has extended its charter.
func (id CommitteeID) Renewal(until Instant) Hash { return Digest("charter", &id, &until) }

// Genuine checks the charter's signatures.
func (c *Charter) Genuine() bool {
	committee, id := &c.Committee, c.Committee.ID()
	return committee.Signed(id.Founding(), c.Founders, len(committee.Members)) &&
		committee.Signed(id.Renewal(c.Until), c.Renewers, committee.Quorum()) &&
		committee.Granted(c.Grants, c.Until)
}

// Chartered holds the latest genuine charter of each committee that one party accepts.
type Chartered map[CommitteeID]*Charter

// Add keeps a charter if it is news, trusted and genuine. It reports a forgery
// that it went to the cost of checking.
func (t Chartered) Add(c Charter, trust Trust) (forged bool) {
	id := c.Committee.ID()
	if old := t[id]; old != nil && old.Until >= c.Until || !trust.Accepts(&c.Committee) {
		return false
	}
	if !c.Genuine() {
		return true
	}
	t[id] = &c
	return false
}

// Check reports whether the party would lock money under some terms.
func (t Chartered) Check(terms *Terms, trust Trust) Refusal {
	switch c := t[terms.Committee]; {
	case !terms.Valid():
		return terms.Check()
	case terms.Mode == Universal:
		return OK
	case c == nil || !trust.Accepts(&c.Committee):
		return UntrustedCommittee
	case c.Until < terms.Deadline:
		return NoCharter
	}
	return OK
}
