package delay

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const ms = time.Millisecond

// A line is a meter and one peer, which answers each echo as it is told to.
type line struct {
	*Meter
	out    node.Outbox
	now    protocol.Instant
	echoes int
	idle   bool
}

func newLine() *line {
	l := &line{now: protocol.Instant(time.Hour / time.Microsecond)}
	l.Meter = NewMeter([32]byte{1}, &l.out)
	l.Measure(l.now, "P")
	return l
}

func (l *line) run(d time.Duration, answer func(e *protocol.Echo)) time.Duration {
	for end := l.now.Add(d); l.now < end; {
		if !l.idle {
			l.Busy()
		}
		l.Ready(l.now)
		effects := l.out.Take()
		for _, e := range effects.Send {
			l.echoes++
			answer(e.Message.(*protocol.Echo))
		}
		if len(effects.Send) == 0 {
			l.now = min(effects.Wake, end)
		}
	}
	roundTrip, _ := l.RoundTrip("P")
	return roundTrip
}

func (l *line) after(took func() time.Duration) func(*protocol.Echo) {
	return func(e *protocol.Echo) {
		l.now = l.now.Add(took())
		l.Hear(l.now, "P", e)
	}
}

func TestARoundTripFollowsDistanceWithinSeconds(t *testing.T) {
	l := newLine()
	for _, step := range [][2]time.Duration{{2 * ms, 0}, {220 * ms, 220 * ms}, {224 * ms, 220 * ms}, {90 * ms, 90 * ms}} {
		if got := l.run(echoEvery+3*time.Second, l.after(func() time.Duration { return step[0] })); got != step[1] {
			t.Errorf("at %v it measures %v, want %v", step[0], got, step[1])
		}
	}
}

func TestAnIdleNodeMeasuresSeldomAndCatchesUpAtOnce(t *testing.T) {
	l := newLine()
	l.idle = true
	l.run(70*time.Second, l.after(func() time.Duration { return ms }))
	idle := l.echoes
	l.idle = false
	if got := l.run(1500*ms, l.after(func() time.Duration { return 200 * ms })); idle > 3 || got != 200*ms {
		t.Errorf("it sent %d echoes while idle, and now measures %v", idle, got)
	}
}

func TestLoadIsNotTakenForDistance(t *testing.T) {
	l, random, far := newLine(), rand.New(rand.NewPCG(1, 2)), 0
	l.run(time.Second, l.after(func() time.Duration { return ms }))
	load := l.after(func() time.Duration { return 200*ms + time.Duration(random.Float64()*float64(200*ms)) })
	for range 200 {
		if l.run(echoEvery, load) > 0 {
			far++
			l.run(echoEvery, l.after(func() time.Duration { return ms }))
		}
	}
	if far > 10 || l.echoes > 210*series {
		t.Errorf("it seemed far %d times in 200, after %d echoes", far, l.echoes)
	}
}

func TestASteadyWaitForTheProcessorIsNotTakenForDistance(t *testing.T) {
	l := newLine()
	l.Strain = node.Strain(3 * ms)
	if got := l.run(time.Minute, l.after(func() time.Duration { return 40 * ms })); got != 0 {
		t.Errorf("in one machine room it measures %v", got)
	}
	if got := l.run(time.Minute, l.after(func() time.Duration { return 200 * ms })); got != 200*ms {
		t.Errorf("across an ocean it measures %v", got)
	}
}

func TestAnEchoCannotBeAnsweredEarly(t *testing.T) {
	l, last := newLine(), uint64(0)
	honest := l.after(func() time.Duration { return 200 * ms })
	got := l.run(time.Minute, func(e *protocol.Echo) {
		for _, guess := range []uint64{0, 1, last, last + 1, last + 2} {
			l.Hear(l.now, "P", &protocol.Echo{Number: guess, Answer: true})
		}
		last = e.Number
		honest(e)
	})
	if got != 200*ms {
		t.Errorf("it measures %v", got)
	}
}

func TestOneReceiversDustCannotHaveANotaryListed(t *testing.T) {
	a, now := Attendance{}, protocol.Instant(1e15)
	for i := range 100_000 {
		now = now.Add(ms)
		switch {
		case i%5000 == 1:
			a.Missed(now, "honest")
		case i%50 == 0:
			a.Voted(now, "honest")
		default:
			a.Missed(now, "hostile")
		}
	}
	if a.Missing(now) > 0 {
		t.Error("it is listed")
	}
}

func TestANotaryIsListedForTheVotesThatItOftenMisses(t *testing.T) {
	for name, c := range map[string]struct {
		every, receivers int
		gap              time.Duration
		listed           bool
	}{
		"always, on a lone corridor": {1, 1, 10 * ms, true},
		"one vote in five":           {5, 2, 10 * ms, true},
		"one vote in a hundred":      {100, 2, 10 * ms, false},
		"one receiver's batches":     {2, 1, 10 * ms, false},
		"all, for a moment":          {1, 2, ms / 4, false},
	} {
		a, now := Attendance{}, protocol.Instant(1e15)
		for i := range 1000 {
			now = now.Add(c.gap)
			if i%c.every == 0 {
				a.Missed(now, strconv.Itoa(i/c.every%c.receivers))
			} else {
				a.Voted(now, "1")
			}
		}
		if listed := a.Missing(now.Add(time.Minute)) >= OftenMissing; listed != c.listed || a.Missing(now.Add(listedTime)) > 0 {
			t.Errorf("%s: listed is %v", name, listed)
		}
	}
}

func TestATimedEchoIsBelievedHoweverLongItWaited(t *testing.T) {
	l := newLine()
	l.Strain = node.Strain(20 * ms)
	for _, way := range []time.Duration{0, 90 * ms, 0} {
		got := l.run(time.Minute, func(e *protocol.Echo) {
			l.now = l.now.Add(300 * ms)
			l.Hear(l.now, "P", &protocol.Echo{Number: e.Number, Answer: true, Way: way, Links: 2})
		})
		if got != way {
			t.Errorf("at %v it measures %v", way, got)
		}
	}
}

func TestUnderABeatOnlyALongRoundTripIsNews(t *testing.T) {
	l := newLine()
	l.Beat = 100 * ms
	for _, c := range []struct{ way, want time.Duration }{{0, 0}, {40 * ms, 0}, {150 * ms, 150 * ms}, {40 * ms, 40 * ms}} {
		got := l.run(2*time.Minute, func(e *protocol.Echo) {
			l.now = l.now.Add(c.way)
			l.Hear(l.now, "P", &protocol.Echo{Number: e.Number, Answer: true, Way: c.way, Links: 2})
		})
		if got != c.want {
			t.Errorf("at %v it measures %v", c.way, got)
		}
	}
	if l.echoes > 20 {
		t.Errorf("it sent %d echoes in eight minutes", l.echoes)
	}
}
