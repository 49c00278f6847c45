package api

import (
	"bytes"
	"context"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file gets an acceptance on its way ahead of a starved core, and holds back "sent" until that is true.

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

// overdueAfter is how long an acceptance is left to a core that seems to be keeping up. A batch waits a quarter of that at most.
const overdueAfter = 250 * time.Millisecond

// hurried is the offers of a call that were accepted without the core, and whether each has left.
type hurried map[string]bool

// paymentIDs has a zero for whatever is no ID, which the core will refuse.
func paymentIDs(offers ...string) []protocol.PaymentID {
	ids := make([]protocol.PaymentID, len(offers))
	for i, offer := range offers {
		if ids[i].UnmarshalText([]byte(offer)) != nil {
			ids[i] = protocol.PaymentID{}
		}
	}
	return ids
}

// hurry accepts what it can of some offers at once.
func (c core) hurry(haste wallet.Haste) hurried {
	taken := c.express.Accept(c.now(), haste, func(to protocol.PublicKey, m wire.Value) bool {
		return c.shell.SendNow(to, m) && c.shell.Linked(to)
	})
	h := hurried{}
	for id, sent := range taken {
		h[id.String()] = sent
	}
	if len(h) > 0 {
		c.shell.Nudge()
		runtime.Gosched() // On one thread, the links' writes go first.
	}
	return h
}

// hurry does so for a customer, whose offers to bills must first have room there.
func (s *server) hurry(ctx context.Context, haste wallet.Haste) hurried {
	h := s.core.hurry(haste)
	if bills := s.core.express.Passed(haste); len(bills) > 0 {
		refusals, err := s.openPayments.Accept(ctx, bills...) // The call will meet any error or refusal again.
		for i, refusal := range refusals {
			if err == nil && refusal == nil {
				h[bills[i].ID] = true
			}
		}
	}
	return h
}

// A backup hurries acceptances that were left to the core, if they have not been sent within overdueAfter.
// A core learns that it is starved only when a round ends, and so knows nothing of its first long one.
type backup struct {
	timer *time.Timer

	mu    sync.Mutex
	haste wallet.Haste
	taken hurried
}

func startBackup(haste wallet.Haste, hurry func(wallet.Haste) hurried) *backup {
	haste.Overdue = true
	b := &backup{haste: haste}
	b.timer = time.AfterFunc(overdueAfter, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.taken = hurry(b.haste)
	})
	return b
}

// cancel says that the acceptances have been sent. It never blocks.
func (b *backup) cancel() { b.timer.Stop() }

// report adds what the backup has accepted to h. From then on it accepts only the offers given, since the caller may be told no of the rest.
func (b *backup) report(h hurried, still ...string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.Copy(h, b.taken)
	b.haste.Offers = paymentIDs(still...)
	if len(still) == 0 {
		b.cancel()
	}
}

// backUp starts a backup for a customer's call.
func (s *server) backUp(ctx context.Context, haste wallet.Haste) *backup {
	return startBackup(haste, func(h wallet.Haste) hurried { return s.hurry(ctx, h) })
}

// covers reports whether nothing is left for the core to do, of some acceptances.
func (h hurried) covers(offers []string) bool {
	for _, offer := range offers {
		if !h[strings.ToLower(offer)] {
			return false
		}
	}
	return true
}

// accepted reports whether an offer was signed for, whatever the core goes on to say: it may have been paid by then.
func (h hurried) accepted(offer string) bool {
	_, ok := h[strings.ToLower(offer)]
	return ok
}

// correct amends the core's answer to a batch. One that had any effect is never refused as a whole.
func (h hurried) correct(b client.Batch, result client.BatchResult, err error) (client.BatchResult, error) {
	if refusal, ok := err.(*client.Error); ok && len(h) > 0 {
		refuse := func(string) *client.Error { return refusal }
		result.Accept, result.Decline = refusals(b.Accept, refuse), refusals(b.Decline, refuse)
		result.Orders, err = refusals(b.Orders, func(client.Order) *client.Error { return refusal }), nil
	}
	for i, offer := range b.Accept {
		if h.accepted(offer) {
			delete(result.Accept, i)
		}
	}
	return result, err
}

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
	anothers := func(o client.Order) bool { return r.mayUse(o.Sender) != nil } // It must not take that sender's places.
	few, began := len(orders) <= fewOrders, time.Now()
	seated := few && !slices.ContainsFunc(orders, anothers) && s.waiting.enter(orders)
	spared = func() bool {
		if few && open == 1 && r.customer != "" && !s.core.express.Awaits(r.customer) {
			return true // A customer with no offer has no acceptance that its call could hold up.
		}
		return seated && time.Since(began) < longestSpared && !s.core.express.Pressed(r.customer, s.core.now(), pressing)
	}
	return spared, func() {
		if seated {
			s.waiting.leave(orders)
		}
	}
}

// askOrShed is ask, but refuses the call if the core has not begun it within shedAfter. It then has no effect.
// While spared says so, the call is given as long again.
func askOrShed[T any](ctx context.Context, c core, spared func() bool, f func(*wallet.Wallet, wallet.Answer[T])) (T, error) {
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
