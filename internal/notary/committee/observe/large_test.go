package observe

import (
	"testing"
	"time"
)

func TestALargeNetworkTakesItsBeatAtALowerRate(t *testing.T) {
	for perHour, want := range map[float64]time.Duration{14_400: 0, 1e6: 25 * ms, 2.5e6: 100 * ms, 5e6: 200 * ms, 40e6: 100 * ms} {
		w := &traffic{Rounds: Rounds{Large: true}, now: 1e15}
		w.run(0, 40, time.Second)
		if got := w.run(perHour/3600, 40, 5*time.Second); got != want {
			t.Errorf("at %.0f an hour the beat is %v, want %v", perHour, got, want)
		}
	}
}
