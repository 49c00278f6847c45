package tally

import (
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file counts entries of version 1, which no member now makes. A quorum has signed the blocks that
// hold them, so no migration can rewrite those, and after an upgrade they must give the same pages as before.

// Sealed is a fast seal with the batch that it covers.
type Sealed struct {
	Seal         protocol.Seal
	Observations []Observation      // With no proofs,
	Signature    protocol.Signature // since those follow from the receiver's on the root.
}

func (s *Sealed) Code(c *wire.Coder) { c.Fields(&s.Seal, wire.List(&s.Observations), &s.Signature) }

// current gives such an entry its three empty lists.
func current(data []byte) []byte {
	signature := len(data) - len(protocol.Signature{})
	if signature < 1 || data[0] != 1 {
		return data
	}
	return slices.Concat([]byte{2}, data[1:signature], []byte{0, 0, 0}, data[signature:])
}

// earlierMaxOpen was their MaxOpen.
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
