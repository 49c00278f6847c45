package flow

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// usedToTenSeconds returns a Hurry that has seen payments with about that much left, and the time.
func usedToTenSeconds(t *testing.T) (*Hurry, protocol.Instant) {
	h, now := new(Hurry), protocol.Instant(1e15)
	for i := range time.Duration(500) {
		now = now.Add(10 * time.Millisecond)
		if h.Due(now, now.Add(10*time.Second-i*37%200*time.Millisecond)) != protocol.Never {
			t.Fatal("it hurries a payment that has only waited for beats")
		}
	}
	return h, now.Add(time.Millisecond)
}

func TestOnlyAPaymentThatHasBeenHeldUpIsHurried(t *testing.T) {
	for left, want := range map[time.Duration]bool{time.Minute: false, 9800 * time.Millisecond: false, 9500 * time.Millisecond: true, 8500 * time.Millisecond: true, 5 * time.Second: false} {
		h, now := usedToTenSeconds(t)
		if due := h.Due(now, now.Add(left)); due != protocol.Never != want || want && (due < now || due.Sub(now) > hurryGrid) {
			t.Errorf("with %v left it is due at %v, and now is %v", left, due, now)
		}
	}
}

func TestAllThatAStallHasHeldUpIsHurriedTogether(t *testing.T) {
	h, now := usedToTenSeconds(t)
	now = now.Add(time.Second)
	first := h.Due(now, now.Add(9*time.Second))
	for i := range 1000 {
		if due := h.Due(now, now.Add(9*time.Second)); due != first || due == protocol.Never {
			t.Fatalf("number %d is due at %v, and the first at %v", i, due, first)
		}
	}
}

func TestLatenessMakesLittleWork(t *testing.T) {
	const length = 20 * time.Second
	for name, c := range map[string]struct {
		late func(i int) bool
		most int
	}{
		"all are late":         {func(int) bool { return true }, hurryBurst + hurrySamples/2},
		"some are always late": {func(i int) bool { return i%7 == 0 }, hurryBurst + int(length/hurryEvery)},
	} {
		h, now := usedToTenSeconds(t)
		departures := map[protocol.Instant]bool{}
		for i := range int(length / time.Millisecond) {
			left := 10 * time.Second
			if now = now.Add(time.Millisecond); c.late(i) {
				left -= time.Second
			}
			departures[h.Due(now, now.Add(left))] = true
		}
		if delete(departures, protocol.Never); len(departures) > c.most || len(departures) < hurryBurst {
			t.Errorf("%s: they leave %d times out of turn", name, len(departures))
		}
	}
}
