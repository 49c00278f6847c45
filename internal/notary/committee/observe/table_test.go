package observe

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/relay/protocol"
)

// Each prefix is shared by four IDs.
func TestATableAgreesWithAMap(t *testing.T) {
	var table table
	random, model := rand.New(rand.NewPCG(1, 2)), map[protocol.PaymentID]*Payment{}
	for i := range 200_000 {
		n, growing := random.IntN(4000), i/50_000%2 == 0
		id := protocol.PaymentID{0: byte(n), 1: byte(n >> 10), 31: byte(n >> 8 & 3)}
		table.expect([]protocol.Verdict{{Payment: id}}, true)
		switch p := model[id]; {
		case table.get(id) != p:
			t.Fatalf("at step %d it has %v, and not %v", i, table.get(id), p)
		case p == nil && growing:
			model[id] = &Payment{id: id}
			table.add(model[id])
		case p != nil && (!growing || i%2 == 0):
			delete(model, id)
			table.remove(p)
		}
	}
	if all := slices.Collect(table.all()); len(all) != len(model) || len(table.slots) != fewestSlots {
		t.Errorf("in the end it has %d of %d payments, in %d slots", len(all), len(model), len(table.slots))
	}
}
