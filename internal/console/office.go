package console

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file is behind a provider's and a connector's own pages.

// A sheet is an answer that is written as CSV, for as long as that takes.
type sheet func(context.Context, io.Writer) error

func (c *Console) officeHandlers() map[string]handler {
	return map[string]handler{
		"GET /api/accounts": c.atWallet(func(w *client.Client, r *http.Request, _ string) (any, error) {
			return w.Accounts(r.Context(), r.FormValue("after"))
		}),
		"GET /api/account":   c.atWallet(func(w *client.Client, r *http.Request, at string) (any, error) { return w.Account(r.Context(), at) }),
		"GET /api/under-way": c.atWallet(func(w *client.Client, r *http.Request, at string) (any, error) { return w.UnderWay(r.Context(), at) }),
		"GET /api/audit":     c.atWallet(func(w *client.Client, r *http.Request, _ string) (any, error) { return w.Audit(r.Context(), 0) }),
		"GET /api/tokens":    c.atWallet(func(w *client.Client, r *http.Request, _ string) (any, error) { return w.Tokens(r.Context(), "") }),
		"GET /api/export":    c.atWallet(export),
		"POST /api/revoke": c.atWallet(func(w *client.Client, r *http.Request, _ string) (any, error) {
			return struct{}{}, w.RevokeToken(r.Context(), r.FormValue("name"))
		}),
		"POST /api/accounts": posting(c, func(w *client.Client, ctx context.Context, _ string, change client.AccountChange) (client.ChangeResult, error) {
			return w.ChangeAccounts(ctx, change)
		}),
		"POST /api/deposit":  posting(c, (*client.Client).Deposit),
		"POST /api/withdraw": posting(c, (*client.Client).Withdraw),

		"GET /api/prices": c.atDesk(func(d *client.Desk, r *http.Request, _ client.Days) (any, error) { return d.Prices(r.Context()) }),
		"GET /api/profit": c.atDesk(func(d *client.Desk, r *http.Request, days client.Days) (any, error) {
			return d.Profit(r.Context(), days)
		}),
		"GET /api/trades": c.atDesk(func(d *client.Desk, _ *http.Request, days client.Days) (any, error) {
			return sheet(func(ctx context.Context, to io.Writer) error { return d.Trades(ctx, days, to) }), nil
		}),
	}
}

// atWallet calls the wallet of the ledger or the account that a request names.
func (c *Console) atWallet(call func(w *client.Client, r *http.Request, at string) (any, error)) handler {
	return func(r *http.Request) (any, error) {
		at := r.URL.Query().Get("at")
		w, err := c.walletOf(at)
		if err != nil {
			return nil, err
		}
		return call(w, r, at)
	}
}

func posting[Body, Result any](c *Console, call func(*client.Client, context.Context, string, Body) (Result, error)) handler {
	return c.atWallet(func(w *client.Client, r *http.Request, at string) (any, error) {
		var body Body
		if err := json.NewDecoder(r.Body).Decode(&body); err != nil {
			return nil, wallet.Refuse(protocol.Malformed, "the request cannot be read: %v", err)
		}
		return call(w, r.Context(), at, body)
	})
}

func export(w *client.Client, r *http.Request, _ string) (any, error) {
	day, err := time.Parse(time.DateOnly, r.FormValue("day"))
	if err != nil {
		return nil, wallet.Refuse(protocol.Malformed, "choose a day")
	}
	period := client.Period{From: day}
	if end := day.AddDate(0, 0, 1); end.Before(time.Now()) {
		period.Until = end
	}
	return sheet(func(ctx context.Context, to io.Writer) error { return w.Export(ctx, period, to) }), nil
}

// atDesk calls the node of a connector that was last seen active.
func (c *Console) atDesk(call func(*client.Desk, *http.Request, client.Days) (any, error)) handler {
	return func(r *http.Request) (any, error) {
		name := r.FormValue("at")
		active := c.look().activeURL(name)
		for i, endpoint := range c.admins[name] {
			if endpoint.URL == active || i == len(c.admins[name])-1 {
				return call(deskAt(endpoint), r, client.Days{First: r.FormValue("first")})
			}
		}
		return nil, wallet.Refuse(protocol.NotAuthorized, "this console has no token for %q", name)
	}
}

// writeSheet breaks the connection if an error comes too late to be told, so that a part is never saved as the whole.
func writeSheet(ctx context.Context, w http.ResponseWriter, write sheet) error {
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	to := &begun{Writer: w}
	err := write(ctx, to)
	if err != nil && to.written {
		panic(http.ErrAbortHandler)
	}
	return err
}

type begun struct {
	io.Writer
	written bool
}

func (b *begun) Write(p []byte) (int, error) {
	b.written = true
	return b.Writer.Write(p)
}
