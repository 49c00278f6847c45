package api

import (
	"context"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/protocol"
)

// This file keeps a customer's calls within its own time as an account's holder.

// outlived refuses a call whose account has changed hands since its token was checked.
func (r *request) outlived() *client.Error {
	_, account, _ := strings.Cut(r.customer, ":")
	if account == "" || holders.Since(r.rows.Peek(), account) == 0 {
		return nil
	}
	return r.ended()
}

// ended refuses a call whose token is no longer in force.
func (r *request) ended() *client.Error {
	switch {
	case r.inForce():
		return nil
	case !r.rows.Serving(), r.inForce(): // The rows may have come back between the two looks.
		return errCatchingUp
	}
	return wallet.Refuse(unauthenticated, "this token has ended")
}

// since returns the last cursor of what a caller may not read. The provider may read every holder's.
func (r *request) since() (uint64, error) {
	_, account, _ := strings.Cut(r.customer, ":")
	if account == "" {
		return 0, nil
	}
	rows := r.rows.Peek()
	if rows.Now() == 0 {
		return 0, errCatchingUp
	} else if refusal := r.outlived(); refusal != nil {
		return 0, refusal
	}
	return holders.Since(rows, account), nil
}

// noteHolder keeps the last cursor of an earlier holder's, for a stream that may outlast the rows.
func (t *telling) noteHolder() {
	if _, account, _ := strings.Cut(t.request.customer, ":"); account != "" {
		if rows := t.request.rows.Peek(); rows.Now() != 0 {
			t.since = holders.Since(rows, account)
		}
	}
}

// take is the feed's, without an earlier holder's outcomes. The news of one may be held up until the account has changed hands.
func (t *telling) take() ([]news, error) {
	events, err := t.feed.take(t.to)
	if t.noteHolder(); t.since != 0 {
		events = slices.DeleteFunc(events, func(e news) bool { return e.Payment.State.Final() && e.change != 0 && e.change <= t.since })
	}
	return events, err
}

var errCatchingUp = wallet.Refuse(protocol.Unavailable, "the wallet is catching up with its ledger")

// askAsHolder is ask for an order, which must not be taken once its account has another holder.
func askAsHolder[T any](r *request, c core, f func(*wallet.Wallet, wallet.Answer[T])) (T, error) {
	return ask(r.Context(), c, func(w *wallet.Wallet, done wallet.Answer[T]) {
		if refusal := r.outlived(); refusal != nil {
			done(*new(T), refusal)
		} else {
			f(w, done)
		}
	})
}

// Ordering is that of the wallet, once that knows.
func (c core) Ordering(ctx context.Context, accounts []string) (map[string]bool, error) {
	return patiently(ctx, func() (map[string]bool, error) {
		return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[map[string]bool]) { done(w.Ordering(accounts)) })
	})
}
