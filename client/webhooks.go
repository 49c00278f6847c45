package client

import (
	"context"
	"strconv"
	"time"
)

// A WebhookStatus says how a wallet's webhooks are faring. Counts are of tries, since it started.
type WebhookStatus struct {
	Delivered uint64 `json:"delivered"`
	Failed    uint64 `json:"failed"`
	LastError string `json:"last_error,omitempty"`
	// OwedSince is when the oldest outcome ended that the endpoint has yet to take, if there is one.
	OwedSince time.Time `json:"owed_since,omitzero"`
	// PausedUntil is set while the endpoint has asked for a pause.
	PausedUntil time.Time `json:"paused_until,omitzero"`
}

// Webhooks is that status, and a page of the outcomes that the endpoint has yet to take, oldest first.
type Webhooks struct {
	WebhookStatus
	Owed  []Webhook `json:"owed"`
	After uint64    `json:"after,omitempty"` // Pass it to get the next page. Zero at the end.
}

// A Webhook is one outcome, as it is posted.
type Webhook struct {
	ID   string  `json:"id"`
	Type string  `json:"type"`
	Data Payment `json:"data"`
}

// Webhooks reads the page beyond a cursor, or the first if that is zero. It needs the provider's token.
func (c *Client) Webhooks(ctx context.Context, after uint64) (Webhooks, error) {
	return call[Webhooks](ctx, c, "GET", "/webhooks?after="+strconv.FormatUint(after, 10), nil)
}
