package accounts

import (
	"context"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file names the holder that a reopening brings. Only the ledger's history can tell a repeat
// from the next reopening, and where that is out of reach it counts as the next.

// maxAuditPages bounds the search for an opening, which as a rule is on the first.
const maxAuditPages = 256

// reopen hands over some closed accounts.
func (o *Office) reopen(ctx context.Context, all []*target) error {
	return o.handOver(ctx, all, o.nameByOpenings)
}

// nameByOpenings keeps the number of an account that nobody has had since it was last handed over.
func (o *Office) nameByOpenings(ctx context.Context, all []*target) error {
	rows := o.rows.Peek()
	var asked []*target
	var reads []wire.Value
	for _, t := range all {
		t.next = holders.Of(rows, t.account).Next()
		if since := holders.Since(rows, t.account); since != 0 {
			asked, reads = append(asked, t), append(reads, &protocol.History{Account: t.account, From: since, Limit: 1})
		}
	}
	replies, err := o.wallet.AskAll(ctx, reads...)
	if err != nil {
		return err
	}
	unopened := map[uint64]map[string]*target{}
	for i, t := range asked {
		if page, _ := replies[i].Body.(*protocol.Page); page != nil && !page.More && len(page.Escrows) == 0 {
			since := holders.Since(rows, t.account)
			if unopened[since] == nil {
				unopened[since] = map[string]*target{}
			}
			unopened[since][o.address(t.account)] = t
		}
	}
	for since, some := range unopened {
		if err := o.dropOpened(ctx, since, some); err != nil {
			return err
		}
		for _, t := range some {
			t.next = holders.Of(rows, t.account)
		}
	}
	return nil
}

// dropOpened leaves only the addresses that the audit log shows not to have been opened, at a cursor or since.
func (o *Office) dropOpened(ctx context.Context, since uint64, accounts map[string]*target) (err error) {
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
