package flow

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestBatchesWaitOnlyAsLongAsTheirRateCallsFor(t *testing.T) {
	for rate, want := range map[int][2]time.Duration{20: {0, 4 * time.Millisecond}, 1000: {30 * time.Millisecond, 30 * time.Millisecond}} {
		b, now := Batcher{Longest: 30 * time.Millisecond, Busy: 200}, protocol.Instant(1e15)
		if b.Next(now) > now {
			t.Error("the first item waits")
		}
		for range 2 * rate {
			now = now.Add(time.Second / time.Duration(rate))
			b.Left(now, 1)
		}
		now += 30_000 - now%30_000 // A batch that leaves on the beat has the whole gap after it.
		b.Left(now, 1)
		if gap := b.Next(now).Sub(now); gap < want[0] || gap > want[1] {
			t.Errorf("at %d a second the gap is %v", rate, gap)
		}
		if earlier := now.Add(-time.Hour); b.Next(earlier) > earlier {
			t.Error("a clock that is put back holds a batch up")
		}
	}
}

func TestBusyBatchersKeepStep(t *testing.T) {
	const longest = 30 * time.Millisecond
	// left returns when batches leave in the last of three seconds.
	left := func(early time.Duration, first, every protocol.Instant) (times []protocol.Instant) {
		b, waiting := Batcher{Longest: longest, Busy: 200, Early: early}, 0
		for now := first; now < 3e6; now += 100 {
			if (now-first)%every == 0 {
				waiting++
			}
			if waiting > 0 && b.Next(now) <= now {
				b.Left(now, waiting)
				if waiting = 0; now > 2e6 {
					times = append(times, now.Add(early))
				}
			}
		}
		if b.Left(3e6, 1); b.Next(4e6+1) != 4e6+1 {
			t.Error("a lone item waits")
		}
		return times
	}
	one, other, feeder := left(0, 100, 1000), left(0, 17_300, 2300), left(longest/2, 900, 700)
	if len(one) != 33 || !slices.Equal(one, other) || !slices.Equal(one[1:], feeder[:32]) {
		t.Errorf("batches leave at\n%v\n%v\n%v", one, other, feeder)
	}
}

func TestATimeoutFollowsTheLongestRecentWait(t *testing.T) {
	const ms = time.Millisecond
	timeout, now := Timeout{Least: 100 * ms, Most: 400 * ms}, protocol.Instant(1e15)
	if timeout.Value() != 400*ms {
		t.Errorf("with no sample it is %v", timeout.Value())
	}
	for _, step := range [][3]time.Duration{{0, 5 * ms, 110 * ms}, {0, 100 * ms, 300 * ms}, {0, ms, 300 * ms}, {0, time.Hour, 400 * ms}, {peakLife, ms, 102 * ms}} {
		now = now.Add(step[0])
		if timeout.Took(now, step[1]); timeout.Value() != step[2] {
			t.Errorf("after a wait of %v it is %v, want %v", step[1], timeout.Value(), step[2])
		}
	}
}

func TestRecentKeepsTheLastKeys(t *testing.T) {
	r := Recent[int, bool]{Size: 10}
	for i := range 95 {
		r.Put(i, true)
	}
	r.Delete(90)
	for i := range 95 {
		if kept := r.Get(i); i < 75 && kept || i >= 85 && kept != (i != 90) {
			t.Errorf("key %d is kept: %v", i, kept)
		}
	}
}
