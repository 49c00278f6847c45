package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/openpayments"
	"example.com/relay/protocol"
)

// A decision is a customer's answer to one offer, and what became of it.
type decision struct {
	offer   protocol.PaymentID
	ticket  string // What followed the ID, if anything.
	accept  bool
	refusal *client.Error
	// bill is the offer, if that is to an Open Payments bill. Only that package knows whether the bill has room, and it must commit that first.
	bill *client.Payment
}

// read takes an offer's ID or its ticket.
func (d *decision) read(offer string, accept bool) {
	id, ticket, _ := strings.Cut(offer, ".")
	d.ticket, d.accept = ticket, accept
	if err := d.offer.UnmarshalText([]byte(id)); err != nil {
		d.refusal = wallet.Refuse(protocol.Malformed, "the offer's ID: %v", err)
	}
}

var errPaidAnyway = wallet.Refuse(protocol.KeyReused, "this offer already had the opposite answer, and has been paid")

// accept promises only that the answer stands. One that comes too late is not paid.
func (s *server) accept(r *request) (any, error)  { return s.answerOffer(r, true) }
func (s *server) decline(r *request) (any, error) { return s.answerOffer(r, false) }

// answerOffer is a batch of one.
func (s *server) answerOffer(r *request, accept bool) (any, error) {
	one := make([]decision, 1)
	one[0].read(r.PathValue("id"), accept)
	if err := s.decide(r, one); err != nil {
		return nil, err
	}
	if one[0].refusal != nil {
		return nil, one[0].refusal
	}
	return struct{}{}, nil
}

// answerOffers gives a batch's answers, and returns the refusals of each list by their places.
func (s *server) answerOffers(r *request, accept, decline []string) (unaccepted, undeclined map[int]*client.Error, _ error) {
	all := make([]decision, len(accept)+len(decline))
	for i, offer := range slices.Concat(accept, decline) {
		all[i].read(offer, i < len(accept))
	}
	if err := s.decide(r, all); err != nil {
		return nil, nil, err
	}
	refusal := func(d decision) *client.Error { return d.refusal }
	return refusals(all[:len(accept)], refusal), refusals(all[len(accept):], refusal), nil
}

// decide gives some answers, and returns once they are delivered and no crash could take them back. That is one visit to the core, unless some are to bills.
// If it returns a refusal, none of them has had any effect.
func (s *server) decide(r *request, all []decision) error {
	ctx, rescue, sent := r.Context(), s.core.startRescue(all, r.customer), make(chan struct{})
	var bills []*decision
	unsaved, err := askIf(ctx, s.core, (*wallet.Wallet).WhenOffersAreIn, (*wallet.Wallet).TakesAnswers, func(w *wallet.Wallet, done wallet.Answer[error]) {
		for i := range all {
			if s.give(w, &all[i], r.customer); all[i].bill != nil {
				bills = append(bills, &all[i])
			}
		}
		w.WhenSent(rescue.stop)
		if given := givenOf(all); len(given) > 0 {
			whenDelivered(ctx, w, func() { close(sent) }, given)
		} else {
			close(sent)
		}
		if len(bills) > 0 {
			done(nil, nil)
		} else {
			whenSaved(w, all, done)
		}
	})
	if err == nil && len(bills) > 0 {
		if err = s.acceptBills(ctx, bills); err == nil {
			unsaved, err = askAnyway(ctx, s.core, func(w *wallet.Wallet, done wallet.Answer[error]) { whenSaved(w, all, done) })
		}
	}
	if unsaved != nil { // This is no refusal, since the answers have left.
		err = fmt.Errorf("saving answers to offers: %s", unsaved.Error())
	}
	if err == nil { // A row saves an answer only for a wallet that is back by the deadline.
		select {
		case <-sent:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err = rescue.conclude(all, err); err == nil {
		s.confirmUnknown(ctx, all)
	}
	return err
}

// confirmUnknown keeps us from denying an offer that our successor has made.
func (s *server) confirmUnknown(ctx context.Context, all []decision) {
	unknown := func(d decision) bool { return d.refusal != nil && d.refusal.Code == string(protocol.NotFound) }
	if !slices.ContainsFunc(all, unknown) || s.stillServing(ctx) == nil {
		return
	}
	for i := range all {
		if unknown(all[i]) {
			all[i].refusal = errStale
		}
	}
}

// give runs in the core's turn.
func (s *server) give(w *wallet.Wallet, d *decision, customer string) {
	if d.refusal != nil {
		return
	}
	if d.ticket != "" {
		w.Redeem(d.offer, customer, d.ticket)
	}
	if d.accept && s.openPayments != nil {
		if p, open := w.Unanswered(d.offer, customer); open && openpayments.Ours(p.Memo) {
			d.bill = new(p)
			return
		}
	}
	d.refusal = w.Decide(d.offer, customer, d.accept)
}

func (s *server) acceptBills(ctx context.Context, bills []*decision) error {
	offers := make([]*client.Payment, len(bills))
	for i, d := range bills {
		offers[i] = d.bill
	}
	refused, err := s.openPayments.Accept(ctx, offers...)
	if all, ok := errors.AsType[*client.Error](err); ok {
		refused, err = slices.Repeat([]*client.Error{all}, len(bills)), nil
	}
	for i := 0; i < len(bills) && err == nil; i++ {
		bills[i].refusal = refused[i]
	}
	return err
}

// givenOf names the offers whose answers have not been refused.
func givenOf(all []decision) []protocol.PaymentID {
	given := make([]protocol.PaymentID, 0, len(all))
	for i := range all {
		if all[i].refusal == nil {
			given = append(given, all[i].offer)
		}
	}
	return given
}

// whenDelivered runs in the core's turn, as done does. That follows once some offers' answers would outlive this process.
func whenDelivered(ctx context.Context, w *wallet.Wallet, done func(), offers []protocol.PaymentID) {
	left := 2
	pass := func() {
		if left--; left == 0 {
			done()
		}
	}
	w.WhenSent(pass, offers...)
	w.WhenHeard(gone(ctx), pass, offers...)
}

// whenSaved runs in the core's turn. It refuses the declines whose offers have been paid after all.
func whenSaved(w *wallet.Wallet, all []decision, done wallet.Answer[error]) {
	w.WhenSaved(givenOf(all), func(unsaved error) {
		for i := range all {
			if d := &all[i]; !d.accept && d.refusal == nil && w.Thwarted(d.offer) {
				d.refusal = errPaidAnyway
			}
		}
		done(unsaved, nil)
	})
}

// Answer gives Open Payments' answers. It returns once those that a caller awaits have left.
func (c core) Answer(ctx context.Context, answers []openpayments.Answer) ([]*client.Error, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[[]*client.Error]) {
		var refusals []*client.Error
		var awaited []protocol.PaymentID
		for _, a := range answers {
			var d decision
			if d.read(a.Offer, a.Accept); d.refusal == nil {
				d.refusal = w.Decide(d.offer, a.Receiver, d.accept)
			}
			if refusals = append(refusals, d.refusal); a.Awaited {
				awaited = append(awaited, d.offer)
			}
		}
		if slices.Contains(refusals, nil) {
			whenDelivered(ctx, w, func() { done(refusals, nil) }, awaited)
		} else {
			done(refusals, nil)
		}
	})
}
