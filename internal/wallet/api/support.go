package api

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/search"
	"example.com/relay/protocol"
)

// This file finds payments by their IDs, and by filters.

const (
	foundPerPage = 50
	readsAtOnce  = 64
)

// walk is the search package's, over what the caller may read and at its expense.
func (s *server) walk(r *request, address string, after, before uint64, visit func(*search.Entry) bool) error {
	since, err := r.since()
	if err != nil {
		return err
	}
	read := func(ctx context.Context, from uint64, backward bool) (wallet.Page, error) {
		page, err := s.core.History(ctx, address, from, backward)
		return page, cmp.Or(err, r.spend(callCost+pageCost*len(page.Escrows)/200))
	}
	return s.indexes.Walk(r.Context(), address, read, max(after, since), before, visit)
}

// paymentsAt reads those that ended at some cursors, in that order.
func (s *server) paymentsAt(r *request, address string, cursors []uint64) ([]client.Event, error) {
	pages := make([][]client.Event, len(cursors))
	group, ctx := errgroup.WithContext(r.Context())
	group.SetLimit(readsAtOnce)
	for i, cursor := range cursors {
		group.Go(func() error {
			page, err := ask(ctx, s.core, func(w *wallet.Wallet, done wallet.Answer[wallet.Page]) { w.PaymentsAt(address, cursor, done) })
			pages[i] = slices.DeleteFunc(page.Events, func(e client.Event) bool { return e.Cursor != cursor })
			return err
		})
	}
	err := group.Wait()
	if refusal := r.outlived(); refusal != nil {
		return nil, refusal
	}
	return slices.Concat(pages...), err
}

func (s *server) findByID(r *request) (any, error) {
	address, id := cmp.Or(r.query("account"), r.customer), strings.ToLower(r.PathValue("id"))
	if refusal := r.mayUse(address); refusal != nil {
		return nil, refusal
	}
	if new(protocol.PaymentID).UnmarshalText([]byte(id)) != nil {
		return nil, wallet.Refuse(protocol.Malformed, "an id is 64 hexadecimal digits, as in a statement: for a key, ask for /v1/accounts/{account}/payments/{key}")
	}
	if err := r.spend(pageCost); err != nil {
		return nil, err
	}
	// In this order, a payment that ends meanwhile is still found.
	found, err := s.underWayWithID(r, address, id)
	if err == nil && len(found) == 0 {
		found, err = s.endedWithID(r, address, id)
	}
	if err == nil && len(found) == 0 {
		err = wallet.Refuse(protocol.NotFound, "no payment of %s has that id", cmp.Or(address, "this wallet's"))
	}
	return found, err
}

func (s *server) underWayWithID(r *request, address, id string) ([]client.Payment, error) {
	return ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[[]client.Payment]) {
		var payment protocol.PaymentID
		_ = payment.UnmarshalText([]byte(id)) // It has been checked.
		found := slices.DeleteFunc(w.UnderWayWithID(payment), func(p client.Payment) bool { return !wallet.Concerns(&p, address) })
		done(found, nil)
	})
}

func (s *server) endedWithID(r *request, address, id string) (found []client.Payment, _ error) {
	if address != "" { // The ledger finds an incoming one by itself.
		if received, err := s.core.received(r.Context(), address, id, 0); err == nil && (!received.Inherited || r.customer == "") {
			return []client.Payment{received.Payment}, nil
		}
	}
	for digest, before := search.Digest(id), protocol.Present; len(found) == 0; {
		var at uint64
		err := s.walk(r, address, 0, before, func(e *search.Entry) bool {
			if e.ID == digest {
				at = e.Cursor
			}
			return at == 0
		})
		if err != nil || at == 0 {
			return nil, err
		}
		events, err := s.paymentsAt(r, address, []uint64{at})
		if err != nil {
			return nil, err
		}
		for _, e := range events {
			if e.Payment.ID == id {
				found = append(found, e.Payment)
			}
		}
		before = at
	}
	return found, nil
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
	from, badFrom := parseTime("from", r.query("from"))
	until, badUntil := parseTime("until", r.query("until"))
	f = client.Filter{From: from, Until: until, Least: amount("least"), Most: amount("most"), Counterparty: r.query("counterparty")}
	_, noAddress := protocol.ParseAddress(f.Counterparty)
	switch {
	case cmp.Or(err, badFrom, badUntil) != nil:
		return f, cmp.Or(err, badFrom, badUntil)
	case f.Most != 0 && f.Most < f.Least:
		return f, wallet.Refuse(protocol.BadAmount, "most is less than least")
	case !until.IsZero() && until.Before(from):
		return f, wallet.Refuse(protocol.Malformed, "the period ends before it begins")
	case f.Counterparty != "" && noAddress != nil && !protocol.ValidName(f.Counterparty):
		return f, wallet.Refuse(protocol.Malformed, "counterparty must be an address such as japan:2, or a ledger")
	}
	return f, nil
}

// filtered is a page of history that has only what a filter picks. It is full unless it is the last.
func (s *server) filtered(r *request, asked client.Filter, before uint64) (history client.History, err error) {
	address, filter, after := r.PathValue("account"), search.NewFilter(asked), uint64(0)
	if err = r.spend(pageCost); err == nil && !asked.From.IsZero() {
		after, err = s.core.Start(r.Context(), address, 0, asked.From)
	}
	if err != nil {
		return history, err
	}
	var cursors []uint64
	err = s.walk(r, address, after, before, func(e *search.Entry) bool {
		if n := len(cursors); filter.MayPick(e) && (n == 0 || cursors[n-1] != e.Cursor) {
			cursors = append(cursors, e.Cursor)
		}
		return len(cursors) < foundPerPage
	})
	if err != nil {
		return history, err
	}
	if len(cursors) == foundPerPage {
		history.Before = cursors[foundPerPage-1]
	}
	events, err := s.paymentsAt(r, address, cursors)
	history.Events = append([]client.Event{}, slices.DeleteFunc(events, func(e client.Event) bool { return !filter.Picks(&e) })...)
	return history, err
}
