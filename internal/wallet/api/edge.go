package api

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file has what a wallet under pressure spares its core. Answers to offers are never held back.

// cheapBatch is in bytes, some twenty orders. A provider sends all its customers' small batches with one token.
const cheapBatch = 4 << 10

// shedUnread refuses a large batch with no answers in it, if the wallet has no time for more orders and its caller has another open.
// Merely to decode orders can take all the CPU that there is, and an acceptance would wait behind them for its handler.
func shedUnread(body []byte, open int, load *admission.Load) error {
	if load.Pressure() < admission.Overloaded || load.Pass(bytes.Count(body, []byte(`"sender"`))) {
		return nil
	}
	if open > 1 && onlyManyOrders(body) {
		return customer.Later("the wallet is overloaded, and this token has a batch open already")
	}
	return nil
}

func onlyManyOrders(body []byte) bool {
	return len(body) > cheapBatch && !bytes.Contains(body, []byte(`"accept"`)) && !bytes.Contains(body, []byte(`"decline"`))
}

// refuseWhileOut does not decode a large batch of orders that the core would refuse. Callers repeat those
// while a wallet catches up, and would leave it no time to. The core has the last word, since it may have just begun to serve.
func (s *server) refuseWhileOut(r *request, body []byte) error {
	if s.core.load.Serving.Load() || !onlyManyOrders(body) {
		return nil
	}
	_, err := s.core.Present(r.Context())
	if refusal, refused := errors.AsType[*client.Error](err); refused {
		refusal.RetryAfterMS = customer.RetryAfter.Milliseconds()
	}
	return err
}

// polls rations reads of payments' status while orders wait. Three cost as much as a payment, and customers make more the longer they wait.
type polls struct {
	mu             sync.Mutex
	all, each, own flow.Limit
}

const (
	// All accounts may make leastPolls a second, and one for every so many places in the window. That is one for every sixteen payments or more.
	leastPolls    = 50
	placesPerPoll = 8
	accountPolls  = 10
	// longestPoll is how long a read may wait for its turn, unless the wallet is overloaded.
	longestPoll = time.Second
)

var errPolling = customer.Later("the wallet is overloaded: follow its events, or ask with wait=true")

// turn returns how long a read must wait, and whether it has a turn within some time. A customer that has a token of its own has one each second in any case.
func (p *polls) turn(now protocol.Instant, account string, own bool, window int, within time.Duration) (wait time.Duration, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all.PerSecond, p.all.Burst = leastPolls+window/placesPerPoll, leastPolls
	p.each.PerSecond, p.each.Burst = accountPolls, accountPolls
	p.own.PerSecond, p.own.Burst = 1, 2
	if own && p.own.Allow(now, account, 1) {
		return 0, true
	}
	if wait = p.all.Wait(now, "", 1); wait <= within {
		wait = max(wait, p.each.Wait(now, account, 1))
	}
	if wait > within {
		return within, false
	}
	p.all.Charge(now, "", 1)
	p.each.Charge(now, account, 1)
	return wait, true
}

// awaitPoll returns when a read of status may go ahead. An overloaded wallet answers or refuses at once.
func (s *server) awaitPoll(r *request, account string) error {
	within := longestPoll
	switch pressure := s.core.load.Pressure(); {
	case pressure == admission.Calm:
		return nil
	case pressure >= admission.Overloaded:
		within = 0
	}
	wait, ok := s.polls.turn(s.core.now(), account, r.customer != "", s.core.load.Window(), within)
	if (wait == 0 || node.Sleep(r.Context(), wait)) && !ok && s.core.load.Pressure() >= admission.Overloaded {
		return errPolling
	}
	return r.Context().Err()
}
