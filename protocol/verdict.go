package protocol

import "example.com/relay/protocol/wire"

// A Verdict is a committee's one decision on a payment: execute or abort.
type Verdict struct {
	Payment   PaymentID
	Execute   bool
	Signature Signature // The receiver's, in an execute verdict.
}

func (v *Verdict) Code(c *wire.Coder) {
	c.Fields(&v.Payment, &v.Execute)
	if v.Execute {
		c.Fields(&v.Signature)
	}
}

// Leaf is the verdict's place in a Merkle tree.
func (v *Verdict) Leaf() Hash { return Digest("verdict", v) }

// A Seal is a committee's signatures on the Merkle root of a batch of verdicts.
type Seal struct {
	Committee CommitteeID `json:"committee"`
	// An ordinary seal is a quorum's word that the log decided these verdicts
	// at Height. A unanimous one is every member's word that it has observed
	// them for good, which leaves the log no other way to decide.
	Unanimous bool   `json:"unanimous,omitempty"`
	Height    uint64 `json:"height"`
	Root      Hash   `json:"root"`
	Votes     []Vote `json:"votes"`
}

func (s *Seal) Code(c *wire.Coder) {
	c.Fields(&s.Committee, &s.Unanimous, &s.Height, &s.Root, wire.List(&s.Votes))
}

// Statement is what each member signs.
func (s *Seal) Statement() Hash {
	return Digest("seal", &s.Committee, &s.Unanimous, &s.Height, &s.Root)
}

// Digest names a seal that has been checked. It covers the votes too, since the
// same root may come again with forged ones.
func (s *Seal) Digest() Hash { return Digest("whole seal", s) }

// Genuine reports whether enough members of this very committee signed.
func (s *Seal) Genuine(c *Committee) bool {
	need := c.Quorum()
	if s.Unanimous {
		need = len(c.Members)
	}
	return s.Committee == c.ID() && c.Signed(s.Statement(), s.Votes, need)
}

// A Certificate proves one verdict.
type Certificate struct {
	Seal Seal   `json:"seal"`
	Path []Hash `json:"path"`
}

func (c *Certificate) Code(w *wire.Coder) { w.Fields(&c.Seal, wire.List(&c.Path)) }

// Proves reports whether the committee reached the verdict.
func (c *Certificate) Proves(v Verdict, by *Committee) bool {
	return c.Seal.Covers(v, c.Path) && c.Seal.Genuine(by)
}

// Covers reports whether a path leads from the verdict to the seal's root.
func (s *Seal) Covers(v Verdict, path []Hash) bool {
	root, ok := Fold(v.Leaf(), path)
	return ok && root == s.Root
}

// NewTree builds the tree of some verdicts, followed by any other leaves. It needs one leaf at least.
func NewTree(verdicts []Verdict, others ...Hash) Tree {
	leaves := make([]Hash, len(verdicts), len(verdicts)+len(others))
	for i := range verdicts {
		leaves[i] = verdicts[i].Leaf()
	}
	return TreeOf(append(leaves, others...))
}
