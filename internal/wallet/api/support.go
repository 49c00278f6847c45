package api

import (
	"cmp"
	"context"
	"strconv"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/search"
	"example.com/relay/protocol"
)

// This file finds payments by filters.

const (
	foundPerPage = 50
	readsAtOnce  = 64
)

// walk is the search package's, over what the caller may read and at its expense.
func (s *server) walk(r *request, address string, q search.Query, after, before uint64, visit func([]client.Event) bool) error {
	since, err := r.since()
	if err == nil && !q.From.IsZero() {
		after, err = s.core.Start(r.Context(), address, after, q.From)
	}
	if err != nil {
		return err
	}
	read := func(ctx context.Context, h protocol.History) (wallet.Page, error) {
		page, err := ask(ctx, s.core, func(w *wallet.Wallet, done wallet.Answer[wallet.Page]) { w.Search(address, h, done) })
		if refusal := r.outlived(); refusal != nil {
			return page, refusal
		}
		return page, cmp.Or(err, r.spend(callCost+pageCost*len(page.Escrows)/200))
	}
	return q.Walk(r.Context(), s.ledger, read, max(after, since), before, visit)
}

// filter reads the one in a query.
func (r *request) filter() (f client.Filter, err error) {
	amount := func(name string) int64 {
		n, bad := strconv.ParseInt(cmp.Or(r.query(name), "0"), 10, 64)
		if r.query(name) != "" && (bad != nil || !protocol.Amount(n).Valid()) {
			err = wallet.Refuse(protocol.BadAmount, "%s must be from 1 to %d, in the account's smallest unit", name, protocol.MaxAmount)
		}
		return n
	}
	from, until, badPeriod := r.period()
	f = client.Filter{From: from, Until: until, Least: amount("least"), Most: amount("most"), Counterparty: r.query("counterparty")}
	_, noAddress := protocol.ParseAddress(f.Counterparty)
	switch {
	case cmp.Or(err, badPeriod) != nil:
		return f, cmp.Or(err, badPeriod)
	case f.Most != 0 && f.Most < f.Least:
		return f, wallet.Refuse(protocol.BadAmount, "most is less than least")
	case f.Counterparty != "" && noAddress != nil && !protocol.ValidName(f.Counterparty):
		return f, wallet.Refuse(protocol.Malformed, "counterparty must be an address such as japan:2, or a ledger")
	}
	return f, nil
}

// filtered is a page of history that has only what a filter picks. It is full unless it is the last, or the next is out of reach.
func (s *server) filtered(r *request, asked client.Filter, before uint64) (history client.History, err error) {
	if err := r.spend(pageCost); err != nil {
		return history, err
	}
	history.Events = []client.Event{}
	err = s.walk(r, r.PathValue("account"), search.Query{Filter: asked}, 0, before, func(ends []client.Event) bool {
		if history.Events = append(history.Events, ends...); len(history.Events) >= foundPerPage {
			history.Before = ends[0].Cursor
		}
		return history.Before == 0
	})
	if n := len(history.Events); n > 0 && wallet.RefusalOf(err) == protocol.Archived {
		history.Before, err = history.Events[n-1].Cursor, nil
	}
	return history, err
}
