package settled

import (
	"fmt"
	"slices"
	"testing"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// addOddBatch adds records that share a signature, whatever their paths. A key of small order can sign them all so.
func (m *model) addOddBatch() {
	n := 1 + m.random.IntN(1<<m.random.IntN(8))
	terms, leaves := make([]protocol.Terms, n), make([]protocol.Hash, n)
	for i := range terms {
		terms[i] = protocol.Terms{Mode: protocol.Atomic, Prompt: i%3 == 0, Deadline: protocol.Instant(m.random.IntN(4 * n * n))} // Some are twins.
		leaves[i] = leafOf(terms[i].ID())
	}
	tree, signature, rarity := protocol.TreeOf(leaves), protocol.Signature{byte(m.random.IntN(3))}, 5<<m.random.IntN(8)
	for _, i := range m.random.Perm(n + m.random.IntN(2)) { // One payment may have two hops here.
		i %= n
		path := slices.Clone(tree.Path(i))
		switch m.random.IntN(rarity) {
		case 0:
			path = nil
		case 1:
			path = tree.Path(m.random.IntN(n))
		case 2:
			path = append(path, leaves[i])
		case 3:
			path = slices.Repeat(leaves[i:i+1], protocol.MaxPath)
		case 4:
			path = path[:len(path)/2]
		}
		path = append([]protocol.Hash(nil), path...)
		e := protocol.Escrow{State: protocol.Executed, Cursor: m.through + 1, SettledAt: m.latest, Acceptance: &protocol.Proof{Path: path, Signature: signature}}
		e.Slot, e.Terms, e.Certificate = protocol.SlotOf("1", fmt.Sprint(e.Cursor)), terms[i], &protocol.Certificate{Path: path}
		if m.random.IntN(4) == 0 {
			e.Certificate.Path = leaves[:1]
		}
		e.ID, e.Route.Stub = e.On("L"), make([]byte, 62+m.random.IntN(5))
		m.AddOf([]protocol.PaymentID{{}, e.Terms.ID()}[i%2], &e)
		m.all = append(m.all, e)
	}
}

func TestOddPathsComeBackAfterARestartAndACopy(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for seed := range uint64(3) {
		m, behind := newModel(t, seed), newModel(t, seed)
		for range 20 {
			m.addOddBatch()
			m.add(m.random.IntN(2))
		}
		m.save(0)
		m.restart()
		m.compare()
		for i := range m.random.IntN(len(m.all)) {
			behind.Add(&m.all[i])
		}
		behind.save(0)
		behind.copyFrom(m, 1000)
		behind.compare()
	}
}
