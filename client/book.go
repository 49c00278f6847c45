package client

import (
	"context"
	"io"
	"net/url"
	"strconv"
	"time"
)

// A Book calls a ledger's book, which its operator serves with "relay book serve". Times may be zero, and an until is not included.
// After an error, what a report has written is incomplete.
type Book struct{ c *Client }

// NewBook returns a client that acts with the book's token.
func NewBook(baseURL, token string) *Book { return &Book{New(baseURL, token)} }

// AllowPlainHTTP does what Client.PlainHTTP does, and returns the book. Call it before any other method.
func (b *Book) AllowPlainHTTP() *Book {
	b.c.PlainHTTP = true
	return b
}

// Totals are a whole ledger's. What has been issued, and not redeemed, is all either available or held in escrows.
type Totals struct {
	Ledger    string `json:"ledger"`
	Asset     string `json:"asset"`
	Scale     int    `json:"scale"`
	Issued    int64  `json:"issued,string"`
	Available int64  `json:"available,string"`
	Held      int64  `json:"held,string"`
}

// Totals reads the present ones.
func (b *Book) Totals(ctx context.Context) (Totals, error) {
	return call[Totals](ctx, b.c, "GET", "/totals", nil)
}

// TrialBalance writes, as CSV, every account's balance just before a time, their total, and what had been issued by then.
func (b *Book) TrialBalance(ctx context.Context, at time.Time, to io.Writer) error {
	return b.c.download(ctx, "/trial-balance", url.Values{"at": {at.Format(time.RFC3339Nano)}}, to)
}

// A BookAccount is any account, as its ledger has it.
type BookAccount struct {
	Account    string `json:"account"`
	Available  int64  `json:"available,string"`
	Held       int64  `json:"held,string"`
	Standing   string `json:"standing"`    // active, frozen or closed.
	ByOperator bool   `json:"by_operator"` // The operator has frozen it, whatever its provider has done.
}

// Account reads one.
func (b *Book) Account(ctx context.Context, account string) (BookAccount, error) {
	return call[BookAccount](ctx, b.c, "GET", accountPath(account), nil)
}

// Statement writes, as CSV, all that has moved an account's money in a period, between its opening and closing balances.
func (b *Book) Statement(ctx context.Context, account string, from, until time.Time, to io.Writer) error {
	return b.c.download(ctx, accountPath(account)+"/statement", between(from, until), to)
}

// A JournalEntry is one thing that the operator has done.
type JournalEntry struct {
	Time      time.Time `json:"time"`
	ID        string    `json:"id"`
	Action    string    `json:"action"` // issue, redeem, freeze or unfreeze.
	Account   string    `json:"account"`
	Amount    int64     `json:"amount,omitempty"`
	Reference string    `json:"reference,omitempty"` // Or a freeze's reason.
}

// A JournalPage is some of those, newest first.
type JournalPage struct {
	Entries []JournalEntry `json:"entries"`
	Before  uint64         `json:"before,omitempty"` // Pass it to get the next page. Zero at the end.
}

// Journal reads them from before a cursor, or the latest if that is zero.
func (b *Book) Journal(ctx context.Context, before uint64) (JournalPage, error) {
	return call[JournalPage](ctx, b.c, "GET", "/journal?before="+strconv.FormatUint(before, 10), nil)
}

// JournalCSV writes those of a period, oldest first, each with how much money there then was.
func (b *Book) JournalCSV(ctx context.Context, from, until time.Time, to io.Writer) error {
	return b.c.download(ctx, "/journal.csv", between(from, until), to)
}

// A FreezeOrder keeps new money from leaving an account, or lifts that.
type FreezeOrder struct {
	Key     string `json:"key"` // An account is frozen at most once, and unfrozen at most once, for each.
	Account string `json:"account"`
	Lift    bool   `json:"lift,omitempty"`
	Reason  string `json:"reason"` // For the journal. The account's holder is not shown it.
}

// Freeze returns the account as it then is.
func (b *Book) Freeze(ctx context.Context, f FreezeOrder) (BookAccount, error) {
	if err := checkText(f.Key, f.Reason); err != nil {
		return BookAccount{}, err
	}
	return call[BookAccount](ctx, b.c, "POST", "/freezes", f)
}
