package bench

import (
	"context"
	"time"

	"example.com/relay/internal/protocol"
)

var started = time.Now()

// now is the wall clock as it was when the program started, plus the time
// since. Unlike the wall clock it is never stepped.
func now() protocol.Instant { return protocol.InstantOf(started.Add(time.Since(started))) }

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
