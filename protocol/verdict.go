package protocol

import (
	"slices"

	"example.com/relay/protocol/wire"
)

// A Verdict is a committee's one decision on a payment: execute or abort. It is also what a receiver asks for.
type Verdict struct {
	Payment PaymentID
	Execute bool
}

func (v *Verdict) Code(c *wire.Coder) { c.Fields(&v.Payment, &v.Execute) }

// Leaf is the verdict's place in a Merkle tree. It is the Digest of the verdict, with the tag "verdict".
func (v Verdict) Leaf() Hash {
	return sum(append(append(tagged(make([]byte, 0, 64), "verdict"), v.Payment[:]...), bit(v.Execute)))
}

// NewTree builds the tree of some verdicts, followed by any other leaves. It needs one leaf at least.
func NewTree(verdicts []Verdict, others ...Hash) Tree {
	leaves := make([]Hash, len(verdicts), len(verdicts)+len(others))
	for i := range verdicts {
		leaves[i] = verdicts[i].Leaf()
	}
	return TreeOf(append(leaves, others...))
}

const answersTag = "answers"

// Answers is what a receiver's wallet signs of a batch of its answers, given the root of their verdicts.
func Answers(root Hash) Hash { return Digest(answersTag, &root) }

// Answered returns the signature that makes a proof the receiver's request for this verdict, unless its path is too long.
func (v Verdict) Answered(receiver PublicKey, proof *Proof) (check Check, ok bool) {
	return proof.Check(receiver, answersTag, v.Leaf())
}

// Acceptance is what a receiver signs to take one payment alone. A universal payment is always
// signed so: in a batch, the path of one payment would give away the acceptance of its neighbour.
func (id PaymentID) Acceptance() Hash { return Answers(Verdict{id, true}.Leaf()) }

// Accepted reports whether a proof is the receiver's acceptance of these terms.
func (t *Terms) Accepted(proof *Proof) bool {
	c, ok := Verdict{t.ID(), true}.Answered(t.Signer(), proof)
	return ok && (t.Mode == Atomic || len(proof.Path) == 0) && c.Key.Signed(c.Hash, c.Signature)
}

// A Seal is a committee's votes for the Merkle root of some verdicts. The root is not in it: a verifier computes that.
type Seal struct {
	Committee CommitteeID `json:"committee"`
	// An ordinary seal is a quorum's word that the log decided these verdicts at Height. A fast one is every
	// member's word, in one Epoch, that it has observed them for good, which leaves the log no other way to decide.
	Fast   bool   `json:"fast,omitempty"`
	Epoch  Hash   `json:"epoch,omitzero"`
	Height uint64 `json:"height,omitempty"`
	Votes  []Vote `json:"votes"`
}

func (s *Seal) Code(c *wire.Coder) {
	c.Fields(&s.Committee, &s.Fast, &s.Epoch, &s.Height, wire.List(&s.Votes))
}

// BatchLeaf is a batch's place in the tree that a member signs for one round.
func BatchLeaf(root Hash) Hash { return Digest("batch", &root) }

// Statement is what a member signs: of a page's root, or in a fast seal of the root of its round.
func (s *Seal) Statement(root Hash) Hash {
	if s.Fast {
		return Digest("observed", &s.Committee, &s.Epoch, &root)
	}
	return Digest("decided", &s.Committee, &s.Height, &root)
}

// Digest names a seal, with its votes.
func (s *Seal) Digest() Hash { return Digest("whole seal", s) }

// Equal reports whether two seals have the very same votes.
func (s *Seal) Equal(other *Seal) bool {
	if s.Committee != other.Committee || s.Fast != other.Fast || s.Epoch != other.Epoch || s.Height != other.Height || len(s.Votes) != len(other.Votes) {
		return false
	}
	return len(s.Votes) == 0 || &s.Votes[0] == &other.Votes[0] || slices.EqualFunc(s.Votes, other.Votes, func(a, b Vote) bool {
		return a.Member == b.Member && a.Signature == b.Signature && slices.Equal(a.Path, b.Path)
	})
}

// Need is how many votes a seal of this kind has at least.
func (s *Seal) Need(c *Committee) int {
	if s.Fast {
		return len(c.Members)
	}
	return c.Quorum()
}

// Checks returns the signatures that make this the committee's seal on a root, unless no signatures could.
func (s *Seal) Checks(root Hash, c *Committee) (checks []Check, ok bool) {
	switch {
	case !c.Valid() || s.Committee != c.ID() || len(s.Votes) < s.Need(c):
		return nil, false
	case s.Fast && s.Height != 0, !s.Fast && s.Epoch != Hash{}:
		return nil, false // Nobody signs these, so anyone could change them.
	}
	if s.Fast {
		root = BatchLeaf(root)
	}
	last := -1
	for _, v := range s.Votes {
		signed, ok := Fold(root, v.Path)
		if !ok || v.Member <= last || v.Member >= len(c.Members) || len(v.Path) > s.longestPath() {
			return nil, false
		}
		checks, last = append(checks, Check{c.Members[v.Member].Key, s.Statement(signed), v.Signature}), v.Member
	}
	return checks, true
}

// longestPath keeps a faulty member from padding the seals that others must store.
func (s *Seal) longestPath() int {
	if s.Fast {
		return roundDepth
	}
	return 0
}

// Genuine reports whether enough members of this very committee voted for a root.
func (s *Seal) Genuine(root Hash, c *Committee) bool {
	checks, ok := s.Checks(root, c)
	return ok && !slices.Contains(VerifyEach(checks), false)
}

// A Certificate proves one verdict.
type Certificate struct {
	Seal Seal   `json:"seal"`
	Path []Hash `json:"path"`
}

func (c *Certificate) Code(w *wire.Coder) { w.Fields(&c.Seal, wire.List(&c.Path)) }

// Proves reports whether the committee reached the verdict.
func (c *Certificate) Proves(v Verdict, by *Committee) bool {
	root, ok := Fold(v.Leaf(), c.Path)
	return ok && c.Seal.Genuine(root, by)
}
