package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestARingKeepsItsOrderAsItGrowsAndShrinks(t *testing.T) {
	var r Ring[int]
	var want []int
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 80_000 {
		switch roll, pops := random.IntN(10), 2+6*(i/20_000%2); {
		case roll < pops && len(want) > 0:
			if got := r.Pop(); got != want[0] {
				t.Fatalf("step %d pops %d, and should pop %d", i, got, want[0])
			}
			want = want[1:]
		case roll == 9:
			r.PushFront(i)
			want = slices.Insert(want, 0, i)
		default:
			r.Push(i)
			want = append(want, i)
		}
	}
	if r.Len() != len(want) || len(r.slots) > max(keptSlots, 16*len(want)) {
		t.Errorf("it has %d items of %d, in %d slots", r.Len(), len(want), len(r.slots))
	}
}
