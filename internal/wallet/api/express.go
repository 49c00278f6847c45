package api

import (
	"bytes"
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file gets an acceptance on its way ahead of a starved core, and holds back "sent" until that is true.

// A caller may send one batch at a time, so that its next acceptances wait for as long as its orders do. A wallet
// whose lag is shedLag or more therefore refuses the orders that its core has not come to within shedAfter.
const (
	shedLag   = 2 * time.Second
	shedAfter = 500 * time.Millisecond
	// cheapBatch is in bytes, some twenty orders. A provider sends all its customers' small batches with one token.
	cheapBatch = 4 << 10
)

// hurried is the offers of a call that were accepted without the core, and whether each has left for its whole committee.
type hurried map[string]bool

// hurry accepts what it can of a customer's offers at once.
func (s *server) hurry(offers []string, customer string) hurried {
	ids := make([]protocol.PaymentID, len(offers))
	for i, offer := range offers {
		if ids[i].UnmarshalText([]byte(offer)) != nil {
			ids[i] = protocol.PaymentID{} // The core will refuse it.
		}
	}
	taken := s.express.Accept(s.now(), ids, customer, func(to protocol.PublicKey, m *protocol.Submit) bool { return s.core.shell.SendNow(to, m) })
	if len(taken) == 0 {
		return nil
	}
	s.core.shell.Nudge()
	runtime.Gosched() // On one thread, the links' writes go first.
	h := hurried{}
	for i, id := range ids {
		if sent, ok := taken[id]; ok {
			h[offers[i]] = sent
		}
	}
	return h
}

// covers reports whether nothing is left for the core to do, of some acceptances.
func (h hurried) covers(offers []string) bool {
	for _, offer := range offers {
		if !h[offer] {
			return false
		}
	}
	return true
}

// accepted reports whether an offer was signed for, whatever the core goes on to say: it may have been paid by then.
func (h hurried) accepted(offer string) bool {
	_, ok := h[offer]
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

// askOrShed is ask, but refuses the call if the core has not begun it within shedAfter. It then has no effect.
func askOrShed[T any](ctx context.Context, c core, f func(*wallet.Wallet, wallet.Answer[T])) (T, error) {
	var settled atomic.Bool // By the core or by the timer, whichever comes first.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	timer := time.AfterFunc(shedAfter, func() {
		if settled.CompareAndSwap(false, true) {
			stop(wallet.Refuse(protocol.Busy, "the wallet is overloaded"))
		}
	})
	defer timer.Stop()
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
