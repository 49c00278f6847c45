package api

import (
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// answerOffers gives a batch's answers, and returns the refusals of each list by their places.
// If it returns a refusal of its own, none of them has had any effect.
func (s *server) answerOffers(r *request, accept, decline []string) (unaccepted, undeclined map[int]*client.Error, err error) {
	if unaccepted, undeclined, err = s.sendAnswers(r, accept, decline); err != nil {
		return nil, nil, err
	}
	thwarted, err := s.core.saved(r.Context(), append(unrefused(accept, unaccepted), unrefused(decline, undeclined)...)...)
	for i, offer := range decline {
		if undeclined[i] == nil && among(thwarted, offer) {
			undeclined[i] = errPaidAnyway
		}
	}
	return unaccepted, undeclined, err
}

var errPaidAnyway = wallet.Refuse(protocol.KeyReused, "this offer already had the opposite answer, and has been paid")

func among(ids []protocol.PaymentID, offer string) bool {
	return len(ids) > 0 && slices.ContainsFunc(paymentIDs(offer), func(id protocol.PaymentID) bool { return slices.Contains(ids, id) })
}

func unrefused(offers []string, refused map[int]*client.Error) (rest []string) {
	for i, offer := range offers {
		if refused[i] == nil {
			rest = append(rest, offer)
		}
	}
	return rest
}

// accept promises only that the answer stands. One that comes too late is not paid.
func (s *server) accept(r *request) (any, error) {
	id := r.PathValue("id")
	if err := s.sendAcceptance(r, id); err != nil {
		return nil, err
	}
	_, err := s.core.saved(r.Context(), id)
	return struct{}{}, err
}

func (s *server) decline(r *request) (any, error) {
	id := r.PathValue("id")
	if err := s.core.Decide(r.Context(), id, r.customer, false); err != nil {
		return nil, err
	}
	thwarted, err := s.core.saved(r.Context(), id)
	if len(thwarted) > 0 {
		return nil, errPaidAnyway
	}
	return struct{}{}, err
}

// sendAnswers is answerOffers, but returns before they are saved.
func (s *server) sendAnswers(r *request, accept, decline []string) (unaccepted, undeclined map[int]*client.Error, err error) {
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
	var unsent []string // They may yet need the backup.
	if err == nil {
		unsent = unrefused(accept, result.Accept)
	}
	backup.report(hurried, unsent...)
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
