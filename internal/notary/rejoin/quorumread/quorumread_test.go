package quorumread

import (
	"testing"

	"example.com/relay/protocol"
)

func ofFour() *Muster { return New(&protocol.Committee{Members: make([]protocol.Member, 4)}) }

// call runs a round for a caller with so many pages. Each member that answers has the same up to some number.
func call(m *Muster, last uint64, life byte, shared map[int]uint64) {
	round := m.Begin()
	for member, pages := range shared {
		page := m.Next(member, 0, last)
		m.Hear(member, &Reply{Call{Round: round, Page: page}, protocol.Hash{life}, page <= pages})
	}
}

func TestAMusterFindsTheLastPageThatAQuorumHas(t *testing.T) {
	m := ofFour()
	for range 24 {
		call(m, 1_000_000, 1, map[int]uint64{1: 1_000_000, 2: 777_777, 3: 5})
	}
	if got := m.Agreed(); got != 777_777 {
		t.Errorf("agreed on %d pages", got)
	}
	for range 3 {
		call(m, 1_000_000, 1, map[int]uint64{1: 1_000_000, 2: 1_000_000})
	}
	if got := m.Agreed(); got != 1_000_000 {
		t.Errorf("agreed on %d pages, though a member has since gained the rest", got)
	}
}

func TestMembersThatHadAPageOnlyInTurnMakeNoQuorum(t *testing.T) {
	m := ofFour()
	for _, member := range []int{1, 1, 2, 2, 3, 3} {
		call(m, 9, 1, map[int]uint64{member: 9})
	}
	call(m, 9, 2, map[int]uint64{1: 9, 2: 9}) // Both have restarted.
	if got := m.Agreed(); got != 0 {
		t.Fatalf("agreed on %d pages", got)
	}
	call(m, 9, 2, map[int]uint64{1: 9, 2: 9})
	if got := m.Agreed(); got != 9 {
		t.Errorf("agreed on %d pages, though two others have had 9 at once", got)
	}
}
