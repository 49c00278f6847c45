package api

import (
	"context"

	"example.com/relay/client"
	"example.com/relay/internal/migrate"
	"example.com/relay/internal/wallet/openpayments/resources"
)

// Bill implements resources.Elsewhere, for those that an earlier release left only on the ledger.
func (c core) Bill(ctx context.Context, secret []byte, id string) (*resources.Bill, uint64, error) {
	return (&migrate.Rows{Peek: c.rows.Peek, Ask: c.AskLedger}).InscribedBill(ctx, secret, id)
}

// Ended implements resources.Elsewhere.
func (c core) Ended(ctx context.Context, address string, after uint64) ([]client.Event, uint64, bool, error) {
	page, err := c.History(ctx, address, after, false)
	return page.Events, page.Next, page.More, err
}
