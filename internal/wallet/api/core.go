package api

import (
	"context"
	"net/http"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wallet"
)

// A core is the wallet's core as plain calls, for Open Payments and webhooks.
type core struct {
	*server
	changed chan struct{}
}

// watch returns a core whose Changed signals for the payments that matter. It must be called before the shell runs.
func (s *server) watch(matters func(*client.Payment) bool) core {
	c, notify := core{s, make(chan struct{}, 1)}, s.shell.Notify
	s.shell.Notify = func(news []any) {
		notify(news)
		for _, item := range news {
			if e, ok := item.(client.Event); ok && matters(&e.Payment) {
				select {
				case c.changed <- struct{}{}:
				default:
				}
				return
			}
		}
	}
	return c
}

func (c core) Changed() <-chan struct{} { return c.changed }

// call is ask without a request: if ctx ends first, it returns that error.
func call[T any](ctx context.Context, c core, f func(*wallet.Wallet, wallet.Answer[T])) (T, error) {
	result, refusal, err := await(ctx, c.server, whenServing(f))
	if refusal != nil {
		return result, refusal
	}
	return result, err
}

// untilServing returns once the wallet has caught up, or ctx has ended.
func (c core) untilServing(ctx context.Context) {
	for {
		if _, err := c.Offers(ctx); err == nil || !node.Sleep(ctx, 50*time.Millisecond) {
			return
		}
	}
}

func (c core) ActsFor(token, address string) bool {
	r := &request{Request: &http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}}}
	return c.authenticate(r) == nil && r.mayUse(address) == nil
}

func (c core) Account(ctx context.Context, address string) (client.Account, error) {
	return call(ctx, c, func(w *wallet.Wallet, done wallet.Answer[client.Account]) { w.Account(address, done) })
}

func (c core) Quote(ctx context.Context, o client.Order) (client.Quote, error) {
	return call(ctx, c, func(w *wallet.Wallet, done wallet.Answer[client.Quote]) { done(w.Quote(o)) })
}

func (c core) Pay(ctx context.Context, o client.Order) (client.Payment, error) {
	return call(ctx, c, paying(o))
}

func (c core) Wait(ctx context.Context, sender, key string) (client.Payment, error) {
	return call(ctx, c, func(w *wallet.Wallet, done wallet.Answer[client.Payment]) { w.Payment(sender, key, true, done) })
}

func (c core) Offers(ctx context.Context) ([]client.Event, error) {
	return call(ctx, c, func(w *wallet.Wallet, done wallet.Answer[[]client.Event]) { done(w.Offers(), nil) })
}

func (c core) Decide(ctx context.Context, offer string, accept bool) error {
	_, err := call(ctx, c, func(w *wallet.Wallet, done wallet.Answer[struct{}]) {
		done(struct{}{}, new(request).decide(w, offer, accept))
	})
	return err
}

// Ended reads every account's payments that ended after a cursor. After
// protocol.Present there are none, and the page says where the present is.
func (c core) Ended(ctx context.Context, after uint64) (wallet.Page, error) {
	return call(ctx, c, func(w *wallet.Wallet, done wallet.Answer[wallet.Page]) {
		if after == protocol.Present {
			done(wallet.Page{Next: w.Cursor()}, nil)
		} else {
			w.History("", after, false, done)
		}
	})
}

func (c core) Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error) {
	return call(ctx, c, func(w *wallet.Wallet, done wallet.Answer[[]byte]) { w.Inscribe(address, name, text, done) })
}
