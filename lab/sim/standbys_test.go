package sim

import (
	"io"
	"runtime"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestSeedsWithStandbys(t *testing.T) {
	slow.Medium(t)
	counts, seeds := map[string]int{}, uint64(24)
	if slow.Wanted() {
		seeds = 120
	}
	Sweep(t.Context(), RunStandbys, 1, seeds, runtime.GOMAXPROCS(0), func(r Result) {
		if r.Err != nil {
			t.Errorf("%v\nTo see it: go run ./cmd/relay-lab sim --standbys --trace --seed %d", r.Err, r.Seed)
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	})
	for _, what := range []string{
		"takeovers", "handovers", "links outranked", "pauses of an active node", "cuts between partners", "restarts of both nodes", "restores",
		"orders, paid atomic", "orders, paid universal",
	} {
		if counts[what] == 0 {
			t.Errorf("no seed had any of: %s", what)
		}
	}
}

func TestSeedsInWhichAConnectorClaimsThroughItsTakeover(t *testing.T) {
	slow.Medium(t)
	paid, seeds := 0, uint64(6)
	if slow.Wanted() {
		seeds = 40
	}
	run := func(seed uint64, trace io.Writer) Result {
		return play(seed, trace, func(p *plot) { p.drawShortGaps(true) })
	}
	Sweep(t.Context(), run, 1, seeds, runtime.GOMAXPROCS(0), func(r Result) {
		if paid += r.Counts["orders, paid universal"]; r.Err != nil {
			t.Errorf("seed %d: %v", r.Seed, r.Err)
		}
	})
	if paid == 0 {
		t.Error("no seed paid in universal mode")
	}
}
