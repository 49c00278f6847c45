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

func TestOnlyANewThrottleHasRoomForTheDemandThatItFinds(t *testing.T) {
	const start, offered = protocol.Instant(1e15), 2000
	for name, before := range map[string]func(*Throttle){
		"new":     func(*Throttle) {},
		"resized": func(t *Throttle) { t.Resize(Headroom) },
		"late":    func(t *Throttle) { turnOver(t, start.Add(-time.Second), time.Second) },
		"stuck":   func(t *Throttle) { t.Lasted(start, t.Enter(start.Add(-time.Second)), time.Second) },
		"old": func(t *Throttle) {
			for now := start.Add(-2 * newFor); now < start.Add(-2*ReviewEvery); now = now.Add(ReviewEvery) {
				t.Ended(now, t.Enter(now), 0)
				t.Exit()
				t.Review(now, true)
			}
		},
	} {
		throttle := NewThrottle()
		before(&throttle)
		throttle.Review(start, true)
		for range offered {
			throttle.Offered(true)
		}
		throttle.Review(start.Add(ReviewEvery), true)
		if room := throttle.Size() >= offered*int(Target/ReviewEvery); room != (name == "new") {
			t.Errorf("the window of one that is %s is %d", name, throttle.Size())
		}
	}
}
