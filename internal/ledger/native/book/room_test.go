package book

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"example.com/relay/internal/flow"
)

// Replicas that started at different times must agree, whichever of them are counting.
func TestSharesThatAreCountedLateGiveTheSameAnswers(t *testing.T) {
	s, always, random := newEscrows(), flow.Room{Size: heldRoom, Reserve: true}, rand.New(rand.NewPCG(1, 0))
	refused := 0
	for step := range 20_000 {
		if emptying := step/500%2 == 1; len(s.byCursor) > 0 && emptying == (random.IntN(5) > 0) {
			i := random.IntN(len(s.byCursor))
			h := s.byCursor[i].Held
			s.byCursor = slices.Delete(s.byCursor, i, i+1)
			s.free(h, h.size)
			always.Free(h.payer.name, h.size, h.Payer)
			continue
		}
		h := &Held{payer: &Holders{name: strconv.Itoa(random.IntN(1 + step/5000))}, size: 1 + random.IntN(heldRoom/64)}
		h.Payer = strconv.Itoa(random.IntN(1 + step/1000%5))
		switch want := always.Fits(h.payer.name, h.size, h.Payer); {
		case s.fits(h.payer.name, h.size, h.Payer) != want:
			t.Fatalf("at step %d, with %d bytes held, it does not answer %v", step, s.bytes, want)
		case want:
			s.byCursor = append(s.byCursor, cursorEntry{Held: h})
			s.take(h, h.size)
			always.Take(h.payer.name, h.size, h.Payer)
		default:
			refused++
		}
	}
	if refused == 0 || s.room != nil {
		t.Fatalf("%d were refused, and at the end it counts the shares of %d bytes", refused, s.room.Total())
	}
}
