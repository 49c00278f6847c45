package api

import (
	"example.com/relay/client"
	"example.com/relay/internal/wallet"
)

// answerOffers gives a batch's answers, and returns the refusals of each list by their places.
// If it returns a refusal of its own, none of them has had any effect.
func (s *server) answerOffers(r *request, accept, decline []string) (unaccepted, undeclined map[int]*client.Error, err error) {
	haste := wallet.Haste{Offers: paymentIDs(accept...), Customer: r.customer}
	hurried := s.hurry(r.Context(), haste)
	if hurried.covers(accept) && len(decline) == 0 {
		return nil, nil, nil
	}
	backup := s.backUp(r.Context(), haste)
	var awaitPassed func(refused map[int]*client.Error) error
	result, err := ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[client.BatchResult]) {
		var result client.BatchResult
		var passed []*client.Payment // One for each answer that accepts.
		result.Accept = refusals(accept, func(id string) *client.Error {
			offer, refusal := s.acceptOrPass(w, id, r.customer)
			passed = append(passed, offer)
			return refusal
		})
		w.WhenSent(backup.cancel)
		awaitPassed = s.acceptPassed(r.Context(), passed)
		result.Decline = refusals(decline, func(id string) *client.Error { return decide(w, id, r.customer, false) })
		done(result, nil)
	})
	if err == nil {
		err = awaitPassed(result.Accept)
	}
	var taken []string // A batch is answered before they have been sent.
	for i, offer := range accept {
		if err == nil && result.Accept[i] == nil {
			taken = append(taken, offer)
		}
	}
	backup.report(hurried, taken...)
	if refusal, ok := err.(*client.Error); ok && len(hurried) > 0 {
		result.Accept, result.Decline, err = refuseAll(accept, refusal), refuseAll(decline, refusal), nil
	}
	for i, offer := range accept {
		if hurried.accepted(offer) {
			delete(result.Accept, i)
		}
	}
	return result.Accept, result.Decline, err
}
