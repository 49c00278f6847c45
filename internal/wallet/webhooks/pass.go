package webhooks

import (
	"context"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/webhooks/owed"
)

const (
	// Between two passes that leave something owed, the pause doubles from the first to the last.
	firstPause = 250 * time.Millisecond
	lastPause  = 30 * time.Second
	// After so many failures in a row a pass pauses too, so that an endpoint which is down gets few calls.
	maxFailures = 1024
	// patience is how long a pass waits for one of a sender's places, before it passes over that sender's outcomes.
	patience = 2 * time.Second
)

// A pass tries once each outcome that is owed, and not in hand.
type pass struct {
	*courier
	tries     sync.WaitGroup
	pause     time.Duration // For the next run of failures.
	delivered uint64        // By the endpoint's count, at the last of those.

	// These are guarded by the courier's lock.
	failures int                  // In a row.
	moved    map[string]time.Time // When each sender that has places last got one back, or took its first.
	left     time.Time            // When the oldest outcome ended that it has left owed.
}

func (c *courier) makePasses(ctx context.Context) {
	for pause := firstPause; ctx.Err() == nil; {
		c.setAside.Await(ctx, time.Hour)
		p := &pass{courier: c, pause: pause, moved: map[string]time.Time{}}
		whole := true
		try := func(e *client.Event, lead owed.Span) error { return p.try(ctx, e, lead) }
		_ = c.read(ctx, 0, try, func(uint64, uint64) error { whole = false; return nil }) // It fails only when ctx ends.
		p.tries.Wait()
		c.mu.Lock()
		if len(c.setAside) == 0 || !p.left.IsZero() {
			c.oldest = p.left
		}
		c.mu.Unlock()
		done := whole && p.left.IsZero()
		if done {
			pause = firstPause
		} else {
			c.setAside.Ring()
		}
		node.Sleep(ctx, pause)
		if !done {
			pause = min(2*pause, lastPause)
		}
	}
}

func (p *pass) try(ctx context.Context, e *client.Event, lead owed.Span) error {
	for ctx.Err() == nil {
		switch next := p.step(ctx, e, lead); next {
		case goOn:
			return nil
		case rest:
			p.rest(ctx)
		case awaitPlace:
			p.freed.Await(ctx, patience/4)
		}
	}
	return ctx.Err()
}

// rest is short while the endpoint takes other outcomes. The failures are then one customer's, and another's may lie behind them.
func (p *pass) rest(ctx context.Context) {
	if delivered := p.endpoint.Status().Delivered; delivered != p.delivered {
		p.pause, p.delivered = time.Second, delivered
	}
	node.Sleep(ctx, p.pause)
	p.pause = min(2*p.pause, lastPause)
}

type next int

const (
	goOn next = iota
	rest
	awaitPlace
)

func (p *pass) step(ctx context.Context, e *client.Event, lead owed.Span) next {
	p.mu.Lock()
	defer p.mu.Unlock()
	sender, ended := e.Payment.Sender, e.Payment.Updated
	if _, inHand := p.inHand[lead.To-1]; inHand || !p.owed.Has(lead.To-1) {
		return goOn
	}
	p.oldest = earlier(p.oldest, ended)
	switch moved, hasPlaces := p.moved[sender]; {
	case p.failures >= maxFailures:
		p.failures = 0
		return rest
	case p.again.Fits(sender, 1):
	case hasPlaces && time.Since(moved) > patience: // The endpoint hangs on its outcomes, and may take the others'.
		p.left = earlier(p.left, ended)
		return goOn
	default:
		return awaitPlace
	}
	if p.again.Held(sender) == 0 {
		p.moved[sender] = time.Now()
	}
	p.tries.Add(1)
	p.post(ctx, *e, lead, &p.again, func(delivered bool) {
		defer p.tries.Done()
		if p.moved[sender] = time.Now(); p.again.Held(sender) == 0 {
			delete(p.moved, sender)
		}
		if p.failures++; delivered {
			p.failures = 0
		} else {
			p.left = earlier(p.left, ended)
		}
		p.freed.Ring()
	})
	return goOn
}
