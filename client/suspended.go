package client

import (
	"context"
	"net/url"
	"slices"
)

// Suspended is something from before the ledger was restored that does not work until its account's holder or the provider confirms
// it: automatic acceptance, or an Open Payments grant, key or open bill. It may have been ended in what the restore lost.
type Suspended struct {
	ID          string `json:"id"` // It is a word such as "auto-accept", which has no account, or starts with "grant/", "key/" or "bill/".
	Account     string `json:"account"`
	Description string `json:"description"`
}

// A SuspendedPage is a part of a list of those. It may be empty though there are more.
type SuspendedPage struct {
	Items []Suspended `json:"items"`
	Next  string      `json:"next,omitempty"` // Where to go on from, if there may be more.
}

// Suspended lists what waits to be confirmed at an account, or at all that the token acts for if that is empty.
func (c *Client) Suspended(ctx context.Context, account string) ([]Suspended, error) {
	all := []Suspended{}
	for after := ""; ; {
		page, err := call[SuspendedPage](ctx, c, "GET", "/suspended?"+url.Values{"account": {account}, "after": {after}}.Encode(), nil)
		if all, after = append(all, page.Items...), page.Next; err != nil || after == "" {
			return all, err
		}
	}
}

// Confirm puts suspended things back in force, by their IDs, and returns how many of them still exist. It is safe to repeat.
func (c *Client) Confirm(ctx context.Context, ids ...string) (found int, _ error) {
	return c.ConfirmAt(ctx, "", ids...)
}

// ConfirmAt is Confirm, but refuses what is not of an account, unless that is empty.
func (c *Client) ConfirmAt(ctx context.Context, account string, ids ...string) (found int, _ error) {
	for some := range slices.Chunk(ids, MaxBatch) {
		n, err := call[int](ctx, c, "POST", "/suspended/confirm?account="+url.QueryEscape(account), some)
		if found += n; err != nil {
			return found, err
		}
	}
	return found, nil
}
