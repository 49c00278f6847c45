package ledgerclient

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// measured returns a client whose line was fast when it was first measured.
func measured(distance time.Duration) *wired {
	w := newWired(1)
	w.distance = distance
	w.Watch(protocol.Watch{}, func(*protocol.Changes) {})
	w.Step(w.now, "L/0", &protocol.Changes{Stream: w.watch.Stream, Live: true})
	w.Measure()
	w.run(10 * time.Second)
	return w
}

// takeOn asks for a little more in each round, and returns how much it has been allowed in the end.
func (w *wired) takeOn(each int, lasting time.Duration) (taken int) {
	for range lasting / round {
		if taken+each <= w.Carries(usualGap, taken+each) {
			taken += each
		}
		w.run(round)
	}
	return taken
}

func TestNoMoreIsAllowedThanALineCarriesInHalfOfTheGap(t *testing.T) {
	for _, kbits := range []int{56, 100, 200, 400, 1000, 10_000} {
		w := measured(0)
		w.kbits = kbits
		carries := kbits * int(usualGap.Milliseconds()) / 8 / 2
		if taken := w.takeOn(carries/1000, time.Minute); taken > carries || taken < carries/2 {
			t.Errorf("%d kbit/s carries %d bytes, and %d were allowed", kbits, carries, taken)
		}
	}
}

func TestALineTooSlowForOneClaimIsAllowedNothing(t *testing.T) {
	w := measured(0)
	w.kbits = 10
	w.Measure()
	w.run(time.Minute)
	if n := w.Carries(usualGap, 512); n != 0 {
		t.Errorf("it is allowed %d bytes", n)
	}
	w.kbits = 0
	if w.run(time.Minute); w.Carries(usualGap, 512) < 100_000 {
		t.Error("it is not measured again")
	}
}

func TestAFastLineIsAllowedABatchAtOnceHoweverFar(t *testing.T) {
	w := measured(200 * time.Millisecond)
	if n := w.Carries(usualGap, 0); n < 1000*512 {
		t.Errorf("it is allowed %d bytes", n)
	}
	if taken := w.takeOn(20*512, 10*time.Second); taken < 9000*512 {
		t.Errorf("of 10,000 claims in 10 s it is allowed %d", taken/512)
	}
}
