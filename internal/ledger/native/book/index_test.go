package book

import (
	"math/rand/v2"
	"testing"

	"example.com/relay/protocol"
)

func TestAnIndexAgreesWithAMapAsItGrowsAndShrinks(t *testing.T) {
	x, want, random := newEscrows().byID, map[protocol.Hash]*Held{}, rand.New(rand.NewPCG(1, 0))
	for _, adding := range []float64{0.9, 0.5, 0, 0.05, 0} {
		for range 60_000 {
			id := protocol.Hash{byte(random.IntN(256)), byte(random.IntN(16))}
			h, add := want[id], random.Float64() < adding
			if x.get(&id) != h || x.len != len(want) {
				t.Fatalf("with %d escrows it has %d, or finds the wrong one", len(want), x.len)
			}
			twin := &Held{Escrow: protocol.Escrow{ID: protocol.EscrowID(id)}}
			switch x.remove(twin); {
			case h == nil && add:
				want[id] = twin
				x.add(twin)
			case h != nil && !add:
				delete(want, id)
				x.remove(h)
			}
		}
	}
	if len(x.slots) != leastSlots {
		t.Errorf("it keeps %d slots for %d escrows", len(x.slots), x.len)
	}
}
