package protocol

import (
	"crypto/sha256"

	"example.com/relay/protocol/wire"
)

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

// maxPath allows far larger batches than any committee makes.
const maxPath = 24

// Covers reports whether a path leads from the verdict to the seal's root.
func (s *Seal) Covers(v Verdict, path []Hash) bool {
	if len(path) > maxPath {
		return false
	}
	h := v.Leaf()
	for _, sibling := range path {
		h = parent(h, sibling)
	}
	return h == s.Root
}

// A Tree is a Merkle tree of verdicts, level by level from the leaves. An odd
// node out moves up unchanged.
type Tree [][]Hash

// NewTree builds the tree of some verdicts, followed by any other leaves. It needs one leaf at least.
func NewTree(verdicts []Verdict, others ...Hash) Tree {
	level := make([]Hash, len(verdicts), len(verdicts)+len(others))
	for i := range verdicts {
		level[i] = verdicts[i].Leaf()
	}
	level = append(level, others...)
	tree := Tree{level}
	for len(level) > 1 {
		next := make([]Hash, (len(level)+1)/2)
		for i := range next {
			next[i] = level[2*i]
			if 2*i+1 < len(level) {
				next[i] = parent(level[2*i], level[2*i+1])
			}
		}
		tree, level = append(tree, next), next
	}
	return tree
}

// Root is what a seal signs.
func (t Tree) Root() Hash { return t[len(t)-1][0] }

// Path returns the siblings from the i-th leaf up to the root.
func (t Tree) Path(i int) []Hash {
	path := make([]Hash, 0, len(t)-1)
	for _, level := range t {
		if i^1 < len(level) {
			path = append(path, level[i^1])
		}
		i /= 2
	}
	return path
}

// parent sorts its children, so a path needs no directions. Its first byte, 0,
// starts no Digest, so a node cannot pass for a leaf.
func parent(a, b Hash) Hash {
	if a.Compare(b) > 0 {
		a, b = b, a
	}
	var buf [65]byte
	copy(buf[1:], a[:])
	copy(buf[33:], b[:])
	return sha256.Sum256(buf[:])
}
