package client

import (
	"cmp"
	"context"
	"encoding/json"
	"net/url"
	"time"
)

// Parties is the text of a JSON object that says who the sender and the receiver are, such as one of IVMS 101.
type Parties string

func (p Parties) MarshalJSON() ([]byte, error) {
	if p == "" {
		return []byte("null"), nil
	}
	return []byte(p), nil
}

func (p *Parties) UnmarshalJSON(text []byte) error {
	if string(text) != "null" {
		*p = Parties(text)
	}
	return nil
}

// A Fee is what one firm takes for a payment, beyond its rate.
type Fee struct {
	By     string `json:"by"`     // The sender's wallet, or a connector.
	Ledger string `json:"ledger"` // In whose asset the amount is.
	Amount int64  `json:"amount"`
}

// A Tariff is what a provider charges its customers for a payment, in their own asset.
type Tariff struct {
	To          string `json:"to,omitempty"` // The receiver's ledger. If empty, any that has no tariff of its own.
	Fixed       int64  `json:"fixed"`
	BasisPoints int64  `json:"basis_points"`   // Hundredths of a percent of the rest of the cost, rounded up.
	Most        int64  `json:"most,omitempty"` // A cap on the two together, unless zero.
}

// FeesAccount is the provider's account to which those are paid.
const FeesAccount = "provider-fees"

// Tariffs lists the provider's.
func (c *Client) Tariffs(ctx context.Context) ([]Tariff, error) {
	return call[[]Tariff](ctx, c, "GET", "/fees", nil)
}

// SetTariffs replaces them all. An order that has been taken keeps the one that it had.
func (c *Client) SetTariffs(ctx context.Context, all []Tariff) error {
	return c.tell(ctx, "PUT", "/fees", append([]Tariff{}, all...))
}

// AnyLedger stands in a URL for the empty To of a Tariff.
const AnyLedger = "*"

// SetTariff replaces the one for a ledger, whatever others are changing meanwhile, and returns them all.
func (c *Client) SetTariff(ctx context.Context, t Tariff) ([]Tariff, error) {
	return call[[]Tariff](ctx, c, "PUT", "/fees/"+url.PathEscape(cmp.Or(t.To, AnyLedger)), t)
}

// RemoveTariff likewise takes one off the list.
func (c *Client) RemoveTariff(ctx context.Context, to string) ([]Tariff, error) {
	return call[[]Tariff](ctx, c, "DELETE", "/fees/"+url.PathEscape(cmp.Or(to, AnyLedger)), nil)
}

// A NameCheck asks whether a receiver has the name that a sender believes.
type NameCheck struct {
	Sender   string `json:"sender"`
	Receiver string `json:"receiver"`
	Name     string `json:"name"`
}

// A NameResult answers that, and never has the name itself.
type NameResult struct {
	Result string `json:"result"` // match, close_match, no_match, or no_name if the receiver's provider has none to compare.
}

// CheckName asks the receiver's provider.
func (c *Client) CheckName(ctx context.Context, check NameCheck) (NameResult, error) {
	return call[NameResult](ctx, c, "POST", "/name-checks", check)
}

// Received reads a payment that has been made to an account, by its ID.
func (c *Client) Received(ctx context.Context, account, id string) (Payment, error) {
	return call[Payment](ctx, c, "GET", receivedPath(account, id), nil)
}

// SentParties reads a payment's party data, with the salt by which "relay verify" ties that to the receipt. It needs the provider's token, or MayAudit.
func (c *Client) SentParties(ctx context.Context, sender, key string) (json.RawMessage, error) {
	return call[json.RawMessage](ctx, c, "GET", paymentPath(sender, key, "/parties"), nil)
}

// ReceivedParties is the same for the receiver's provider. The ledger's archive is searched from a time, which may be zero.
func (c *Client) ReceivedParties(ctx context.Context, account, id string, from time.Time) (json.RawMessage, error) {
	return call[json.RawMessage](ctx, c, "GET", receivedPath(account, id)+"/parties?from="+from.UTC().Format(time.RFC3339), nil)
}

func receivedPath(account, id string) string {
	return accountPath(account) + "/received/" + segment(id)
}
