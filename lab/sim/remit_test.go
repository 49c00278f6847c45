package sim

import (
	"io"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestRemittancesKeepThePromisesThroughFaultsAndRestores(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for name, run := range map[string]func(uint64, io.Writer) Result{"faults": Run, "restores": RunRestore} {
		fees := 0
		for seed := range uint64(8) {
			result := run(Remittances+seed, nil)
			if fees += result.Counts["fees"]; result.Err != nil {
				t.Errorf("%s, seed %d: %v", name, result.Seed, result.Err)
			}
		}
		if fees == 0 {
			t.Errorf("%s: no fee was paid", name)
		}
	}
}
