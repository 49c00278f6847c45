package client

import "context"

// A Repost says up to which cursor a bank's core has every payment.
type Repost struct {
	After uint64 `json:"after"`
	More  bool   `json:"more,omitempty"` // Payments have ended after it.
}

// Repost has the wallet tell its bank's core again of the payments that ended after a cursor, as a core needs that has been restored.
// It goes on for a few seconds, so call it again for as long as there is more. It needs the provider's token.
func (c *Client) Repost(ctx context.Context, after uint64) (Repost, error) {
	return call[Repost](ctx, c, "POST", "/bank/reposts", Repost{After: after})
}

// PooledOrders lists every order of a pooled account that has not ended, even if it has not been answered. A core that has been
// restored may have approved any of them. If this is read before a Repost, no payment is missing from both. It needs the provider's token.
func (c *Client) PooledOrders(ctx context.Context) ([]Payment, error) {
	list, err := call[UnderWay](ctx, c, "GET", "/bank/orders", nil)
	return list.Payments, err
}

// A BankStatus says how a wallet's requests to its bank's core have fared since it started.
type BankStatus struct {
	Answered  uint64 `json:"answered"`
	Failed    uint64 `json:"failed"`
	LastError string `json:"last_error,omitempty"`
	Posted    uint64 `json:"posted"` // The core has every payment that ended up to this cursor.
	Breaks    uint64 `json:"breaks"` // Payments that the core has as paid, and a restored ledger as failed.
	// Difference is how much more the core's books have in the pool than the ledger has.
	Difference int64 `json:"difference"`
}
