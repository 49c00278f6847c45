package client

import (
	"context"
	"net/url"
)

// MaxUnderWay is the most payments that an UnderWay lists.
const MaxUnderWay = 10_000

// UnderWay has the outgoing payments that are pending, newest first. A history has only those that have ended.
type UnderWay struct {
	Payments []Payment `json:"payments"`
	Count    int       `json:"count"` // Of all of them, listed or not.
}

// UnderWay lists an account's pending payments, or if that is empty all that the token may see.
func (c *Client) UnderWay(ctx context.Context, account string) (UnderWay, error) {
	return call[UnderWay](ctx, c, "GET", "/payments?account="+url.QueryEscape(account), nil)
}
