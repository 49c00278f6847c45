// Package search finds payments in an account's history, for the people who answer customers' questions.
//
// It keeps nothing, since an index would add work to every payment or be lost at each takeover. The ledger skips to a date,
// and sifts what it can see: IDs, amounts, accounts, the receivers of orders and the origins of last hops.
// What is left is checked here, as the wallet reads it.
package search

import (
	"context"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// Counterparty is the address at a payment's other end.
func Counterparty(p *client.Payment) string {
	if p.Incoming {
		return p.Sender
	}
	return p.Receiver
}

// LedgerOf takes an address, or a ledger.
func LedgerOf(address string) string {
	ledger, _, _ := strings.Cut(address, ":")
	return ledger
}

// Size is what a payment moved or was to move, in the asset of its own end. It is zero for an order to another ledger that was never priced.
func Size(p *client.Payment) int64 {
	if p.Incoming || p.Cost == 0 && LedgerOf(p.Sender) == LedgerOf(p.Receiver) {
		return p.Amount
	}
	return p.Cost
}

// Change is what a payment has done to the balance at its own end.
func Change(p *client.Payment) int64 {
	switch {
	case p.State != client.Paid:
		return 0
	case p.Incoming:
		return p.Amount
	}
	return -Size(p)
}

// A Query is for the payments that a filter picks, and that have an ID unless that is zero. Its parts have been checked.
type Query struct {
	client.Filter
	ID protocol.PaymentID
}

// Picks is exact.
func (q *Query) Picks(p *client.Payment) bool {
	with, size := Counterparty(p), Size(p)
	return !p.Updated.Before(q.From) && (q.Until.IsZero() || p.Updated.Before(q.Until)) && q.Least <= size && (q.Most == 0 || size <= q.Most) &&
		(q.Counterparty == "" || q.Counterparty == with || q.Counterparty == LedgerOf(with)) && (q.ID == protocol.PaymentID{} || q.ID.String() == p.ID)
}

// firstSifted, the size of the first page through a sieve, is a little more than an answer has, since each record that is found may take a read of the disk.
const firstSifted = 64

// request asks our ledger, home, for all that the query may pick, the newest first.
func (q *Query) request(home string) protocol.History {
	h := protocol.History{Backward: true, Limit: customer.PageSize}
	if !q.Until.IsZero() {
		h.Until = protocol.Instant(max(q.Until.Add(time.Microsecond-1).UnixMicro(), 1))
	}
	sieve := protocol.Sieve{ID: protocol.Hash(q.ID), Least: protocol.Amount(q.Least), Most: protocol.Amount(q.Most)}
	switch ledger, account, _ := strings.Cut(q.Counterparty, ":"); {
	case ledger != home:
		sieve.Party = protocol.Address{Ledger: ledger, Account: account}
	case account != "": // Any record may be shown as a transfer, and so as with somebody on our ledger.
		sieve.Party, sieve.With = protocol.Address{Ledger: ledger, Account: account}, account
	}
	if sieve != (protocol.Sieve{}) { // A sieve holds back the wallet's records, which it then has to ask for one by one.
		h.Only, h.Limit = &sieve, firstSifted
	}
	return h
}

// A Reader reads a page of one account's history.
type Reader func(context.Context, protocol.History) (wallet.Page, error)

// ErrNewEra ends a walk during which the ledger was restored.
var ErrNewEra = wallet.Refuse(protocol.Unavailable, "the ledger was restored during the search: ask again")

// Walk shows visit what the query picks between two cursors, the newest first, for as long as it returns true.
// Each call has all that it picks at one cursor, which may be both ends of a payment.
func (q *Query) Walk(ctx context.Context, home string, read Reader, after, before uint64, visit func([]client.Event) bool) error {
	var era protocol.EraID
	h := q.request(home)
	for h.From = before; h.From > after+1; {
		page, err := read(ctx, h)
		switch {
		case err != nil:
			return err
		case h.From != before && page.Era != era:
			return ErrNewEra
		}
		for rest := page.Events; len(rest) > 0 && rest[0].Cursor > after; {
			var picked []client.Event
			for cursor := rest[0].Cursor; len(rest) > 0 && rest[0].Cursor == cursor; rest = rest[1:] {
				if q.Picks(&rest[0].Payment) {
					picked = append(picked, rest[0])
				}
			}
			if len(picked) > 0 && !visit(picked) {
				return nil
			}
		}
		if h.From, h.Limit, era = page.Next, min(2*h.Limit, customer.PageSize), page.Era; !page.More {
			break
		}
	}
	return nil
}
