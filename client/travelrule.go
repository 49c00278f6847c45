package client

import (
	"context"
	"io"
	"time"
)

// An Originator is what a provider has verified about an account's holder.
type Originator struct {
	Account string `json:"account"`
	// Parties is a JSON object of up to 1,024 bytes with a member "originator". Its members go into the party
	// data of every payment from the account, in place of any that the order has. If empty, the data is removed.
	Parties Parties `json:"parties"`
}

// Identify replaces that for up to MaxBatch accounts. An order that has been taken keeps what it had.
func (c *Client) Identify(ctx context.Context, all ...Originator) error {
	return c.tell(ctx, "PUT", "/originators", all)
}

// Originator reads an account's.
func (c *Client) Originator(ctx context.Context, account string) (Originator, error) {
	return call[Originator](ctx, c, "GET", accountPath(account)+"/originator", nil)
}

// A TravelRule says what a provider asks of outgoing payments.
type TravelRule struct {
	// Required refuses an order as no_originator unless Identify, or the provider's core, has given data about its sender.
	Required bool `json:"required"`
}

// TravelRule reads the provider's.
func (c *Client) TravelRule(ctx context.Context) (TravelRule, error) {
	return call[TravelRule](ctx, c, "GET", "/travel-rule", nil)
}

// SetTravelRule replaces that.
func (c *Client) SetTravelRule(ctx context.Context, rule TravelRule) error {
	return c.tell(ctx, "PUT", "/travel-rule", rule)
}

// TravelRuleExport writes, as CSV, each payment that was paid from one time until just before another, with its parties, amounts
// and route. Either time may be zero. Its last line has the count. After an error, what was written is incomplete.
func (c *Client) TravelRuleExport(ctx context.Context, from, until time.Time, to io.Writer) error {
	return c.download(ctx, "/travel-rule/export", between(from, until), to)
}
