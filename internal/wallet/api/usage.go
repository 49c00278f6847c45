package api

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// What callers pay, before the work is done. A unit is some 10 µs of the wallet's time, so
// one caller can have about a tenth of it. The provider pays nothing: the wallet is its own.
const (
	unitsPerSecond = 10_000
	unitsAtOnce    = 20_000

	callCost     = 10
	strangerCost = 20 // For a call with no token of ours, which may have a signature to check.
	bytesPerUnit = 64 // Of a body.
	orderCost    = 8
	quoteCost    = 20
	traceCost    = 50
	pageCost     = 1000 // Of history.
	choiceCost   = 1000 // For a setting, which is saved.
	eventCost    = 1

	handshakeCost = 20
	offersPerUnit = 4 // In a list, which others can make long.

	// maxCalls bounds one customer's calls and streams at once.
	maxCalls = 64
	// A caller that is further in debt than this, and is to be refused, waits this long to hear it.
	// If refusals came at once, asking again would be the cheapest way to keep us busy.
	maxPause = time.Second
)

// usage shares the API among its callers: customers, and strangers by their sources.
type usage struct {
	mu    sync.Mutex
	work  flow.Limit
	calls map[string]int // Those open.
}

func newUsage() *usage {
	return &usage{work: flow.Limit{PerSecond: unitsPerSecond, Burst: unitsAtOnce}, calls: map[string]int{}}
}

// spend charges a caller, and returns once it has paid or ctx has ended.
func (u *usage) spend(ctx context.Context, caller string, units int) error {
	if caller == "" {
		return nil
	}
	node.Sleep(ctx, u.charge(caller, units))
	return ctx.Err()
}

// charge returns how long a caller must wait to have paid.
func (u *usage) charge(caller string, units int) time.Duration {
	if caller == "" {
		return 0
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.work.Charge(protocol.InstantOf(time.Now()), caller, units)
}

// trySpend is spend, unless the caller is so far in debt that it should be refused.
func (u *usage) trySpend(ctx context.Context, caller string, units int) bool {
	if caller == "" {
		return ctx.Err() == nil
	}
	u.mu.Lock() // Held until it is charged, or calls that come together would all be judged by the same debt.
	now := protocol.InstantOf(time.Now())
	wait := u.work.Wait(now, caller, units)
	if wait <= maxPause {
		u.work.Charge(now, caller, units)
	}
	u.mu.Unlock()
	node.Sleep(ctx, min(wait, maxPause))
	return wait <= maxPause && ctx.Err() == nil
}

// greet charges a TLS handshake to its source, before the costly part. Connections themselves are
// taken as fast as they come: the kernel keeps them in one queue, where a flood would delay everyone's.
func (u *usage) greet(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !u.trySpend(hello.Context(), sourceOf(hello.Conn.RemoteAddr().String()), handshakeCost) {
		return nil, errors.New("too many connections have come from this address")
	}
	return nil, nil
}

// countCall notes that a customer's call has begun or ended, and returns how many it has open.
func (u *usage) countCall(customer string, n int) int {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.calls[customer] += n
	if u.calls[customer] == 0 {
		delete(u.calls, customer)
	}
	return u.calls[customer]
}
