package segment

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHeadsAgreeWithAMap(t *testing.T) {
	var table heads
	want, random := map[uint64]uint32{}, rand.New(rand.NewPCG(1, 2))
	draw := func() uint64 { return random.Uint64N(100)<<32 | random.Uint64N(100) } // Zero is a key too.
	for range 100 {
		keys := make([]uint64, random.IntN(200))
		for i := range keys {
			if keys[i] = draw(); table.get(keys[i]) != want[keys[i]] {
				t.Fatalf("key %x has link %d, and should have %d", keys[i], table.get(keys[i]), want[keys[i]])
			}
		}
		for _, key := range keys {
			want[key]++
		}
		table.update(keys, func(link uint32) uint32 { return link + 1 })
	}
	if !slices.Equal(table.sortedKeys(), slices.Sorted(maps.Keys(want))) || table.len != len(want) {
		t.Fatalf("the table's %d keys are not the %d that it was given", table.len, len(want))
	}
}
