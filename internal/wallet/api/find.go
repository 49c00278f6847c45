package api

import (
	"cmp"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/search"
	"example.com/relay/protocol"
)

// This file finds a payment by the ID of any of its attempts.

func (s *server) findByID(r *request) (any, error) {
	address, id := cmp.Or(r.query("account"), r.customer), strings.ToLower(r.PathValue("id"))
	if refusal := r.mayUse(address); refusal != nil {
		return nil, refusal
	}
	filter, err := r.filter()
	if err != nil {
		return nil, err
	}
	q := search.Query{Filter: client.Filter{From: filter.From, Until: filter.Until}}
	if q.ID.UnmarshalText([]byte(id)) != nil || q.ID == (protocol.PaymentID{}) {
		return nil, wallet.Refuse(protocol.Malformed, "an id is 64 hexadecimal digits, as in a statement: for a key, ask for /v1/accounts/{account}/payments/{key}")
	}
	if err := r.spend(pageCost); err != nil {
		return nil, err
	}
	// In this order, a payment that ends meanwhile is still found.
	found, err := s.underWayWithID(r, address, q.ID)
	if err == nil && len(found) == 0 {
		found, err = s.endedWithID(r, address, q)
	}
	if err == nil && len(found) == 0 {
		err = wallet.Refuse(protocol.NotFound, "no payment of %s has that id", cmp.Or(address, "this wallet's"))
	}
	return found, err
}

// underWayWithID finds nothing for a payment that has ended. The wallet's stream may be behind a read that has shown more, so it checks each end.
func (s *server) underWayWithID(r *request, address string, id protocol.PaymentID) ([]client.Payment, error) {
	found, err := ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[[]client.Payment]) {
		done(slices.DeleteFunc(w.UnderWayWithID(id), func(p client.Payment) bool { return !wallet.Concerns(&p, address) }), nil)
	})
	for i, p := range found {
		if p.Incoming {
			_, unpaid := ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[customer.Received]) { w.Received(p.Receiver, p.ID, 0, done) })
			if unpaid == nil {
				return nil, nil
			}
		} else if found[i], err = s.core.Payment(r.Context(), p.Sender, p.Key, false); err != nil || found[i].State.Final() {
			return nil, err
		}
	}
	return found, err
}

func (s *server) endedWithID(r *request, address string, q search.Query) (found []client.Payment, err error) {
	if address != "" { // The ledger finds an incoming one by itself.
		if received, err := s.core.received(r.Context(), address, q.ID.String(), 0); err == nil && (!received.Inherited || r.customer == "") {
			return []client.Payment{received.Payment}, nil
		}
	}
	var ends []client.Event
	err = s.walk(r, address, q, 0, protocol.Present, func(picked []client.Event) bool { ends = picked; return false })
	for _, e := range ends {
		if !e.Payment.State.Final() {
			if e.Payment, err = s.orderOf(r, e); err != nil {
				return nil, err
			}
		}
		found = append(found, e.Payment)
	}
	return found, err
}

// orderOf reads what has become of the order that left a refunded attempt behind.
func (s *server) orderOf(r *request, attempt client.Event) (order client.Payment, err error) {
	was, rows := attempt.Payment, r.rows.Peek()
	if rows.Now() == 0 {
		return order, errCatchingUp
	}
	_, account, _ := strings.Cut(was.Sender, ":")
	since := holders.Since(rows, account)
	if attempt.Cursor > since {
		return s.core.Payment(r.Context(), was.Sender, was.Key, false)
	}
	// The key is now a later holder's. The order ended before that one's time, and is the first with its key to do so since the attempt.
	q := search.Query{Filter: client.Filter{Counterparty: was.Receiver}}
	err = s.walk(r, was.Sender, q, attempt.Cursor, since+1, func(ends []client.Event) bool {
		if p := ends[0].Payment; !p.Incoming && p.Key == was.Key {
			order = p
		}
		return true
	})
	if err == nil && order.Key == "" {
		err = wallet.Refuse(protocol.Unavailable, "that is a refunded attempt of an earlier holder's, and the end of its order cannot be read")
	}
	return order, err
}
