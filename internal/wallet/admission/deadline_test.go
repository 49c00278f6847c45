package admission

import (
	"testing"
	"time"
)

func TestNearDeadlinesKeepTheQueueOfAFullRoadShort(t *testing.T) {
	play := func(given time.Duration) *road {
		w, r := newTown(), &road{perSecond: 400, fixed: quick, capacity: 350, given: given}
		w.run(5*time.Second, r)
		return r
	}
	ample, usual, near := play(0), play(10*time.Second), play(4*time.Second)
	if usual.most != ample.most || near.most > ample.most*3/4 {
		t.Errorf("under way at once were %d with ample time, %d with 10 s, and %d with 4 s", ample.most, usual.most, near.most)
	}
	if near.paid < ample.paid {
		t.Errorf("with 4 s, %v; and with ample time, %v", &near.tally, &ample.tally)
	}
}

func TestANearDeadlineCostsARoadWithRoomNoOrders(t *testing.T) {
	for _, fixed := range []time.Duration{500 * time.Millisecond, 650 * time.Millisecond, 750 * time.Millisecond} {
		for _, atFirst := range []time.Duration{fixed, quick} {
			w, r := newTown(), &road{perSecond: 1000, fixed: atFirst, given: 2 * time.Second}
			w.run(10*time.Second, r)
			refused := r.refused
			r.fixed = fixed
			if w.run(20*time.Second, r); refused+r.refused > 0 {
				t.Errorf("on a road of %v, %d were refused, and then at %v, %v", atFirst, refused, fixed, &r.tally)
			}
		}
	}
}
