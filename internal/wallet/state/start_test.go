package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

func TestAStartDoesNotReadTheShelf(t *testing.T) {
	allocations := func(rows int) float64 {
		ledger := statetest.NewRows()
		ledger.Quota = 4 << 10
		first := ledger.Start(statetest.Settings)
		for i := range rows {
			key := fmt.Sprint("settled.", i)
			for _, change := range []func(*state.Tx){func(tx *state.Tx) { tx.Put(key, []byte("paid")) }, func(tx *state.Tx) { tx.Shelve(key) }} {
				first.Settle(1)
				first.Update(func(tx *state.Tx) error { change(tx); return nil }, func(err error) { want(t, err, nil) })
			}
		}
		first.Settle(1)
		if keys := len(ledger.Backup()); keys < rows {
			t.Errorf("the ledger has %d rows of %d", keys, rows)
		}
		return testing.AllocsPerRun(1, func() { ledger.Start(statetest.Settings).Settle(1) })
	}
	if few, many := allocations(100), allocations(10_000); many > 2*few {
		t.Errorf("a start allocates %v times with 100 rows, and %v times with 10,000", few, many)
	}
}

// Many keys are alike in all that the ledger sees, and so lie in any order there.
func TestTheShelfAndTheRowsAreReadAsOneInAnyDirection(t *testing.T) {
	ledger, random := statetest.New(t), rand.New(rand.NewPCG(1, 0))
	s := ledger.Open()
	var all []string
	for i := range 300 {
		key := fmt.Sprintf("bills/%d.%018d%d", i%2, random.IntN(20), i)
		want(t, s.Do(t.Context(), func(tx *state.Tx) error {
			if tx.Put(key, []byte(key)); i%7 > 0 {
				tx.Shelve(key)
			}
			return nil
		}), nil)
		if i%2 == 0 {
			all = append(all, key)
		}
	}
	slices.Sort(all)
	s = ledger.Open()
	for _, backward := range []bool{false, true} {
		var got []string
		for beyond, more := "", true; more; {
			rows, goesOn, err := s.Fetch(t.Context(), "bills/0.", beyond, backward, 1+random.IntN(9))
			more = goesOn
			want(t, err, nil)
			for row := range s.Peek().With(rows...).Scan("bills/0.", beyond, backward) {
				if got, beyond = append(got, string(row.Value)), row.Key; more && beyond == rows[len(rows)-1].Key {
					break
				}
			}
		}
		if backward {
			slices.Reverse(got)
		}
		if !slices.Equal(got, all) {
			t.Errorf("backward %v, it reads %d of %d", backward, len(got), len(all))
		}
	}
}

func TestWhatWasRecalledOutlastsItsShelvingAndNotARestore(t *testing.T) {
	ledger := statetest.New(t)
	s, empty := ledger.Open(), ledger.Backup()
	want(t, s.Do(t.Context(), func(tx *state.Tx) error { tx.Put("bill.1", []byte("paid")); return nil }), nil)
	ctx, err := s.Recall(t.Context(), "bill.1")
	want(t, err, nil)
	want(t, s.Do(t.Context(), func(tx *state.Tx) error { tx.Shelve("bill.1"); return nil }), nil)
	read := func(v state.View) error {
		if _, found := v.Get("bill.1"); !found {
			return protocol.NotFound
		}
		return nil
	}
	want(t, s.Read(t.Context(), read), protocol.NotFound)
	want(t, s.Read(ctx, read), nil)
	want(t, s.Do(ctx, func(tx *state.Tx) error { return read(tx.View) }), nil)
	life, _ := s.Life(t.Context())
	ledger.Restore(empty)
	<-life.Done()
	_, _ = s.Life(t.Context())
	want(t, s.Read(ctx, read), protocol.Unavailable)
}
