package sim

import (
	"log/slog"
	"os"
	"runtime"
	"testing"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// Every promise holds on the first seeds, and they are not idle ones.
func TestSeeds(t *testing.T) {
	counts := map[string]int{}
	Sweep(t.Context(), Run, 1, 120, runtime.GOMAXPROCS(0), func(r Result) {
		if r.Err != nil {
			t.Errorf("%v\nTo see it: go run ./cmd/relay-lab sim --trace --seed %d", r.Err, r.Seed)
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	})
	for _, what := range []string{
		"orders, paid atomic", "orders, paid universal", "orders, paid on a later attempt", "orders, refunded declined",
		"kills, disk synced", "kills, disk old", "kills, disk empty", "partitions", "cheats, withhold", "escrows locked early", "thefts tried", "cheats, equivocate",
	} {
		if counts[what] == 0 {
			t.Errorf("no seed had any of: %s", what)
		}
	}
}

func TestSeedsWithClosings(t *testing.T) {
	slow.Medium(t)
	absent := 0
	Sweep(t.Context(), RunClosings, 1, 20, runtime.GOMAXPROCS(0), func(r Result) {
		if r.Err != nil {
			t.Errorf("%v\nTo see it: go run ./cmd/relay-lab sim --closings --trace --seed %d", r.Err, r.Seed)
		}
		absent += r.Counts["aborts by absence from a closing"]
	})
	if absent == 0 {
		t.Error("no ledger needed a closing")
	}
}

func TestForkedSeeds(t *testing.T) {
	slow.Medium(t)
	alarms := 0
	Sweep(t.Context(), RunFork, 1, 40, runtime.GOMAXPROCS(0), func(r Result) {
		if r.Err != nil {
			t.Errorf("%v\nTo see it: go run ./cmd/relay-lab sim --fork --trace --seed %d", r.Err, r.Seed)
		}
		alarms += r.Counts["runs with an alarm"]
	})
	if alarms == 0 {
		t.Error("no fork was noticed")
	}
}

func TestSeedsWithChangingKeys(t *testing.T) {
	slow.Medium(t)
	counts := map[string]int{}
	Sweep(t.Context(), RunKeys, 1, 40, runtime.GOMAXPROCS(0), func(r Result) {
		if r.Err != nil {
			t.Errorf("%v\nTo see it: go run ./cmd/relay-lab sim --keys --trace --seed %d", r.Err, r.Seed)
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	})
	if counts["keys changed"] == 0 || counts["keys revoked"] == 0 || counts["orders, paid atomic"] == 0 {
		t.Errorf("the seeds were idle: %v", counts)
	}
}

func TestSeedsThatLockInParallel(t *testing.T) {
	slow.Medium(t)
	early := 0
	Sweep(t.Context(), RunParallel, 1, 30, runtime.GOMAXPROCS(0), func(r Result) {
		if r.Err != nil {
			t.Errorf("%v\nTo see it: go run ./cmd/relay-lab sim --locks --trace --seed %d", r.Err, r.Seed)
		}
		early += r.Counts["escrows locked early"]
	})
	if early < 30 {
		t.Errorf("only %d escrows were locked early", early)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	slow.Medium(t)
	digests := map[uint64]uint64{}
	for _, busy := range []bool{true, false} { // Whether or not belts run beside their cores.
		node.SetBusy(busy)
		Sweep(t.Context(), Run, 1001, 16, runtime.GOMAXPROCS(0), func(r Result) {
			if seed, seen := digests[r.Digest]; seen && seed != r.Seed {
				t.Errorf("seeds %d and %d gave the same run", seed, r.Seed)
			}
			digests[r.Digest] = r.Seed
		})
	}
	if len(digests) != 16 {
		t.Errorf("16 seeds, played twice, gave %d different runs", len(digests))
	}
}

// The loss lay on the second page of the connector's history.
func TestASeedThatOnceHidALoss(t *testing.T) {
	slow.Medium(t)
	Sweep(t.Context(), Run, 50043, 1, 1, func(r Result) {
		if r.Err != nil {
			t.Error(r.Err)
		}
	})
}
