package node

import (
	"context"
	"time"
)

// A Bell tells a goroutine beside a core that there is work. Rings that it has not yet heard count as one.
type Bell chan struct{}

// NewBell returns one that has not been rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks, so it may be called in a core's turn.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Await waits for a ring, for d, or for the end of ctx.
func (b Bell) Await(ctx context.Context, d time.Duration) {
	select {
	case <-b:
	case <-time.After(d):
	case <-ctx.Done():
	}
}
