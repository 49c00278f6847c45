package ledgerclient

import (
	"time"

	"example.com/relay/protocol"
)

const (
	// maxStride is far more changes than one stretch of a stream passes over. A ledger that may have lost some skips further,
	// up to the time in microseconds, unless its cursor was near that already.
	maxStride = 1 << 24
	// nearTime is maxStride microseconds, and ample for the difference between two clocks.
	nearTime = 10 * time.Minute
	// A ledger that lies can have its watcher start afresh only once in setbackEvery, after the first few times.
	// Those are not put off, since a claim may be due, and one restore can show as two setbacks.
	setbackEvery = 30 * time.Second
	setbackBurst = 10
)

type setback struct {
	due   bool
	spent protocol.Instant // Each one that is taken puts this setbackEvery later.
	// When the present leader was asked for the stream, unless it has answered, and when the last to answer was.
	asked, served protocol.Instant
}

// noteSetback looks at the cursor of the stream's next stretch.
func (c *Client) noteSetback(cursor uint64) {
	s, after := &c.setback, c.watch.After
	// A restore ends the link, and comes after the last leader was asked. If the cursor was near that time, the skip may be too short to see.
	blind := s.asked != 0 && after > maxStride && after >= uint64(max(s.served.Add(-nearTime), 0))
	if after != protocol.Present && (cursor < after || cursor-after > maxStride || blind) {
		s.due = c.OnSetback != nil
	}
	if s.asked != 0 {
		s.served, s.asked = s.asked, 0
	}
}

// takeSetback starts the stream afresh if that is due and allowed, and reports whether it did.
func (c *Client) takeSetback(now protocol.Instant) bool {
	s := &c.setback
	if !s.due {
		return false
	}
	if s.spent < now || s.spent.Sub(now) > setbackBurst*setbackEvery {
		s.spent = now
	}
	if allowed := s.spent.Add(-(setbackBurst - 1) * setbackEvery); allowed > now {
		c.out.WakeAt(allowed)
		return false
	}
	s.due, s.spent = false, s.spent.Add(setbackEvery)
	c.ShowHeldAgain()
	c.OnSetback()
	return true
}
