package tally

import (
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file counts the blocks of an earlier release. A quorum has signed them,
// so no migration can rewrite them, and after an upgrade they must give the same pages as before.

// Sealed is a fast seal with the batch that it covers.
type Sealed struct {
	Seal         protocol.Seal
	Observations []Observation      // With no proofs,
	Signature    protocol.Signature // since those follow from the receiver's on the root.
}

func (s *Sealed) Code(c *wire.Coder) { c.Fields(&s.Seal, wire.List(&s.Observations), &s.Signature) }

// current gives an entry of version 1 its three empty lists, and no stance.
func current(data []byte) []byte {
	signature := len(data) - len(protocol.Signature{})
	if signature < 1 || data[0] != 1 {
		return data
	}
	return slices.Concat([]byte{2}, data[1:signature], []byte{0, 0, 0, 0}, data[signature:])
}

// Logged is the entry as it goes into the log. A plain one has version 1, which counts even in a log that is earlier.
func (e *Entry) Logged() []byte {
	data := wire.Encode(e)
	if signature := len(data) - len(e.Signature); e.plain() {
		return slices.Concat([]byte{1}, data[1:signature-4], data[signature:])
	}
	return data
}

// mark begins the nonce of each life under a release that has batches.
const mark = "batches!"

// Nonce makes a life's of a random one.
func Nonce(random protocol.Hash) protocol.Hash {
	copy(random[:], mark)
	return random
}

// earlier reports whether the next block may have been decided under the earlier release, which skipped entries of version 2.
// A faulty member could have put some there. Once f+1 lives have the mark, an honest member has upgraded.
func (c *Count) earlier() bool {
	marked := 0
	for i := range c.Members {
		if string(c.Members[i].Nonce[:len(mark)]) == mark {
			marked++
		}
	}
	return marked <= c.committee.F()
}

// earlierMaxOpen was that release's MaxOpen.
const earlierMaxOpen = 24 << 10

// takeSeals takes the verdicts under an entry's seals, until one is false.
func (b *block) takeSeals(e *Entry) (genuine bool) {
	return !slices.ContainsFunc(e.Sealed, func(s Sealed) bool { return !b.unseal(&s) })
}

// unseal takes the verdicts that a fast seal is the first to bring, or reports that it is false. One that brings none is not checked.
func (b *block) unseal(s *Sealed) bool {
	if !s.Seal.Fast || len(s.Observations) == 0 || len(s.Observations) > protocol.MaxAnswers {
		return false
	}
	verdicts := make([]protocol.Verdict, len(s.Observations))
	for i, o := range s.Observations {
		verdicts[i] = o.Verdict(o.Payment(b.id))
	}
	tree := protocol.NewTree(verdicts)
	var news []testimony
	for i, o := range s.Observations {
		if id := verdicts[i].Payment; b.undecided(id, o.Deadline) {
			o.Proof = &protocol.Proof{Path: tree.Path(i), Signature: s.Signature}
			news = append(news, testimony{id: id, loose: &o})
		}
	}
	signed := protocol.Check{Key: s.Observations[0].Receiver.Value, Hash: protocol.Answers(tree.Root()), Signature: s.Signature}
	checks, ok := s.Seal.Checks(tree.Root(), b.committee)
	return news == nil || ok && b.takeNews(news, append(checks, signed))
}
