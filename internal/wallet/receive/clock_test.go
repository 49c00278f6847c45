package receive

import (
	"testing"
	"time"
)

func TestAnAnswerIsRepeatedThoughTheClockWasAheadWhenItWasGiven(t *testing.T) {
	c, id := starvedWithOffer(t)
	if c.At(3 * time.Hour); c.Decide(id, "", true) != nil {
		t.Fatal("set-up: it was not accepted")
	}
	c.At(3 * time.Hour)
	c.At(time.Second)
	if c.At(6 * time.Second); len(submitted(c)) != 1 {
		t.Errorf("it sent %d repeats", len(submitted(c)))
	}
}
