package client

import (
	"context"
	"slices"
)

// A List has either the only names that are allowed, or those that are refused. With neither it allows all, and an empty Allow allows none.
type List struct {
	Allow  []string `json:"allow,omitzero"`
	Refuse []string `json:"refuse,omitzero"`
}

// Allows reports whether a name passes the list.
func (l *List) Allows(name string) bool {
	return (l.Allow == nil || slices.Contains(l.Allow, name)) && !slices.Contains(l.Refuse, name)
}

// Counterparties are those through whom a provider lets its customers' payments go.
type Counterparties struct {
	Connectors List `json:"connectors"`
	Transit    List `json:"transit"` // Ledgers between the sender's and the receiver's.
}

// Counterparties reads the provider's lists.
func (c *Client) Counterparties(ctx context.Context) (Counterparties, error) {
	return call[Counterparties](ctx, c, "GET", "/counterparties", nil)
}

// SetConnectors replaces one of them, and returns both. No money is locked on a route that breaks it once this has returned.
func (c *Client) SetConnectors(ctx context.Context, l List) (Counterparties, error) {
	return call[Counterparties](ctx, c, "PUT", "/counterparties/connectors", l)
}

// SetTransit replaces the other.
func (c *Client) SetTransit(ctx context.Context, l List) (Counterparties, error) {
	return call[Counterparties](ctx, c, "PUT", "/counterparties/transit", l)
}

// Wallets reads the list of those whose payments a connector carries.
func (d *Desk) Wallets(ctx context.Context) (List, error) {
	return call[List](ctx, d.c, "GET", "/wallets", nil)
}

// SetWallets replaces that on one node. A connector with a standby must be told at both.
func (d *Desk) SetWallets(ctx context.Context, l List) (List, error) {
	return call[List](ctx, d.c, "PUT", "/wallets", l)
}
