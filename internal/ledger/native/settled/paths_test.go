package settled

import (
	"fmt"
	"testing"

	"example.com/relay/protocol"
)

// addBatch adds k of the n payments that a receiver has signed together.
func (m *model) addBatch(k, n int) {
	terms, leaves := make([]protocol.Terms, n), make([]protocol.Hash, n)
	for i := range terms {
		terms[i] = protocol.Terms{Mode: protocol.Atomic, Deadline: 5, Details: protocol.KeyOf(fmt.Sprint(m.random.Uint64()))}
		leaves[i] = leafOf(terms[i].ID())
	}
	proofs := protocol.KeyFromSeed([32]byte{}).SignAll("answers", leaves)
	for _, i := range m.random.Perm(n)[:k] {
		e := protocol.Escrow{State: protocol.Executed, Cursor: m.through + 1, SettledAt: m.latest, Acceptance: &proofs[i]}
		e.Slot, e.Terms, e.Certificate = protocol.SlotOf("1", fmt.Sprint(e.Cursor)), terms[i], &protocol.Certificate{Path: proofs[i].Path}
		e.ID = e.On("L")
		m.Hand([]protocol.PaymentID{{}, e.Terms.ID()}[i%2], &e)
		m.all = append(m.all, e)
	}
}

func TestABatchsPathsAreComputedFromItsRecords(t *testing.T) {
	t.Parallel()
	m := newModel(t, 11)
	m.addBatch(64, 64)
	m.compare()
	m.endBlock()
	if bytes, _ := m.log.Unflushed(); bytes/64 > 100 {
		t.Errorf("a record takes %d bytes", bytes/64)
	}
	for range 12 { // Some of these cross from one block to the next.
		n := 2 + m.random.IntN(150)
		m.addBatch(1+m.random.IntN(n), n)
		m.add(m.random.IntN(3))
	}
	m.compare()
	m.save(0)
	m.restart()
	m.compare()

	behind := newModel(t, 11)
	for i := range 70 { // So that the copy begins within a batch.
		behind.Add(&m.all[i])
	}
	behind.save(0)
	behind.copyFrom(m, 1000)
	behind.compare()
}
