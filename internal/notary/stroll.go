package notary

import (
	"sync/atomic"
	"time"

	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/protocol"
)

// Every member of every committee draws a closing at the same moment, and a large one takes a second of CPU. On a machine
// with other nodes, payments would wait for that. So the job rests between its steps, unless somebody waits for it.
const (
	// It works for strollStep or a little more, and then rests for so many times as long. A small closing never rests.
	strollStep  = 5 * time.Millisecond
	restPerWork = 3
	// It rests only in its first longestStroll, since after five seconds the member would begin to copy the closing from others,
	// and only in so many parts of its span, so that closings keep up with any rate of payments.
	longestStroll = 3 * time.Second
	spanPerStroll = 8
)

// A stroll paces one job. It changes no result.
type stroll struct {
	hurried atomic.Bool     // Any goroutine may set it.
	stopped <-chan struct{} // Nil for never.

	until, rested time.Time
}

// strollTime is for how long the drawing of a span may rest. That is not at all if the closings have fallen behind.
func strollTime(span closing.Span, closable protocol.Instant) time.Duration {
	if span.Until > closable.Add(closeEvery) || span.Until < closable.Add(-closeEvery) {
		return 0
	}
	return min(span.Until.Sub(span.From)/spanPerStroll, longestStroll)
}

// begin is called by the job.
func (s *stroll) begin(lasts time.Duration) {
	s.rested = time.Now()
	s.until = s.rested.Add(lasts)
}

// rest is called by the job after each step.
func (s *stroll) rest() {
	now := time.Now()
	worked := now.Sub(s.rested)
	if worked < strollStep || !now.Before(s.until) || s.hurried.Load() {
		return
	}
	select {
	case <-s.stopped:
	case <-time.After(min(restPerWork*min(worked, 4*strollStep), s.until.Sub(now))):
	}
	s.rested = time.Now()
}
