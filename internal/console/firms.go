package console

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file is behind the pages of a treasurer, a ledger's operator, a compliance officer and a support desk.

func (c *Console) firmHandlers() map[string]handler {
	return map[string]handler{
		"GET /api/positions": c.atDesk(func(d *client.Desk, r *http.Request, _ client.Days) (any, error) { return d.Positions(r.Context()) }),
		"GET /api/served":    c.atDesk(func(d *client.Desk, r *http.Request, _ client.Days) (any, error) { return d.Wallets(r.Context()) }),
		"GET /api/treasury": c.atDesk(func(d *client.Desk, r *http.Request, _ client.Days) (any, error) {
			return d.Payments(r.Context(), r.FormValue("ledger"), 0)
		}),

		"GET /api/journal":      c.atBook(func(b *client.Book, r *http.Request, _ string) (any, error) { return b.Journal(r.Context(), 0) }),
		"GET /api/book-account": c.atBook(func(b *client.Book, r *http.Request, at string) (any, error) { return b.Account(r.Context(), at) }),
		"POST /api/book-freeze": c.atBook(freeze),
		"GET /api/trial-balance": c.atBook(func(b *client.Book, r *http.Request, _ string) (any, error) {
			return forDays(r, func(ctx context.Context, _, until time.Time, to io.Writer) error {
				return b.TrialBalance(ctx, until, to)
			})
		}),
		"GET /api/book-statement": c.atBook(func(b *client.Book, r *http.Request, at string) (any, error) {
			return forDays(r, func(ctx context.Context, from, until time.Time, to io.Writer) error {
				return b.Statement(ctx, at, from, until, to)
			})
		}),

		"GET /api/counterparties": c.atWallet(func(w *client.Client, r *http.Request, _ string) (any, error) { return w.Counterparties(r.Context()) }),
		"GET /api/travel-rule":    c.atWallet(func(w *client.Client, r *http.Request, _ string) (any, error) { return w.TravelRule(r.Context()) }),
		"GET /api/originator":     c.atWallet(func(w *client.Client, r *http.Request, at string) (any, error) { return w.Originator(r.Context(), at) }),
		"POST /api/connectors": posting(c, func(w *client.Client, ctx context.Context, _ string, l client.List) (client.Counterparties, error) {
			return w.SetConnectors(ctx, l)
		}),
		"POST /api/transit": posting(c, func(w *client.Client, ctx context.Context, _ string, l client.List) (client.Counterparties, error) {
			return w.SetTransit(ctx, l)
		}),
		"POST /api/travel-rule": posting(c, func(w *client.Client, ctx context.Context, _ string, rule client.TravelRule) (struct{}, error) {
			return struct{}{}, w.SetTravelRule(ctx, rule)
		}),
		"POST /api/originator": posting(c, func(w *client.Client, ctx context.Context, at string, data struct{ Text string }) (struct{}, error) {
			if !json.Valid([]byte(data.Text)) {
				return struct{}{}, wallet.Refuse(protocol.Malformed, `write it as JSON, like {"originator": {"name": "Amina Otieno"}}`)
			}
			return struct{}{}, w.Identify(ctx, client.Originator{Account: at, Parties: client.Parties(data.Text)})
		}),
		"GET /api/transmittals": c.atWallet(func(w *client.Client, r *http.Request, _ string) (any, error) { return forDays(r, w.TravelRuleExport) }),

		"GET /api/find":    c.atWallet(find),
		"GET /api/history": c.atWallet(search),
		"GET /api/statement": c.atWallet(func(w *client.Client, r *http.Request, at string) (any, error) {
			return forDays(r, func(ctx context.Context, from, until time.Time, to io.Writer) error {
				return w.FullStatement(ctx, at, from, until, to)
			})
		}),
	}
}

func (c *Console) atBook(call func(b *client.Book, r *http.Request, at string) (any, error)) handler {
	return func(r *http.Request) (any, error) {
		at := r.URL.Query().Get("at")
		ledger, _, _ := strings.Cut(at, ":")
		if b := c.books[ledger]; b != nil {
			return call(b, r, at)
		}
		return nil, wallet.Refuse(protocol.NotAuthorized, "this console has no token for the book of %q", ledger)
	}
}

func freeze(b *client.Book, r *http.Request, _ string) (any, error) {
	var order client.FreezeOrder
	if err := json.NewDecoder(r.Body).Decode(&order); err != nil {
		return nil, wallet.Refuse(protocol.Malformed, "the request cannot be read: %v", err)
	}
	return b.Freeze(r.Context(), order)
}

// days reads a first and a last day in UTC, of which either may be left out. A period that has yet to end has no until.
func days(r *http.Request) (from, until time.Time, _ error) {
	for name, into := range map[string]*time.Time{"first": &from, "last": &until} {
		var err error
		if text := r.FormValue(name); text != "" {
			if *into, err = time.Parse(time.DateOnly, text); err != nil {
				return from, until, wallet.Refuse(protocol.Malformed, "choose a day")
			}
		}
	}
	if !until.IsZero() && until.Before(from) {
		return from, until, wallet.Refuse(protocol.Malformed, "the period ends before it begins")
	}
	if end := until.AddDate(0, 0, 1); !until.IsZero() && end.Before(time.Now()) {
		return from, end, nil
	}
	return from, time.Time{}, nil
}

func forDays(r *http.Request, write func(ctx context.Context, from, until time.Time, to io.Writer) error) (any, error) {
	from, until, err := days(r)
	return sheet(func(ctx context.Context, to io.Writer) error { return write(ctx, from, until, to) }), err
}

func find(w *client.Client, r *http.Request, at string) (any, error) {
	if !strings.Contains(at, ":") {
		at = ""
	}
	return w.Find(r.Context(), at, r.FormValue("id"))
}

func search(w *client.Client, r *http.Request, at string) (_ any, err error) {
	f := client.Filter{Counterparty: r.FormValue("with")}
	f.Least, _ = strconv.ParseInt(r.FormValue("least"), 10, 64) // The page has read them.
	f.Most, _ = strconv.ParseInt(r.FormValue("most"), 10, 64)
	if f.From, f.Until, err = days(r); err != nil {
		return nil, err
	}
	return w.Search(r.Context(), at, f, 0)
}
