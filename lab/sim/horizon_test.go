package sim

import (
	"io"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestSeedsBeyondTheHorizon(t *testing.T) {
	slow.Medium(t)
	seeds, counts := uint64(5), map[string]int{}
	wanted := []string{"replicas that have archived", "restores"}
	if slow.Wanted() {
		seeds, wanted = 80, append(wanted, "streams beyond the horizon", "archives, pieces lent")
	}
	for flags, run := range map[string]func(uint64, io.Writer) Result{"--horizon": RunHorizon, "--horizon --restore": RunRestoreBeyondHorizon} {
		Sweep(t.Context(), run, 1, seeds, 2, func(r Result) {
			if r.Err != nil {
				t.Errorf("%v\nTo see it: go run ./cmd/relay-lab sim %s --trace --seed %d", r.Err, flags, r.Seed)
			}
			for what, n := range r.Counts {
				counts[what] += n
			}
		})
	}
	for _, what := range wanted {
		if counts[what] == 0 {
			t.Errorf("no seed had any of: %s", what)
		}
	}
}
