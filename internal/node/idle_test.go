package node

import (
	"testing"
	"time"
)

func TestOnlyOurOwnCoresCountAsIdle(t *testing.T) {
	stat := "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 0 0 0 500 0 0 0 0 0 0\ncpu1 1 2 3 40 5 6 7 8 100 100\ncpu11 10 0 0 10 0 0 0 0 0 0\nintr 1 2 3\ncpu1 7"
	if got, want := sumCores([]byte(stat), func(core int) bool { return core != 0 }), (coreTimes{idle: 50, stolen: 8, all: 92}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestLatenessIsExcusedOnlyWhileCoresAreIdle(t *testing.T) {
	times, now := coreTimes{idle: 1000, all: 1000}, time.Now()
	e := excuse{read: func() coreTimes { return times }}
	for _, c := range []struct {
		name      string
		idle, all int64
		worked    time.Duration
		want      time.Duration
	}{
		{"the first reading, which is of the machine's whole life", 100, 100, idleWork, 0},
		{"a quiet machine", 70, 100, idleWork, mostExcused},
		{"too little work for another reading", 0, 100, idleWork / 2, mostExcused},
		{"a full machine", 15, 100, idleWork / 2, 0},
		{"a quiet machine again", 50, 100, idleWork, mostExcused},
		{"a system that tells nothing", 0, 0, idleWork, 0},
	} {
		times, now = coreTimes{idle: times.idle + c.idle, all: times.all + c.all}, now.Add(idleEvery)
		if e.review(now, c.worked); e.excused != c.want {
			t.Errorf("%s: %v is excused, want %v", c.name, e.excused, c.want)
		}
	}
}

func TestAMachineIsFullUnlessLatelySeenToBeIdle(t *testing.T) {
	times, now := coreTimes{idle: 1000, all: 1000}, time.Now()
	e := excuse{read: func() coreTimes { return times }}
	for _, c := range []struct {
		idle  int64
		after time.Duration
		want  Leisure
	}{{100, idleEvery, 0}, {40, idleEvery, 1}, {10, idleEvery, 0}, {100, time.Minute, 0}, {100, idleEvery, 1}} {
		times, now = coreTimes{idle: times.idle + c.idle, all: times.all + 100}, now.Add(c.after)
		if e.review(now, idleWork); e.leisure != c.want {
			t.Errorf("%d%% idle for %v is a leisure of %v", c.idle, c.after, e.leisure)
		}
	}
}

func TestCrowdingCountsStolenTimeTwiceAndForgetsAMoment(t *testing.T) {
	usual, robbed := coreTimes{idle: 50, all: 100}, coreTimes{idle: 20, stolen: 40, all: 100}
	calm := Crowding(0).after(idleEvery, usual)
	c := calm.after(idleEvery, robbed)
	if calm != 50 || c.Exceeds(calm) {
		t.Errorf("it is %d, and %d after a moment", calm, c)
	}
	for range 2 * time.Second / idleEvery {
		c = c.after(idleEvery, robbed)
	}
	if !c.Exceeds(calm) || c.Exceeds(c) || c.Exceeds(0) {
		t.Errorf("after two seconds it is %d", c)
	}
}
