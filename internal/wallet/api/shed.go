package api

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A caller may send one batch at a time, so that its next acceptances wait for as long as its orders do. A wallet
// whose lag is shedLag or more therefore refuses the orders that its core has not come to within shedAfter, unless they are spared.
const (
	shedLag   = 2 * time.Second
	shedAfter = 500 * time.Millisecond
	// cheapBatch is in bytes, some twenty orders. A provider sends all its customers' small batches with one token.
	cheapBatch = 4 << 10
	// fewOrders is as many as a quiet customer's batch has.
	fewOrders = 20
	// An acceptance is pressing this long before its deadline: the longest lag for a shed batch's answer, and as much for the acceptance.
	pressing = 2 * node.MaxLag
	// longestSpared bounds how long quiet orders hold up an acceptance that is not pressing, since somebody is waiting for that too.
	longestSpared = node.MaxLag - shedAfter
	// sparedRoom is how many quiet orders may wait so, since the core must then do them all, and automatic acceptances wait for its round.
	sparedRoom = 128
)

// shedUnread refuses a large batch with no answers in it, if the wallet is starved and its caller has another open.
// Merely to decode orders can take all the CPU that there is, and an acceptance would wait behind them for its handler.
func shedUnread(body []byte, open int, lag time.Duration) error {
	answers := func() bool {
		return bytes.Contains(body, []byte(`"accept"`)) || bytes.Contains(body, []byte(`"decline"`))
	}
	if open > 1 && lag >= shedLag && len(body) > cheapBatch && !answers() {
		return wallet.Refuse(protocol.Busy, "the wallet is overloaded, and this token has a batch open already")
	}
	return nil
}

// A waitingRoom has the quiet orders that wait for a starved core, by sender. A provider's one token serves loud and quiet alike.
type waitingRoom struct {
	mu     sync.Mutex
	orders flow.Room
}

// enter gives each order a place, unless that would give any sender more than a few. Otherwise it takes nothing.
func (w *waitingRoom) enter(orders []client.Order) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.orders.Size = sparedRoom
	for i, o := range orders {
		if w.orders.Held(o.Sender) >= fewOrders || !w.orders.Fits(o.Sender, 1) {
			w.free(orders[:i])
			return false
		}
		w.orders.Take(o.Sender, 1)
	}
	return true
}

func (w *waitingRoom) leave(orders []client.Order) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.free(orders)
}

func (w *waitingRoom) free(orders []client.Order) {
	for _, o := range orders {
		w.orders.Free(o.Sender, 1)
	}
}

// spare says for how long a batch's orders may wait for a starved core. Call leave when the wait is over.
// The token has so many batches open, with this one.
func (s *server) spare(r *request, open int, orders []client.Order) (spared func() bool, leave func()) {
	if s.core.gauge.Lag() < shedLag {
		return nil, func() {}
	}
	anothers := func(o client.Order) bool { return r.mayUse(o.Sender) != nil } // It must not take that sender's places.
	few, began := len(orders) <= fewOrders, time.Now()
	seated := few && !slices.ContainsFunc(orders, anothers) && s.waiting.enter(orders)
	spared = func() bool {
		if few && open == 1 && r.customer != "" && !s.core.gauge.Awaits(r.customer) {
			return true // A customer with no offer has no acceptance that its call could hold up.
		}
		return seated && time.Since(began) < longestSpared && !s.core.gauge.Pressed(r.customer, s.core.now(), pressing)
	}
	return spared, func() {
		if seated {
			s.waiting.leave(orders)
		}
	}
}

// askOrShed is ask, but refuses the call if the core has not begun it within shedAfter. It then has no effect.
// While spared says so, the call is given as long again. If spared is nil, it is never refused.
func askOrShed[T any](ctx context.Context, c core, spared func() bool, f func(*wallet.Wallet, wallet.Answer[T])) (T, error) {
	if spared == nil {
		return ask(ctx, c, f)
	}
	var settled atomic.Bool // By the core or by the timer, whichever comes first.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for node.Sleep(ctx, shedAfter) && !settled.Load() {
			if !spared() && settled.CompareAndSwap(false, true) {
				stop(wallet.Refuse(protocol.Busy, "the wallet is overloaded"))
			}
		}
	}()
	result, err := ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[T]) {
		if settled.CompareAndSwap(false, true) {
			f(w, done)
		}
	})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return result, err
}
