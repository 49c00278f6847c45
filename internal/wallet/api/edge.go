package api

import (
	"bytes"
	"context"
	"sync"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file has what a wallet under pressure spares its core. Answers to offers are never held back.

// cheapBatch is in bytes, some twenty orders. A provider sends all its customers' small batches with one token.
const cheapBatch = 4 << 10

// shedUnread refuses a large batch with no answers in it, if the wallet is swamped and its caller has another open.
// Merely to decode orders can take all the CPU that there is, and an acceptance would wait behind them for its handler.
func shedUnread(body []byte, open int, pressure admission.Pressure) error {
	answers := func() bool {
		return bytes.Contains(body, []byte(`"accept"`)) || bytes.Contains(body, []byte(`"decline"`))
	}
	if open > 1 && pressure == admission.Swamped && len(body) > cheapBatch && !answers() {
		return customer.Later("the wallet is overloaded, and this token has a batch open already")
	}
	return nil
}

// polls rations reads of payments' status while orders wait. Three cost as much as a payment, and customers make more the longer they wait.
type polls struct {
	mu        sync.Mutex
	all, each flow.Limit
}

const (
	// All accounts may make leastPolls a second, and one for every so many places in the window. That is one for every sixteen payments or more.
	leastPolls    = 50
	placesPerPoll = 8
	accountPolls  = 10
	// A read that has no turn within longestPoll waits that long all the same. A caller that was refused at once would only ask again.
	longestPoll = time.Second
)

// turn returns how long a read must wait, and whether it has a turn then.
func (p *polls) turn(now protocol.Instant, account string, window int) (wait time.Duration, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all.PerSecond, p.all.Burst = leastPolls+window/placesPerPoll, leastPolls
	p.each.PerSecond, p.each.Burst = accountPolls, accountPolls
	if wait = max(p.all.Wait(now, "", 1), p.each.Wait(now, account, 1)); wait > longestPoll {
		return longestPoll, false
	}
	p.all.Charge(now, "", 1)
	p.each.Charge(now, account, 1)
	return wait, true
}

// awaitPoll returns when a read of status may go ahead. Only overload has it refused.
func (s *server) awaitPoll(ctx context.Context, account string) error {
	if s.core.load.Pressure() == admission.Calm {
		return nil
	}
	wait, ok := s.polls.turn(s.core.now(), account, s.core.load.Window())
	if node.Sleep(ctx, wait) && !ok && s.core.load.Pressure() >= admission.Overloaded {
		return customer.Later("the wallet is overloaded: follow its events, or ask with wait=true")
	}
	return ctx.Err()
}
