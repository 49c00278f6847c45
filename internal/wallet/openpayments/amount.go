package openpayments

import (
	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// An amount is money as Open Payments writes it.
type amount struct {
	Value int64 `json:"value,string"`
	asset
}

type asset struct {
	Code  string `json:"assetCode"`
	Scale int    `json:"assetScale"`
}

func assetOf(l *config.Ledger) asset { return asset{l.Asset, l.Scale} }

// check passes an amount that is absent.
func (a *amount) check(field string, want asset) error {
	if a != nil && (a.asset != want || !protocol.Amount(a.Value).Valid()) {
		return invalid("%s must be from 1 to %d, in %s at scale %d", field, protocol.MaxAmount, want.Code, want.Scale)
	}
	return nil
}

func (a amount) String() string { return client.Decimal(a.Value, a.Scale) + " " + a.Code }
