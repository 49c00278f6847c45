package settled

import (
	"fmt"
	"testing"

	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/internal/ledger/native/multiproof"
	"example.com/relay/lab/testkit/slow"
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
		m.AddOf([]protocol.PaymentID{{}, e.Terms.ID()}[i%2], &e)
		m.all = append(m.all, e)
	}
}

// addFolded is addBatch as a follower does it, which has only the tree of the paths.
func (m *model) addFolded(k, n int) {
	full := newModel(m.t.(*testing.T), m.random.Uint64())
	full.addBatch(k, n)
	var paths [][]protocol.Hash
	for _, e := range full.all {
		paths = append(paths, e.Acceptance.Path)
	}
	m.Begin(&Batch{Len: k, Tree: new(multiproof.Coder).AppendProven(nil, paths)})
	seal := protocol.Seal{Height: m.through, Votes: []protocol.Vote{{Member: k}}}
	for i, e := range full.all {
		e.Cursor, e.SettledAt, e.Slot, e.Certificate.Seal = m.through+1, m.latest, protocol.SlotOf("1", fmt.Sprint(m.through+1)), seal
		if e.ID = e.On("L"); i%3 == 1 {
			e.Note = []byte("a receipt's seal is kept")
		}
		m.all = append(m.all, e)
		e.Acceptance, e.Certificate = &protocol.Proof{Signature: e.Acceptance.Signature}, &protocol.Certificate{Seal: seal}
		m.AddOf(e.Terms.ID(), &e)
	}
}

func TestABatchNeedsNoPaths(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	m := newModel(t, 12)
	for i := range 30 {
		n := 1 + m.random.IntN(100)
		m.addFolded(1+m.random.IntN(min(n, flat.MaxBatch)), n)
		if m.add(m.random.IntN(3)); i%10 == 0 { // Reading unfolds the open block's trees.
			m.compare()
		}
		if len(m.open.entries) > blockRecords {
			t.Fatalf("a block has %d records", len(m.open.entries))
		}
	}
	m.save(0)
	m.restart()
	m.compare()
	behind := newModel(t, 12)
	for i := range 40 {
		behind.Add(&m.all[i])
	}
	behind.save(0)
	behind.copyFrom(m, 1000)
	behind.compare()
}

func TestABatchsPathsAreComputedFromItsRecords(t *testing.T) {
	slow.Medium(t)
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
