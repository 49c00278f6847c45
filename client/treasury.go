package client

import (
	"context"
	"strconv"
)

// TreasurySuffix follows a connector's name in that of its treasury account on a ledger, as in kenya:savanna-treasury.
// That is an ordinary account with the ledger's provider, through which the connector is paid and pays as a customer does.
const TreasurySuffix = "-treasury"

// Swept is what has gone from a treasury account to its connector's own.
type Swept struct {
	Amount int64 `json:"amount"`
}

// Sweep moves all that a treasury account has free, unless it has an order under way. A connector does this by itself.
func (c *Client) Sweep(ctx context.Context, account string) (Swept, error) {
	return call[Swept](ctx, c, "POST", accountPath(account)+"/sweeps", nil)
}

// A Position is a connector's money on one ledger.
type Position struct {
	Ledger string `json:"ledger"`
	Money  int64  `json:"money,string"` // In its own account, with what payments have locked.
	Floor  int64  `json:"floor,string"`
	// Hourly is how much payments have lately taken out in an hour, less what they have brought in. It is negative if the account is filling.
	Hourly int64 `json:"hourly,string"`
	// Hours is how long the money above the floor will last at that rate. It is nil if the account is not draining.
	Hours  *float64 `json:"hours"`
	Low    bool     `json:"low,omitempty"`    // That is less than the connector's cover.
	Frozen bool     `json:"frozen,omitempty"` // By the ledger's operator.

	Treasury string `json:"treasury,omitempty"` // The address at which anybody can pay it, if it has one here.
	Trouble  string `json:"trouble,omitempty"`  // Why the money that is paid there does not come in.
}

// Positions lists them for each ledger on which the connector trades.
func (d *Desk) Positions(ctx context.Context) ([]Position, error) {
	return call[[]Position](ctx, d.c, "GET", "/treasury", nil)
}

// A Payout is an ordinary payment of a connector's own money. The amounts are as in an Order.
// With neither MaxCost nor MinAmount, it may be a hundredth worse than its quote. An Amount may then cost
// at most a tenth more than it is worth at the connector's own price, and needs a MaxCost if there is no such price.
type Payout struct {
	Key       string `json:"key"`  // The connector pays at most once for a key from one ledger.
	From      string `json:"from"` // A ledger on which it has a treasury account.
	To        string `json:"to"`   // Any address. One with the connector's own name stands for its treasury account there.
	Amount    int64  `json:"amount,omitempty"`
	MaxCost   int64  `json:"max_cost,omitempty"`
	Send      int64  `json:"send,omitempty"`
	MinAmount int64  `json:"min_amount,omitempty"`
	Mode      Mode   `json:"mode,omitempty"`
	Reference string `json:"reference,omitempty"` // The payment's memo.
}

// Quote prices a payout, which then needs no key and no limit.
func (d *Desk) Quote(ctx context.Context, p Payout) (Quote, error) {
	return call[Quote](ctx, d.c, "POST", "/quotes", p)
}

// Pay returns a payout once it has ended, or is pending after a minute. Unless its error is Final, repeat it with the same key.
func (d *Desk) Pay(ctx context.Context, p Payout) (Payment, error) {
	if err := checkText(p.Key, p.Reference); err != nil {
		return Payment{}, err
	}
	return call[Payment](ctx, d.c, "POST", "/payments", p)
}

// Payments reads the history of the connector's treasury account on a ledger, as Client.History does.
func (d *Desk) Payments(ctx context.Context, ledger string, before uint64) (History, error) {
	return call[History](ctx, d.c, "GET", "/treasury/"+segment(ledger)+"/payments?before="+strconv.FormatUint(before, 10), nil)
}
