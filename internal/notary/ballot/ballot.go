// Package ballot adds up members' votes into seals, for ledgers and notaries alike.
package ballot

import (
	"slices"

	"example.com/relay/protocol"
)

// A Ballot is one member's Votes, as it has been received. Its signature is checked once, and only when a seal needs it.
type Ballot struct {
	votes   protocol.Votes
	tree    protocol.Tree
	signed  protocol.Hash
	checked bool
	forged  bool
}

// New takes votes that are valid, and that came from the member which they name.
func New(m *protocol.Votes) *Ballot {
	b := &Ballot{votes: *m}
	b.votes.Payments = nil
	return b
}

// Deal gives each of some roots the first ballot of each member that a carrier has passed on for it.
// It adds the signatures of those to some checks, so that all can be verified together.
func Deal(c *protocol.Committee, m *protocol.Seals, byRoot map[protocol.Hash][]*Ballot, checks *[]protocol.Check) {
	for _, round := range m.Rounds {
		shared := Ballot{votes: protocol.Votes{Committee: m.Committee, Fast: true, Epoch: m.Epoch, Roots: round.Roots}}
		if !shared.votes.Valid() {
			continue
		}
		cast := make([]*Ballot, len(round.Votes))
		for _, root := range round.Roots {
			ballots := byRoot[root]
			for i, v := range round.Votes {
				if v.Member < 0 || v.Member >= len(ballots) || ballots[v.Member] != nil {
					continue
				}
				if cast[i] == nil {
					shared.votes.Member, shared.votes.Signature = v.Member, v.Signature
					*checks = append(*checks, shared.check(c.Members[v.Member].Key))
					cast[i] = new(shared)
				}
				ballots[v.Member] = cast[i]
			}
		}
	}
}

// Sign returns a member's own ballot, and fills in the signature of its votes.
func Sign(m *protocol.Votes, key protocol.PrivateKey, verified *protocol.Verified) *Ballot {
	b := New(m)
	check := b.check(key.Public())
	check.Signature = key.Sign(check.Hash)
	verified.Add(check)
	m.Signature, b.votes.Signature, b.checked = check.Signature, check.Signature, true
	return b
}

func (b *Ballot) check(key protocol.PublicKey) protocol.Check {
	if b.tree == nil {
		seal := b.votes.Seal()
		b.tree = b.votes.Tree()
		b.signed = seal.Statement(b.tree.Root())
	}
	return protocol.Check{Key: key, Hash: b.signed, Signature: b.votes.Signature}
}

// Roots are those that it is for: none if it is nil, or has been found to be forged.
func (b *Ballot) Roots() []protocol.Hash {
	if b == nil || b.forged {
		return nil
	}
	return b.votes.Roots
}

// Votes are what it was made from, but for their payments.
func (b *Ballot) Votes() *protocol.Votes { return &b.votes }

// Backs reports whether one of its Roots is that.
func (b *Ballot) Backs(root protocol.Hash) bool { return slices.Contains(b.Roots(), root) }

// Agrees reports whether two ballots can be in one seal. Votes of different epochs, or heights, never add up.
func (b *Ballot) Agrees(other *Ballot) bool {
	return b.votes.Fast == other.votes.Fast && b.votes.Epoch == other.votes.Epoch && b.votes.Height == other.votes.Height
}

// Seal returns the seal on a root that some ballots make, or nil. They are by member, and nil where there is none.
// It also returns the members whose signatures it has just found false.
func Seal(c *protocol.Committee, root protocol.Hash, ballots []*Ballot, verified *protocol.Verified) (_ *protocol.Seal, forgers []int) {
	chosen, forgers := Gather(c, root, ballots, verified)
	if chosen == nil {
		return nil, forgers
	}
	return Join(root, chosen), forgers
}

// Gather is Seal, but returns the ballots for Join.
func Gather(c *protocol.Committee, root protocol.Hash, ballots []*Ballot, verified *protocol.Verified) (_ []*Ballot, forgers []int) {
	for {
		chosen := choose(c, root, ballots)
		if chosen == nil {
			return nil, forgers
		}
		found := Verify(c, chosen, verified)
		forgers = append(forgers, found...)
		if len(found) == 0 {
			return chosen, forgers
		}
	}
}

// Join returns the seal of the ballots that Gather has chosen.
func Join(root protocol.Hash, chosen []*Ballot) *protocol.Seal {
	seal := chosen[0].votes.Seal()
	seal.Votes = make([]protocol.Vote, len(chosen))
	for i, b := range chosen {
		path := b.tree.Path(slices.Index(b.votes.Roots, root))
		seal.Votes[i] = protocol.Vote{Member: b.votes.Member, Path: path, Signature: b.votes.Signature}
	}
	return &seal
}

// Doubts adds the signatures that Seal would have to verify, so that those of many seals can be verified together. It reports whether there may be a seal.
func Doubts(checks *[]protocol.Check, c *protocol.Committee, root protocol.Hash, ballots []*Ballot) bool {
	chosen := choose(c, root, ballots)
	for _, b := range chosen {
		if b.tree == nil {
			*checks = append(*checks, b.check(c.Members[b.votes.Member].Key))
		}
	}
	return chosen != nil
}

// choose returns just enough ballots for a seal, none of which is known to be forged, or nil.
func choose(c *protocol.Committee, root protocol.Hash, ballots []*Ballot) []*Ballot {
	var buffer [protocol.MaxNotaries]*Ballot
	rest := slices.DeleteFunc(append(buffer[:0], ballots...), func(b *Ballot) bool {
		return !b.Backs(root)
	})
	for len(rest) >= c.Quorum() {
		first, alike := rest[0], 0
		for _, b := range rest {
			if b.Agrees(first) {
				alike++
			}
		}
		seal := first.votes.Seal()
		if need := seal.Need(c); alike >= need {
			return slices.Clone(slices.DeleteFunc(rest, func(b *Ballot) bool { return !b.Agrees(first) })[:need])
		}
		rest = slices.DeleteFunc(rest, first.Agrees)
	}
	return nil
}

// Verify checks some ballots, and returns the members whose signatures it has just found false.
func Verify(c *protocol.Committee, ballots []*Ballot, verified *protocol.Verified) (forgers []int) {
	var doubted []*Ballot
	var checks []protocol.Check
	for _, b := range ballots {
		if !b.checked {
			doubted, checks = append(doubted, b), append(checks, b.check(c.Members[b.votes.Member].Key))
		}
	}
	for i, valid := range verified.Each(checks) {
		doubted[i].checked, doubted[i].forged = true, !valid
		if !valid {
			forgers = append(forgers, doubted[i].votes.Member)
		}
	}
	return forgers
}
