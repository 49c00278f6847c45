package sim

import (
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestEveryPromiseHoldsAtTheLongestBeat(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	seeds := uint64(6)
	if slow.Wanted() {
		seeds = 150
	}
	Sweep(t.Context(), RunBeat, 1, seeds, 2, func(r Result) {
		if r.Err != nil {
			t.Errorf("%v\nTo see it: go run ./cmd/relay-lab sim --beat --trace --seed %d", r.Err, r.Seed)
		}
	})
}
