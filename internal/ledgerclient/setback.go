package ledgerclient

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	// maxStride is far more changes than one stretch of a stream passes over. A ledger that may have lost some skips further,
	// up to the time in microseconds, unless its cursor was near that already.
	maxStride = 1 << 24
	// minSkip is fewer microseconds than a restore takes, and more changes than a restart usually passes over.
	minSkip = 1 << 16
	// nearTime is maxStride microseconds, and ample for the difference between two clocks.
	nearTime = 10 * time.Minute
	// A ledger that lies can have its watcher start afresh only once in setbackEvery for each allowance, after the first few times.
	// Those are not put off, since a claim may be due, and one restore can show as two setbacks.
	setbackEvery = 30 * time.Second
	setbackBurst = 10
)

type setback struct {
	// A restart may hide a restore, and is only suspected. It has an allowance of its own, or a few would put off a real restore.
	seen, suspected allowance
	// When the present leader was asked for the stream, unless it has answered, and when the last to answer was.
	asked, served protocol.Instant
}

// noteSetback looks at the cursor of the stream's next stretch.
func (c *Client) noteSetback(cursor uint64) {
	s, after := &c.setback, c.watch.After
	// A restore ends the link, and comes after the last leader was asked. If the cursor was near that time, the skip may be too short to see.
	blind := s.asked != 0 && after > maxStride && after >= uint64(max(s.served.Add(-nearTime), 0))
	switch {
	case after == protocol.Present || c.OnSetback == nil:
	case cursor < after, cursor-after > maxStride, blind && cursor-after > minSkip:
		s.seen.due = true
	case blind:
		s.suspected.due = true
	}
	if s.asked != 0 {
		s.served, s.asked = s.asked, 0
	}
}

// MayHaveSkipped reports whether a ledger may have lost changes since it was at an earlier cursor, at some time.
// It is for a watcher that has not followed the stream in between, and errs towards yes.
func MayHaveSkipped(earlier uint64, at protocol.Instant, cursor uint64) bool {
	blind := earlier > maxStride && earlier >= uint64(max(at.Add(-nearTime), 0))
	return cursor < earlier || cursor-earlier > maxStride || blind
}

// takeSetback starts the stream afresh if that is due and allowed, and reports whether it did.
func (c *Client) takeSetback(now protocol.Instant) bool {
	s := &c.setback
	if !s.seen.take(now, c.out) && !s.suspected.take(now, c.out) {
		return false
	}
	s.seen.due, s.suspected.due = false, false
	c.ShowHeldAgain()
	c.OnSetback()
	return true
}

// An allowance limits how often one kind of setback is taken.
type allowance struct {
	due   bool
	spent protocol.Instant // Each one that is taken puts this setbackEvery later.
}

// take reports whether one is due and allowed. If it must wait, it sets the timer.
func (a *allowance) take(now protocol.Instant, out *node.Outbox) bool {
	if !a.due {
		return false
	}
	if a.spent < now || a.spent.Sub(now) > setbackBurst*setbackEvery {
		a.spent = now
	}
	if allowed := a.spent.Add(-(setbackBurst - 1) * setbackEvery); allowed > now {
		out.WakeAt(allowed)
		return false
	}
	a.spent = a.spent.Add(setbackEvery)
	return true
}
