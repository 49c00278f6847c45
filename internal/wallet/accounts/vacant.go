package accounts

import (
	"context"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/holders"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file tells a repeated hand-over from the next one. Only the ledger's history can, and where that is out of reach it counts as the next.

// maxAuditPages bounds the search for an opening, which as a rule is on the first.
const maxAuditPages = 256

// vacant finds those of some accounts that nobody has had since they were last handed over.
func (o *Office) vacant(ctx context.Context, all []*target) (map[string]bool, error) {
	rows := o.rows.Peek()
	var asked []*target
	var reads []wire.Value
	for _, t := range all {
		// A pooled holder leaves no opening, and a restore may have lost its payments for now.
		if since := holders.Since(rows, t.account); since != 0 && !(t.pooled && rows.Restored()) {
			asked, reads = append(asked, t), append(reads, &protocol.History{Account: t.account, From: since, Limit: 1})
		}
	}
	replies, err := o.wallet.AskAll(ctx, reads...)
	if err != nil {
		return nil, err
	}
	vacant, unopened := map[string]bool{}, map[uint64]map[string]string{}
	for i, t := range asked {
		page, _ := replies[i].Body.(*protocol.Page)
		switch since := holders.Since(rows, t.account); {
		case page == nil || page.More || len(page.Escrows) > 0:
		case t.pooled:
			vacant[t.account] = true
		case unopened[since] == nil:
			unopened[since] = map[string]string{o.address(t.account): t.account}
		default:
			unopened[since][o.address(t.account)] = t.account
		}
	}
	for since, some := range unopened {
		if err := o.dropOpened(ctx, since, some); err != nil {
			return nil, err
		}
		for _, account := range some {
			vacant[account] = true
		}
	}
	return vacant, nil
}

// dropOpened leaves only the addresses that the audit log shows not to have been opened, at a cursor or since.
func (o *Office) dropOpened(ctx context.Context, since uint64, accounts map[string]string) (err error) {
	for n, page := 0, (&protocol.Page{Next: since - 1, More: true}); page.More && len(accounts) > 0; n++ {
		page, err = ask[*protocol.Page](ctx, o, &protocol.History{Account: client.Float, From: page.Next, Limit: customer.PageSize})
		if why := wallet.RefusalOf(err); why == protocol.Archived || why == protocol.TooOld || n == maxAuditPages {
			clear(accounts)
			return nil
		} else if err != nil {
			return err
		}
		for i := range page.Escrows {
			if deed, _ := customer.DeedIn(&page.Escrows[i]); deed.Action == string(client.Open) || deed.Action == string(client.Reopen) {
				delete(accounts, deed.Subject)
			}
		}
	}
	return nil
}
