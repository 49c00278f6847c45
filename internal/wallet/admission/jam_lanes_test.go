package admission

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

// The machine slows no payment in these tests, so all the trouble is one road's. Each is played with ample CPU first.

// newTownAfterCalm returns a wallet that has paid 20 orders a second on a road for a while.
func newTownAfterCalm(short bool, r *road) *town {
	w := newTown()
	if short {
		w.Step(20 * OverStrain)
	}
	w.trickle(10*time.Second, r)
	return w
}

// trickle orders 20 payments a second on a road, and goes on with its tally.
func (w *town) trickle(d time.Duration, r *road) {
	const gap = time.Second / 20
	for range d / gap {
		w.order(r)
		w.run(gap)
	}
}

func TestAHungDestinationLeavesAQuietOnePromptOnAWalletThatIsShortOfCPU(t *testing.T) {
	bugs.Open(t, 8060, bugs.Always)
	for _, short := range []bool{false, true} {
		hung, sound := &road{name: "C", fixed: quick}, &road{name: "B", fixed: quick}
		w := newTownAfterCalm(short, hung)
		hung.fixed = 0
		for range 8 {
			w.order(sound)
			w.trickle(2500*time.Millisecond, hung)
		}
		if sound.prompt < sound.ordered {
			t.Errorf("short of CPU is %v, and to the sound ledger, %v", short, &sound.tally)
		}
	}
}

// The destination runs for a tenth of a second in every 2.3.
func TestAStutteringDestinationsLightDemandIsTakenOnAWalletThatIsShortOfCPU(t *testing.T) {
	bugs.Open(t, 8061, bugs.Always)
	for _, short := range []bool{false, true} {
		r := &road{name: "C", fixed: quick}
		w := newTownAfterCalm(short, r)
		r.tally = tally{}
		for range 9 {
			r.fixed = 0
			w.trickle(2200*time.Millisecond, r)
			r.fixed = quick
			w.trickle(100*time.Millisecond, r)
		}
		if r.refused > 0 {
			t.Errorf("short of CPU is %v, and %v", short, &r.tally)
		}
	}
}
