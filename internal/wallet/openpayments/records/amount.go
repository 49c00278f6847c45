package records

import (
	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/protocol"
)

// An Amount is money as Open Payments writes it.
type Amount struct {
	Value int64 `json:"value,string"`
	Asset
}

// An Asset is a unit of money.
type Asset struct {
	Code  string `json:"assetCode"`
	Scale int    `json:"assetScale"`
}

// AssetOf returns a ledger's.
func AssetOf(l *config.Ledger) Asset { return Asset{l.Asset, l.Scale} }

// Of returns so much of an asset.
func (a Asset) Of(value int64) Amount { return Amount{value, a} }

// Check refuses an amount that cannot be paid in an asset. It passes one that is absent.
func (a *Amount) Check(field string, want Asset) error {
	if a != nil && (a.Asset != want || !protocol.Amount(a.Value).Valid()) {
		return call.Invalid("%s must be from 1 to %d, in %s at scale %d", field, protocol.MaxAmount, want.Code, want.Scale)
	}
	return nil
}

func (a Amount) String() string { return client.Decimal(a.Value, a.Scale) + " " + a.Code }
