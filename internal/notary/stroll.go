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
	// It rests for mostRest times as long as it has worked at most, and only after strollStep. So a small closing is as quick as ever.
	strollStep = 3 * time.Millisecond
	mostRest   = 15
	// It aims to end within longestStroll, since after five seconds the member would begin to copy the closing from others,
	// and within one of so many parts of its span, so that closings keep up with any rate of payments.
	longestStroll = 4 * time.Second
	spanPerStroll = 6
	// readingPart is that of the work which goes to reading pages. The rest goes to making blocks.
	readingPart = 0.45
)

// A stroll paces one job. It changes no result.
type stroll struct {
	lasts   time.Duration
	hurried atomic.Bool     // Any goroutine may set it.
	stopped <-chan struct{} // Nil for never.

	began, rested time.Time
}

// strollTime is for how long the drawing of a span may rest. That is not at all if the closings have fallen behind.
func strollTime(span closing.Span, closable protocol.Instant) time.Duration {
	if span.Until > closable.Add(closeEvery) || span.Until < closable.Add(-closeEvery) {
		return 0
	}
	return min(span.Until.Sub(span.From)/spanPerStroll, longestStroll)
}

// read and drawn are called by the job, with the part of each phase that it has done.
func (s *stroll) read(part float64)  { s.rest(readingPart * part) }
func (s *stroll) drawn(part float64) { s.rest(readingPart + (1-readingPart)*part) }

// rest waits if the job is ahead of its time. One that is short of CPU is never ahead.
func (s *stroll) rest(done float64) {
	now := time.Now()
	if s.began.IsZero() {
		s.began, s.rested = now, now
	}
	worked, ahead := now.Sub(s.rested), time.Duration(done*float64(s.lasts))-now.Sub(s.began)
	if worked < strollStep || s.hurried.Load() {
		return
	}
	if ahead > 0 {
		select {
		case <-s.stopped:
		case <-time.After(min(ahead, mostRest*min(worked, 2*strollStep))):
		}
	}
	s.rested = time.Now()
}
