package state_test

import (
	"fmt"
	"testing"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/lab/bugs"
)

func TestAStartDoesNotReadEveryRowIntoMemory(t *testing.T) {
	bugs.Open(t, 1080, bugs.Always)
	allocations := func(rows int) float64 {
		ledger := statetest.NewRows()
		first := ledger.Start(statetest.Settings)
		for i := range rows {
			first.Settle(1)
			first.Update(func(tx *state.Tx) error { tx.Put(fmt.Sprint("settled/", i), []byte("paid")); return nil }, func(err error) { want(t, err, nil) })
		}
		first.Settle(1)
		return testing.AllocsPerRun(1, func() { ledger.Start(statetest.Settings).Settle(1) })
	}
	if few, many := allocations(100), allocations(10_000); many > 10*few {
		t.Errorf("a start allocates %v times with 100 rows, and %v times with 10,000", few, many)
	}
}
