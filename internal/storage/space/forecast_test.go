package space

import (
	"testing"
	"time"
)

func TestTheOperatorIsToldDaysAheadAndOnlyOfADiskThatFills(t *testing.T) {
	const gb, day = 1 << 30, 24 * time.Hour
	var f Forecast
	now, free := time.Unix(0, 0), 500.0
	// pass uses so many gigabytes a day. Each quarter of an hour a compaction borrows twenty.
	pass := func(d time.Duration, perDay float64) (days float64, ok bool) {
		for end := now.Add(d); now.Before(end); now = now.Add(time.Minute) {
			free -= perDay / 1440
			r := Reading{uint64(free * gb), 1000 * gb}
			if now.Minute()%15 == 7 {
				r.Free -= 20 * gb
			}
			f.Take(now, r)
		}
		left, ok := f.Left()
		return float64(left) / float64(day), ok
	}
	for _, c := range []struct {
		what           string
		lasts          time.Duration
		perDay, expect float64
	}{
		{"it has only just started", 20 * time.Minute, 10, 0},
		{"its archive stays", time.Hour, 10, 49.8},
		{"that goes on", 40 * day, 10, 9.8},
		{"its archive is shipped", 2 * day, 0, 0},
		{"the store has been down for six hours", 6*time.Hour + 10*time.Minute, 20, 4.6},
		{"the store is back", day + time.Hour, -5, 0},
	} {
		if days, ok := pass(c.lasts, c.perDay); ok != (c.expect > 0) || days < 0.95*c.expect || days > 1.05*c.expect {
			t.Errorf("when %s, it has %.1f days left (%v), and not %v", c.what, days, ok, c.expect)
		}
	}
}
