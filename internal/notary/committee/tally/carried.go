package tally

import (
	"math/bits"

	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file counts the votes that one member carries into the log for others.
//
// A vote says that its author stands by each line of some batches, as its own entry would. It names an epoch, and every
// new life begins one. So a vote of the present epoch is of its author's present life, and of a log that began as this one did.
// It is counted just where f+1 of them decide a payment, so it opens no tally in its author's name.

// Carried is some batches, and votes for them.
type Carried struct {
	Batches []batch.Batch
	Votes   []Vote
}

func (m *Carried) Code(c *wire.Coder) { c.Fields(wire.List(&m.Batches), wire.List(&m.Votes)) }

// A Vote is one member's fast Votes in the present epoch.
type Vote struct {
	Member    int
	Roots     []protocol.Hash
	Signature protocol.Signature
}

func (v *Vote) Code(c *wire.Coder) { c.Fields(&v.Member, wire.List(&v.Roots), &v.Signature) }

// checksAtOnce bounds the signatures that a forger has checked in one block.
const checksAtOnce = 16

// A backing is the first vote of each member for one root.
type backing struct {
	members uint64
	votes   []int
}

// takeCarried takes the verdicts that some votes are the first to bring, until a signature that they need is false.
func (b *block) takeCarried(m *Carried) (genuine bool) {
	if len(m.Batches) == 0 {
		return true
	}
	backings := b.backings(m.Votes)
	var checks []protocol.Check
	needed := make([]bool, len(m.Votes))
	b.news = b.news[:0]
	for i := range m.Batches {
		part := &batch.Part{Batch: m.Batches[i], Lines: batch.All(min(len(m.Batches[i].Answers), protocol.MaxAnswers))}
		if !part.Dense() {
			return false
		}
		b.memory.Batches().Open(&part.Batch, b.id)
		by := backings[part.Batch.Tree().Root()]
		if bits.OnesCount64(by.members) <= b.committee.F() {
			return false
		}
		if !b.noteNews(part, by.members) {
			continue
		}
		// No vote covers the receiver's signature, and with a false one on file no ledger would ever execute.
		checks = append(checks, part.Batch.Check())
		for _, vote := range by.votes {
			if !needed[vote] {
				needed[vote], checks = true, append(checks, m.Votes[vote].check(b.committee, b.id, b.EpochHistory))
			}
		}
		if len(checks) >= checksAtOnce {
			if !b.takeNews(b.news, checks) {
				return false
			}
			b.news, checks = b.news[:0], checks[:0]
		}
	}
	return b.takeNews(b.news, checks)
}

func (b *block) backings(votes []Vote) map[protocol.Hash]backing {
	backings := map[protocol.Hash]backing{}
	for i, v := range votes {
		if v.Member < 0 || v.Member >= len(b.Members) || len(v.Roots) > protocol.MaxRoots {
			continue
		}
		for _, root := range v.Roots {
			if by := backings[root]; by.members&(1<<v.Member) == 0 {
				backings[root] = backing{by.members | 1<<v.Member, append(by.votes, i)}
			}
		}
	}
	return backings
}

// noteNews notes the lines that some members' votes would decide, and reports whether there are any. A member's first word on a payment stands.
func (b *block) noteNews(part *batch.Part, members uint64) bool {
	had := len(b.news)
	for line, verdict := range part.Batch.Verdicts() {
		b.memory.Expect(warm.Next(part.Batch.Verdicts(), line))
		v, backers := testimony{id: verdict.Payment, part: part, line: line}, members
		if t := b.tallies[v.id]; t != nil && verdict.Execute {
			backers &^= t.No
		} else if t != nil {
			backers &^= t.Yes
		}
		if bits.OnesCount64(backers) > b.committee.F() && b.undecided(v.id, v.deadline()) {
			b.news = append(b.news, v)
		}
	}
	return len(b.news) > had
}

func (v *Vote) check(committee *protocol.Committee, id protocol.CommitteeID, epoch protocol.Hash) protocol.Check {
	votes := protocol.Votes{Committee: id, Fast: true, Epoch: epoch, Roots: v.Roots}
	seal := votes.Seal()
	return protocol.Check{Key: committee.Members[v.Member].Key, Hash: seal.Statement(votes.Tree().Root()), Signature: v.Signature}
}

// takeNews decides some payments, if the signatures that they rest on are genuine.
func (b *block) takeNews(news []testimony, checks []protocol.Check) bool {
	if !b.memory.Signatures().All(checks) {
		return false
	}
	for i := range news {
		b.decide(&news[i])
	}
	return true
}
