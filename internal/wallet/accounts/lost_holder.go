package accounts

import (
	"context"
	"slices"
	"strconv"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/halt"
	"example.com/relay/internal/wallet/holders"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file repeats a change of holder that a restore has lost, once the account has both holders' payments back.
// No node knows which are whose, so the provider names the new holder's. The account is not emptied, since its money is that holder's.

// namedRows has a row for each ID that has been named so. It has that holder's Since, and tells a repeat from the next change.
const namedRows = "accounts/named/"

func namedKey(account, id string) string {
	return namedRows + protocol.Digest("named entry", &account, &id).String()
}

func checkTheirs(by string, c *client.AccountChange) *client.Error {
	switch {
	case len(c.Theirs) == 0:
	case c.Action != client.Reopen && c.Action != client.Close, len(c.Accounts) != 1, len(c.Theirs) > client.MaxBatch, slices.Contains(c.Theirs, ""):
		return wallet.Refuse(protocol.Malformed, "theirs has up to %d IDs, and goes with the reopening of one account, or the closing of a pooled one", client.MaxBatch)
	case by != Provider:
		return wallet.Refuse(protocol.NotAuthorized, "no named token may give an account away with its money")
	}
	return nil
}

func (o *Office) repeatHandOver(ctx context.Context, deed customer.Deed, t *target, theirs []string) error {
	all := []*target{t}
	if err := o.judgeLost(ctx, client.Action(deed.Action), t); err != nil || t.refusal != nil {
		return err
	}
	rows, begun := o.rows.Peek(), false
	for _, id := range theirs {
		row, named := rows.Get(namedKey(t.account, id))
		if begun = begun || named; named && string(row.Value) != strconv.FormatUint(holders.Since(rows, t.account), 10) {
			t.repeat = true // The account has changed hands again since.
			return ctx.Err()
		}
	}
	if err := o.begin(ctx, deed.By); err != nil {
		return err
	}
	present, err := ask[*protocol.Balances](ctx, o, new(protocol.ListAccounts))
	if err != nil {
		return err
	}
	cursors, err := o.cursorsOf(ctx, t.account, theirs)
	if err != nil {
		return err
	}
	adopt := func(tx *state.Tx) {
		for _, id := range theirs {
			tx.Put(namedKey(t.account, id), strconv.AppendUint(nil, holders.Since(tx.View, t.account), 10))
		}
		for _, cursor := range cursors {
			holders.Adopt(tx, t.account, cursor)
		}
	}
	if begun {
		err = refusalOfRows(o.rows.Do(ctx, func(tx *state.Tx) error { adopt(tx); return nil }))
	} else {
		err = o.forgetHolders(ctx, all, func(tx *state.Tx, account string) { o.beginHolder(tx, account, present.Cursor); adopt(tx) })
	}
	if err == nil {
		err = o.saveNames(ctx, all)
	}
	if err != nil {
		return err
	}
	return o.command(ctx, deed, all)
}

// judgeLost refuses while any payment of the last holder's may yet come back, since that would pass for the next one's.
func (o *Office) judgeLost(ctx context.Context, action client.Action, t *target) error {
	switch rows := o.rows.Peek(); {
	case t.refusal != nil:
		return nil
	case rows.Now() == 0:
		return errCatchingUp
	case !halt.InForce(rows), action == client.Close && !t.pooled:
		t.refusal = wallet.Refuse(protocol.Unsupported, "theirs is only for a reopening, or a pooled account's closing, that is repeated before freezes are confirmed")
		return nil
	}
	if !t.pooled {
		if b, err := ask[*protocol.Balance](ctx, o, &protocol.GetBalance{Account: t.account}); err != nil {
			return err
		} else if b.Watched || t.account == client.Float || t.account == protocol.Fees {
			t.refusal = explain(protocol.NotAuthorized)
			return nil
		}
	}
	waiting := false
	for next, more := new(protocol.GetBreaks), true; more; {
		page, err := ask[*protocol.Breaks](ctx, o, next)
		if err != nil {
			return err
		}
		waiting, more = waiting || !page.Open || len(page.Unfinished) > len(page.Away), page.More
		for _, b := range page.Breaks {
			waiting, next = waiting || !b.Closed && (b.Payer == t.account || b.Payee == t.account), &protocol.GetBreaks{After: b.ID()}
		}
	}
	if waiting {
		t.refusal = wallet.Refuse(protocol.NotEmpty, "the account's payments may still come back: wait until the ledger has reconciled, and its breaks are settled")
		return nil
	}
	return o.refuseBusy(ctx, []*target{t})
}

// cursorsOf finds some IDs in an account's history since the restore. Those that it lacks are lost for good.
func (o *Office) cursorsOf(ctx context.Context, account string, ids []string) (cursors []uint64, _ error) {
	first, err := o.wallet.EraCursor(ctx)
	for page := (wallet.Page{Next: first, More: true}); err == nil && page.More; {
		page, err = o.wallet.History(ctx, o.address(account), page.Next, false)
		for _, e := range page.Events {
			if slices.Contains(ids, e.Payment.ID) {
				cursors = append(cursors, e.Cursor)
			}
		}
	}
	return cursors, err
}
