package protocol

import (
	"math"
	"testing"
	"time"
)

func TestNoBeatHoldsAnythingLongerThanTheLongest(t *testing.T) {
	odd := []time.Duration{math.MinInt64, -1, 0, 1, 7 * time.Millisecond, LongestBeat, time.Hour, math.MaxInt64}
	for _, every := range odd {
		for _, phase := range odd {
			for now := Instant(1_800_000_000_000_000); now < 1_800_000_000_300_000; now += 7919 {
				b := Beat{every, phase}
				if next := b.Next(now); next < now || next.Sub(now) >= LongestBeat || b.Next(next) != next {
					t.Fatalf("%+v: the beat after %d is %d", b, now, next)
				}
			}
		}
	}
}

func TestASlowBeatFallsOnAQuickOne(t *testing.T) {
	const phase = 37 * time.Millisecond
	slow := Beat{LongestBeat, phase}.Next(1_800_000_000_012_345)
	for every := LongestBeat; every > 0; every -= time.Millisecond {
		if next := (Beat{every, phase}).Next(slow); next != slow {
			t.Fatalf("a beat of %v misses the longest by %v", every, next.Sub(slow))
		}
	}
}

func TestALedgersBeatFitsInItsBound(t *testing.T) {
	for commit, want := range map[time.Duration]time.Duration{
		time.Second: LongestLedgerBeat, 250 * time.Millisecond: LongestLedgerBeat, 200 * time.Millisecond: LongestLedgerBeat / 2, 5 * time.Millisecond: 0,
	} {
		if got := (Beat{Every: time.Hour}).OfEntries(Bounds{Commit: commit}).Every; got != want {
			t.Errorf("with commits of %v the beat may be %v, want %v", commit, got, want)
		}
	}
}
