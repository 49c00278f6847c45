package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

// DefaultPatience is the Patience of a new client.
const DefaultPatience = 10 * time.Second

// patiently repeats a call for as long as the wallet says when to try again, but not beyond the client's patience, ctx, or a
// time unless that is zero. It then returns the last refusal, which still means that the call has had no effect.
func patiently[T any](ctx context.Context, c *Client, until time.Time, method, path string, body any) (T, error) {
	if limit := time.Now().Add(c.Patience); until.IsZero() || limit.Before(until) {
		until = limit
	}
	for {
		result, err := call[T](ctx, c, method, path, body)
		refusal, refused := errors.AsType[*Error](err)
		if !refused || refusal.RetryAfterMS <= 0 || refusal.RetryAfterMS > time.Until(until).Milliseconds()*2/3 {
			return result, err
		}
		wait := time.Duration(refusal.RetryAfterMS) * time.Millisecond
		select {
		case <-time.After(wait + rand.N(wait/2)): // So that those who were refused together do not come back together.
		case <-ctx.Done():
			return result, err
		}
	}
}

// lastTry leaves an order half of its time for its route.
func (o *Order) lastTry() time.Time {
	if o.Deadline.IsZero() {
		return time.Time{}
	}
	return o.Deadline.Add(-time.Until(o.Deadline) / 2)
}
