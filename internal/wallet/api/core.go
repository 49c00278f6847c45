package api

import (
	"context"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/bank"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A core is the wallet's core as plain calls. A refusal is a *client.Error.
// After any other error, the call may yet take effect.
type core struct {
	shell  *node.Shell
	gauge  *wallet.Gauge
	load   *admission.Load
	rescue func(protocol.Instant, time.Duration, []protocol.PaymentID, string, func(protocol.PublicKey, wire.Value)) []protocol.PaymentID
	now    func() protocol.Instant

	outcomes *outcomes.Source
	rows     *state.Store
	bank     *bank.Desk // Nil unless it is configured.
}

// ask runs f in the core's turn, if the wallet is serving, and waits for its answer.
func ask[T any](ctx context.Context, c core, f func(*wallet.Wallet, wallet.Answer[T])) (T, error) {
	return askIf(ctx, c, (*wallet.Wallet).AfterReload, (*wallet.Wallet).Serving, f)
}

func askIf[T any](ctx context.Context, c core, when func(*wallet.Wallet, func()), ready func(*wallet.Wallet) bool, f func(*wallet.Wallet, wallet.Answer[T])) (T, error) {
	return askAnyway(ctx, c, func(w *wallet.Wallet, done wallet.Answer[T]) {
		when(w, func() {
			if ready(w) && ctx.Err() == nil {
				f(w, done)
			} else {
				done(*new(T), wallet.Refuse(protocol.Unavailable, "the wallet is catching up with its ledger, or stopping"))
			}
		})
	})
}

func askAnyway[T any](ctx context.Context, c core, f func(*wallet.Wallet, wallet.Answer[T])) (none T, _ error) {
	type answer struct {
		result  T
		refusal *client.Error
	}
	answered := make(chan answer, 1)
	call := wallet.Call(func(w *wallet.Wallet) {
		f(w, func(result T, refusal *client.Error) { answered <- answer{result, refusal} })
	})
	if err := c.shell.Post(ctx, call); err != nil {
		return none, err
	}
	select {
	case a := <-answered:
		if a.refusal != nil {
			return none, a.refusal
		}
		return a.result, nil
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func gone(ctx context.Context) func() bool { return func() bool { return ctx.Err() != nil } }

// untilServing returns once the wallet has caught up, or ctx has ended.
func (c core) untilServing(ctx context.Context) {
	for {
		if _, err := c.Present(ctx); err == nil || !node.Sleep(ctx, 50*time.Millisecond) {
			return
		}
	}
}

func (c core) Account(ctx context.Context, address string) (client.Account, error) {
	a, err := ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[client.Account]) { w.Account(address, done) })
	if err == nil && c.bank != nil {
		return c.bankAccount(ctx, a)
	}
	return a, err
}

func (c core) Quote(ctx context.Context, o client.Order) (client.Quote, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[client.Quote]) { w.CheckedQuote(o, done) })
}

func (c core) Pay(ctx context.Context, o client.Order) (client.Payment, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[client.Payment]) {
		if refusal := w.PayFor(gone(ctx), o, done); refusal != nil {
			done(client.Payment{}, refusal)
		}
	})
}

func (c core) Payment(ctx context.Context, sender, key string, final bool) (client.Payment, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[client.Payment]) {
		w.PaymentFor(gone(ctx), sender, key, final, done)
	})
}

func (c core) Trace(ctx context.Context, sender, key string) (client.Payment, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[client.Payment]) { w.Trace(gone(ctx), sender, key, done) })
}

// countOffers waits until a restarted wallet's list is whole.
func (c core) countOffers(ctx context.Context, address string) (int, error) {
	const unknown = -1
	for {
		count, err := ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[int]) {
			if w.RelistedFor(address) {
				done(w.CountOffers(address), nil)
			} else {
				done(unknown, nil)
			}
		})
		if count != unknown {
			return count, err
		}
		if !node.Sleep(ctx, 50*time.Millisecond) {
			return 0, ctx.Err()
		}
	}
}

func (c core) offersTo(ctx context.Context, address string) ([]client.Event, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[[]client.Event]) { done(w.Offers(address), nil) })
}

func (c core) History(ctx context.Context, address string, from uint64, backward bool) (wallet.Page, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[wallet.Page]) { w.History(address, from, backward, done) })
}
