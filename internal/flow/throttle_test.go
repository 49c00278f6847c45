package flow

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// turnOver fills a window, and has all of it end after some time.
func turnOver(t *Throttle, now protocol.Instant, took time.Duration) protocol.Instant {
	var passes []Pass
	for t.Moving() < t.Size() {
		passes = append(passes, t.Enter(now))
	}
	now = now.Add(took)
	t.Review(now, true)
	for _, p := range passes {
		t.Ended(now, p, took)
		t.Exit()
	}
	return now.Add(time.Millisecond)
}

func TestAWindowOfPromptWorkAtMostDoublesIt(t *testing.T) {
	throttle := NewThrottle()
	was := throttle.Size()
	if turnOver(&throttle, 1e15, time.Millisecond); throttle.Size() <= was || throttle.Size() > 2*was+gain {
		t.Errorf("it went from %d to %d", was, throttle.Size())
	}
}

func TestOnlyLatenessThatLastsNarrowsTheWindow(t *testing.T) {
	throttle := NewThrottle()
	was := throttle.Size()
	now := turnOver(&throttle, 1e15, 4*calmTarget)
	if throttle.Size() < was || throttle.Size() > was+gain {
		t.Errorf("one stall took it from %d to %d", was, throttle.Size())
	}
	if turnOver(&throttle, now, 4*calmTarget); throttle.Size() > was/2 || throttle.Size() < was/4 {
		t.Errorf("work that is always four times late took it from %d to %d", was, throttle.Size())
	}
}
