package client

import (
	"context"
	"io"
	"net/url"
	"time"
)

// A Desk calls a connector's desk, which its admin endpoint serves.
type Desk struct{ c *Client }

// NewDesk returns a client that acts with the desk's token.
func NewDesk(baseURL, token string) *Desk { return &Desk{New(baseURL, token)} }

// AllowPlainHTTP does what Client.PlainHTTP does, and returns the desk. Call it before any other method.
func (d *Desk) AllowPlainHTTP() *Desk {
	d.c.PlainHTTP = true
	return d
}

// A Price is for one of a connector's pairs. To pay x on To, it asks ceil(x × Rate[0] ÷ Rate[1]) + Fee on From.
type Price struct {
	From    string    `json:"from"`
	To      string    `json:"to"`
	Rate    []uint64  `json:"rate"`
	Price   string    `json:"price,omitempty"`   // In whole units, as in "0.88 KES per JPY". A feed has this or Rate, and an answer both.
	Fee     *int64    `json:"fee,omitempty"`     // The pair's own if it is left out.
	Largest int64     `json:"largest,omitempty"` // The most that one payment may be on To. It can only lower the pair's own.
	Expires time.Time `json:"expires,omitzero"`  // In an answer, if the price was fed.
}

// A Feed sets some prices, all or none, for a time.
type Feed struct {
	Prices []Price `json:"prices"`
	ForMS  int64   `json:"for_ms"`
}

// Prices returns those that are offered now.
func (d *Desk) Prices(ctx context.Context) ([]Price, error) {
	return call[[]Price](ctx, d.c, "GET", "/prices", nil)
}

// Feed returns all the prices that are then offered.
func (d *Desk) Feed(ctx context.Context, f Feed) ([]Price, error) {
	return call[[]Price](ctx, d.c, "PUT", "/prices", f)
}

// A Transfer takes money out of a connector's account, to another on the same ledger.
type Transfer struct {
	Key    string `json:"key"` // Money moves once for a key on one ledger.
	To     string `json:"to"`
	Amount int64  `json:"amount"`
	// Reference is shown to both sides, in statements and in trades.
	Reference string `json:"reference,omitempty"`
}

// Transfer returns nil once the money has moved. Unless its error is Final, repeat it with the same key.
func (d *Desk) Transfer(ctx context.Context, t Transfer) error {
	if err := checkText(t.Key, t.Reference); err != nil {
		return err
	}
	return d.c.tell(ctx, "POST", "/transfers", t)
}

// Days are those from First to Last, in UTC, written as 2030-01-31. Either is today if it is empty.
type Days struct{ First, Last string }

func (d Days) query() url.Values { return url.Values{"first": {d.First}, "last": {d.Last}} }

// Trades writes every movement of the connector's money on some days as CSV, the newest first.
func (d *Desk) Trades(ctx context.Context, days Days, to io.Writer) error {
	return d.c.download(ctx, "/trades.csv", days.query(), to)
}

// Profit is one pair's trade on one day.
type Profit struct {
	Day      string `json:"day"`
	From     string `json:"from"`
	To       string `json:"to"`
	Trades   int64  `json:"trades"`
	Received int64  `json:"received,string"` // On From.
	Owed     int64  `json:"owed,string"`     // On From, in escrows that are still held.
	Paid     int64  `json:"paid,string"`     // On To.
	// Profit is on From: what was received or is owed, less the worth of what was paid. It is nil if no rate is known to value that by.
	Profit *int64 `json:"profit,string"`
	// Estimated says that some of the day's trades have no record of their rate, which was inferred from their amounts.
	Estimated bool `json:"estimated,omitempty"`
}

// Profit values payouts at the rates given, each written as kenya/japan=87/1. Where none is,
// it takes the rate midway between those at which the two directions traded on that day.
func (d *Desk) Profit(ctx context.Context, days Days, rates ...string) ([]Profit, error) {
	query := days.query()
	query["rate"] = rates
	return call[[]Profit](ctx, d.c, "GET", "/profit?"+query.Encode(), nil)
}

// ProfitCSV writes what Profit returns.
func (d *Desk) ProfitCSV(ctx context.Context, days Days, to io.Writer, rates ...string) error {
	query := days.query()
	query["rate"] = rates
	return d.c.download(ctx, "/profit.csv", query, to)
}
