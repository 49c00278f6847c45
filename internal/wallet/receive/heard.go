package receive

import (
	"slices"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// An acceptance that has left may still wait for a link, or be lost with one, and its row serves only a wallet that is back by the deadline.
// So a customer is told of it only once its committee has it. As a rule the offer's end shows that, and the members need not be asked.

const (
	// A call waits for its offers to end for leastUnasked and beatsUnasked, which is longer than they take.
	leastUnasked = 100 * time.Millisecond
	beatsUnasked = 3
)

// A hearing is a call that waits for that.
type hearing struct {
	offers []*offer
	askAt  protocol.Instant
	gone   customer.Gone
	done   func()
}

// WhenHeard calls done once each of some offers that has an atomic acceptance has ended, or is past its deadline, or is known to its committee.
// It forgets a caller that has gone.
func (r *Receiver) WhenHeard(gone customer.Gone, done func(), offers ...protocol.PaymentID) {
	h := hearing{make([]*offer, 0, len(offers)), r.now.Add(r.unasked()), gone, done}
	for _, id := range offers {
		if o := r.offers[id]; o != nil && o.answer == accepted && o.terms().Mode == protocol.Atomic {
			h.offers = append(h.offers, o)
		}
	}
	if len(h.offers) >= protocol.MaxAnswers { // So many are worth a question, and their caller may have more that wait for this answer.
		h.askAt = r.now
	}
	if r.hearings = append(r.hearings, h); r.answering.ended {
		r.out.WakeAt(r.now)
	}
}

func (r *Receiver) unasked() time.Duration { return leastUnasked + beatsUnasked*r.home.AnswerBeat() }

func (r *Receiver) unheard(o *offer) bool {
	return o.stage == answered && r.now <= o.terms().Deadline && !r.submits.Heard(o.terms().Committee, o.serial)
}

// attendHearings follows the sending of a round's answers.
func (r *Receiver) attendHearings() {
	asking, urgent := r.now.Sub(r.answering.asked).Abs() >= r.unasked(), false
	var committees []protocol.CommitteeID
	for i := range r.hearings {
		h := &r.hearings[i]
		for len(h.offers) > 0 && !r.unheard(h.offers[0]) {
			h.offers = h.offers[1:]
		}
		switch {
		case len(h.offers) == 0:
			h.done()
		case r.now < h.askAt && h.askAt.Sub(r.now) <= r.unasked():
		case h.gone():
			h.offers = nil
		default:
			if committee := h.offers[0].terms().Committee; !slices.Contains(committees, committee) {
				committees = append(committees, committee)
			}
			urgent = urgent || len(h.offers) >= protocol.MaxAnswers
		}
	}
	if r.hearings = slices.DeleteFunc(r.hearings, func(h hearing) bool { return len(h.offers) == 0 }); len(r.hearings) == 0 {
		return
	}
	if len(committees) > 0 && (asking || urgent) {
		r.answering.asked = r.now
		for _, committee := range committees {
			r.submits.Ask(r.now, committee)
		}
	}
	r.out.WakeAt(r.now.Add(r.unasked()))
}
