package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// One member is down, so an old page that has no seal needs all three others, and n0 cannot read it.
func TestADamagedPageIsFetchedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		later, damaged uint64 // The pages after the verdict's, and how many n0 lacks from that one on.
		forged         bool   // n1 answers first, with the opposite verdict.
	}{
		"one page":         {later: 3, damaged: 1},
		"the last page":    {later: 0, damaged: 1},
		"a run of pages":   {later: 3, damaged: 3},
		"a run to the end": {later: 3, damaged: 4},
		"a member lies":    {later: 3, damaged: 1, forged: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 4)
			m.kill(3)
			decide := func() protocol.Terms {
				terms := m.terms(m.now)
				if !m.decidedWithin(2*time.Second, "ledger", ask(terms), terms) {
					t.Fatal("the committee does not work")
				}
				return terms
			}
			held := decide()
			for range test.later {
				decide()
			}
			m.run(15 * time.Second) // Until the pages have left memory.

			id := m.committee.ID()
			pages := archive.Open(m.members[0].disk, id)
			number := pages.Find(held.ID(), held.Deadline)
			digest := pages.Digest(number)
			for i := range test.damaged {
				m.members[0].disk.Write(store.Change{Key: store.Pages.Key(id, number+i)})
			}
			for _, it := range m.members {
				it.disk.Write(store.Change{Key: store.Seals.Key(id, number)})
			}
			m.tamper = func(from, _ string, message wire.Value) wire.Value {
				if piece, ok := message.(*statesync.Piece); ok && test.forged && from == "n1" {
					page := archive.Open(m.members[1].disk, id).Load(number)
					page.Lines[0].Verdict.Execute = true
					piece.Data = [][]byte{wire.Encode(page)}
				}
				return message
			}
			if !m.decidedWithin(2*time.Second, "ledger", ask(held), held) {
				t.Error("the verdict gets no seal, so its escrow stays locked")
			}
			if pages.Digest(number) != digest {
				t.Error("n0 does not have its page back")
			}
		})
	}
}
