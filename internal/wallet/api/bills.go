package api

import (
	"context"
	"errors"
	"sync"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/openpayments"
	"example.com/relay/protocol"
)

// acceptOrPass accepts an offer for a customer, in the core's turn. If it is to an Open Payments bill, it
// returns the offer instead: only that package knows whether the bill has room, and it must commit that first.
func (s *server) acceptOrPass(w *wallet.Wallet, offer, customer string) (*client.Payment, *client.Error) {
	var id protocol.PaymentID
	if s.openPayments != nil && id.UnmarshalText([]byte(offer)) == nil {
		if p, open := w.Unanswered(id, customer); open && openpayments.Ours(p.Memo) {
			return &p, nil
		}
	}
	return nil, decide(w, offer, customer, true)
}

func (s *server) sendAcceptance(r *request, id string) error {
	haste := wallet.Haste{Offers: paymentIDs(id), Customer: r.customer}
	hurried := s.hurry(r.Context(), haste)
	if hurried.covers([]string{id}) {
		return nil
	}
	backup := s.backUp(r.Context(), haste)
	passed, err := ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[*client.Payment]) {
		passed, refusal := s.acceptOrPass(w, id, r.customer)
		w.WhenSent(func() { done(passed, refusal) }, haste.Offers...)
	})
	backup.report(hurried)
	if passed != nil {
		var refusals []*client.Error
		if refusals, err = s.openPayments.Accept(r.Context(), passed); err == nil && refusals[0] != nil {
			err = refusals[0]
		}
	}
	if wallet.RefusalOf(err) != protocol.OK && hurried.accepted(id) {
		err = nil
	}
	return err
}

// acceptPassed starts to accept the offers of a batch that were passed on, so that they do not wait for its orders.
// What it returns waits for that, and adds their refusals to the others.
func (s *server) acceptPassed(ctx context.Context, passed []*client.Payment) func(refused map[int]*client.Error) error {
	var offers []*client.Payment
	var places []int
	for i, offer := range passed {
		if offer != nil {
			offers, places = append(offers, offer), append(places, i)
		}
	}
	if len(offers) == 0 {
		return func(map[int]*client.Error) error { return nil }
	}
	var accepting sync.WaitGroup
	var refusals []*client.Error
	var err error
	accepting.Go(func() { refusals, err = s.openPayments.Accept(ctx, offers...) })
	return func(refused map[int]*client.Error) error {
		accepting.Wait()
		all, isRefusal := errors.AsType[*client.Error](err)
		if err != nil && !isRefusal {
			return err
		}
		for i, place := range places {
			if isRefusal {
				refused[place] = all
			} else if refusals[i] != nil {
				refused[place] = refusals[i]
			}
		}
		return nil
	}
}
