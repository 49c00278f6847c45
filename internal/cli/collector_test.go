package cli

import (
	"testing"
	"time"
)

func TestTheCollectorsRoomFollowsTheGarbageWithinItsBound(t *testing.T) {
	const mb = 1 << 20
	c := &collector{percent: usualPercent, most: 32 * mb}
	now, allocated := time.Time{}, uint64(0)
	for _, load := range []struct{ live, perSecond, least, most uint64 }{
		{5 * mb, mb, 5 * mb, 5 * mb},
		{5 * mb, 20 * mb, 13 * mb, 30 * mb},
		{5 * mb, 1000 * mb, 21 * mb, 32 * mb},
		{500 * mb, 1000 * mb, 500 * mb, 500 * mb},
		{5 * mb, mb / 100, mb, 2 * mb},
		{500 * mb, mb / 100, 500 * mb, 500 * mb},
		{5 * mb, mb, 5 * mb, 5 * mb},
	} {
		room := func() uint64 { return load.live * uint64(c.percent) / 100 }
		for range 10 {
			now, allocated = now.Add(time.Duration(room())*time.Second/time.Duration(load.perSecond)), allocated+room()
			c.review(now, load.live, allocated)
		}
		if room() < load.least || room() > load.most {
			t.Errorf("under %+v it has room for %d MB", load, room()/mb)
		}
	}
}

func TestOnlyABusyNodeIsGivenRoomForItsPointers(t *testing.T) {
	const mb = 1 << 20
	for _, load := range []struct {
		scanned, perSecond uint64
		more               bool
	}{{18 * mb, 20 * mb, true}, {2 * mb, 20 * mb, false}, {18 * mb, 3 * mb, false}} {
		c := &collector{percent: usualPercent, most: 96 * mb, scanned: load.scanned}
		for second := range uint64(10) {
			c.review(c.last.Add(time.Second), 20*mb, (second+1)*load.perSecond)
		}
		if c.percent > usualPercent != load.more || c.percent > 100*roomPerScanned {
			t.Errorf("under %+v it has room for %d%%", load, c.percent)
		}
	}
}

func TestABusyNodeKeepsItsRoomThroughALull(t *testing.T) {
	const mb = 1 << 20
	c, allocated := &collector{percent: leastPercent, most: 96 * mb}, uint64(0)
	pass := func(d time.Duration, garbage uint64) int {
		allocated += garbage
		c.review(c.last.Add(d), 5*mb, allocated)
		return c.percent
	}
	pass(time.Second, 50*mb)
	pass(time.Second, 50*mb)
	if busy := pass(time.Second, 50*mb); busy != 1000 || pass(time.Minute, mb) != busy || pass(keepWarm, mb) != leastPercent {
		t.Errorf("it had room for %d%% after three collections, and has %d%% in the end", busy, c.percent)
	}
}
