package client

import (
	"context"
	"io"
	"net/url"
	"strconv"
	"time"
)

// A Timeline says what an outgoing payment did before and between its attempts. Its hops have the rest.
type Timeline struct {
	Ordered time.Time `json:"ordered,omitzero"` // When the wallet took it, if that is known.
	// Waits are kept only in the wallet's memory, for its latest few thousand payments that have had any.
	Waits []Wait `json:"waits,omitempty"`
}

// A Wait is a time for which a payment could not go on.
type Wait struct {
	For   string    `json:"for"`          // In words.
	By    string    `json:"by,omitempty"` // Who was awaited, if that is known.
	From  time.Time `json:"from"`
	Until time.Time `json:"until,omitzero"` // Zero while it lasts.
}

// Find reads the payments that have an ID, which a statement or a receipt shows: one, or two if both its ends are the caller's.
// The account may be empty, for all that the token can read.
func (c *Client) Find(ctx context.Context, account, id string) ([]Payment, error) {
	return c.FindBetween(ctx, account, id, time.Time{}, time.Time{})
}

// FindBetween is Find for a payment that ended in a period, either end of which may be zero. It is quick however old that is.
func (c *Client) FindBetween(ctx context.Context, account, id string, from, until time.Time) ([]Payment, error) {
	query := Filter{From: from, Until: until}.query()
	if account != "" {
		query.Set("account", account)
	}
	return call[[]Payment](ctx, c, "GET", "/payments/"+segment(id)+"?"+query.Encode(), nil)
}

// A Filter picks some of an account's ended payments. What is zero picks all.
type Filter struct {
	From, Until  time.Time // Until is not included.
	Least, Most  int64     // What the account paid or was paid, or was to be, in its own asset.
	Counterparty string    // An address, or only a ledger.
}

// Search is History for the payments that a filter picks.
func (c *Client) Search(ctx context.Context, account string, f Filter, before uint64) (History, error) {
	query := f.query()
	query.Set("before", strconv.FormatUint(before, 10))
	return call[History](ctx, c, "GET", accountPath(account)+"/history?"+query.Encode(), nil)
}

func (f Filter) query() url.Values {
	query := url.Values{}
	for name, t := range map[string]time.Time{"from": f.From, "until": f.Until} {
		if !t.IsZero() {
			query.Set(name, t.Format(time.RFC3339Nano))
		}
	}
	for name, amount := range map[string]int64{"least": f.Least, "most": f.Most} {
		if amount != 0 {
			query.Set(name, strconv.FormatInt(amount, 10))
		}
	}
	if f.Counterparty != "" {
		query.Set("counterparty", f.Counterparty)
	}
	return query
}

// FullStatement is Statement with the running balance and the marks on returned payments, and with two more lines, whose states
// are "opening" and "closing". An account that a bank's core keeps has no balances here.
func (c *Client) FullStatement(ctx context.Context, account string, from, until time.Time, to io.Writer) error {
	query := between(from, until)
	query.Set("balances", "true")
	return c.download(ctx, accountPath(account)+"/statement", query, to)
}

func between(from, until time.Time) url.Values {
	return url.Values{"from": {from.Format(time.RFC3339Nano)}, "until": {until.Format(time.RFC3339Nano)}}
}
