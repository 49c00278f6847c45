package owed

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

func TestASetIsReadBackAsItWasLeft(t *testing.T) {
	const size = 5 << rowBits
	rows, random := statetest.New(t).Open(), rand.New(rand.NewPCG(1, 2))
	set, _, _ := Load(rows.Peek())
	var gone [size]bool
	for range 20 {
		for range 200 {
			from := random.Uint64N(size)
			to := min(from+random.Uint64N(1<<random.UintN(9)), size)
			for set.Remove(Span{from, to}); from < to; from++ {
				gone[from] = true
			}
		}
		changes := set.Changes()
		if random.IntN(4) == 0 {
			set.Unsaved(changes)
			continue
		}
		if err := rows.Do(t.Context(), func(tx *state.Tx) error { changes.Write(tx); return nil }); err != nil {
			t.Fatal(err)
		}
		read, _, err := Load(rows.Peek())
		if err != nil || !read.Has(1<<54) {
			t.Fatalf("the future is not owed: %v", err)
		}
		for position, gone := range gone {
			if read.Has(uint64(position)) == gone {
				t.Fatalf("position %d was removed: %v, and is read back otherwise", position, gone)
			}
		}
	}
}

func TestASetThatIsFullKeepsMoreThanItMust(t *testing.T) {
	set := newSet()
	for i := range uint64(maxSpans - 1) {
		set.spans.ReplaceOrInsert(Span{2 * i, 2*i + 1})
	}
	set.put(Span{4 * maxSpans, endless})
	set.Remove(Span{5 * maxSpans, 5*maxSpans + 1})
	if set.Remove(Span{0, 1}); set.spans.Len() != maxSpans-1 || !set.Has(5*maxSpans) || set.Has(0) {
		t.Errorf("it has %d spans", set.spans.Len())
	}
}

func TestATheftIsNotTakenForARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := statetest.New(t)
		start := func(theft byte) *state.Store {
			defer synctest.Wait()
			return ledger.Start(state.Settings{Keys: []protocol.Hash{{1}}, Theft: state.Theft{theft}}, false)
		}
		rows := start(0)
		set, _, _ := Load(rows.Peek())
		set.Remove(Span{0, 10})
		if err := rows.Do(t.Context(), func(tx *state.Tx) error { set.Changes().Write(tx); return nil }); err != nil {
			t.Fatal(err)
		}
		if !MovedInThisEra(start(1).Peek()) {
			t.Error("its progress passes for that of an earlier era")
		}
	})
}
