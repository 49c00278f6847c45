package protocol_test

import (
	"testing"

	"example.com/relay/protocol"
)

func TestAGapProvesOnlyTheAbortsStrictlyWithinIt(t *testing.T) {
	rank := func(deadline protocol.Instant, id byte) protocol.Rank {
		return protocol.Rank{Deadline: deadline, Payment: protocol.PaymentID{id}}
	}
	gap := protocol.Gap{Low: rank(10, 5), High: rank(20, 3)}
	tree := protocol.TreeOf([]protocol.Hash{protocol.Digest("other"), gap.Leaf()})
	path := gap.Carry(tree.Path(1))
	for r, within := range map[protocol.Rank]bool{
		rank(-1, 9): false, rank(9, 9): false, rank(10, 5): false, rank(10, 6): true,
		rank(15, 5): true, rank(20, 2): true, rank(20, 3): false, rank(21, 0): false,
	} {
		if root, ok := (protocol.Verdict{Payment: r.Payment}).Root(r.Deadline, path); ok != within || ok && root != tree.Root() {
			t.Errorf("the abort of %v: proved is %v", r, ok)
		}
		if _, ok := (protocol.Verdict{Payment: r.Payment, Execute: true}).Root(r.Deadline, path); ok {
			t.Errorf("a gap proves that %v executes", r)
		}
	}
}
