package api

import (
	"context"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/protocol"
)

// FollowAround is that of package outcomes.
func (c core) FollowAround(ctx context.Context, after uint64, keep func(*client.Payment) bool, take outcomes.Take, around outcomes.Around) error {
	return c.outcomes.FollowAround(ctx, after, keep, take, around)
}

// Present is the cursor up to which the wallet has told of every outcome.
func (c core) Present(ctx context.Context) (uint64, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[uint64]) { done(w.Cursor(), nil) })
}

// Furthest is that of the wallet.
func (c core) Furthest(ctx context.Context) (uint64, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[uint64]) { done(w.Furthest(), nil) })
}

// Era is the one that the wallet's ledger is in.
func (c core) Era(ctx context.Context) (protocol.EraID, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[protocol.EraID]) { done(w.Eras().Current().ID, nil) })
}

// Reopened is that of the wallet.
func (c core) Reopened(ctx context.Context) (uint64, error) {
	return ask(ctx, c, (*wallet.Wallet).Reopened)
}

// Arrears is that of the wallet.
func (c core) Arrears(ctx context.Context) (customer.Arrears, error) {
	return ask(ctx, c, (*wallet.Wallet).Arrears)
}

// Posted is that of the wallet.
func (c core) Posted(ctx context.Context, sender, key string) (bool, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[bool]) { w.Posted(sender, key, done) })
}

// LostAlike reports whether a bank's core has kept a lost payment with a key's likeness.
func (c core) LostAlike(ctx context.Context, account, key string) (bool, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[bool]) { w.LostAlike(account, key, done) })
}

// Eras is that of the wallet.
func (c core) Eras(ctx context.Context) (protocol.Lineage, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[protocol.Lineage]) { done(w.Eras(), nil) })
}

// Resume returns the cursor that a reader who had come as far as another must go on from.
func (c core) Resume(ctx context.Context, after uint64) (uint64, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[uint64]) { done(w.Eras().Resume(after), nil) })
}

// Start is that of the wallet.
func (c core) Start(ctx context.Context, address string, from uint64, since time.Time) (uint64, error) {
	at := protocol.Instant(max(since.UnixMicro(), 0))
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[uint64]) { w.Start(address, from, at, done) })
}

// HistoryUntil is that of the wallet.
func (c core) HistoryUntil(ctx context.Context, address string, from uint64, until time.Time) (wallet.Page, error) {
	at := protocol.Instant(max(until.UnixMicro()+1, 0))
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[wallet.Page]) { w.HistoryUntil(address, from, at, done) })
}
