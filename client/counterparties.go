package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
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

// MaxListed bounds the names in a List.
const MaxListed = 2000

// Check refuses a list that is malformed, or that adds a name which known does not know. One that the old list has may stay, though its firm has left.
func (l *List) Check(old List, what string, known func(name string) bool) error {
	refuse := func(code, format string, args ...any) error {
		return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
	}
	names := slices.Concat(l.Allow, l.Refuse)
	switch {
	case l.Allow != nil && len(l.Refuse) > 0:
		return refuse("malformed", "give allow or refuse, and not both")
	case len(names) > MaxListed:
		return refuse("malformed", "a list may have at most %d names", MaxListed)
	}
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			return refuse("malformed", "%.80q is named twice", name)
		} else if !known(name) && !slices.Contains(old.Allow, name) && !slices.Contains(old.Refuse, name) {
			return refuse("not_found", "the directory has no %s %.80q", what, name)
		}
	}
	return nil
}

// String says whom it allows.
func (l List) String() string {
	switch {
	case len(l.Allow) > 0:
		return "only " + strings.Join(l.Allow, ", ")
	case l.Allow != nil:
		return "none"
	case len(l.Refuse) > 0:
		return "all but " + strings.Join(l.Refuse, ", ")
	}
	return "all"
}
