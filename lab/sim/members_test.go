package sim

import (
	"runtime"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestSeedsInWhichMembersChange(t *testing.T) {
	slow.Medium(t)
	Sweep(t.Context(), RunMembers, 1, 12, runtime.GOMAXPROCS(0), func(r Result) {
		if r.Err != nil {
			t.Errorf("%v\nTo see it: go run ./cmd/relay-lab sim --members --trace --seed %d", r.Err, r.Seed)
		}
	})
}
