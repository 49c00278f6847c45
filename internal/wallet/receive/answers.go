package receive

import (
	"crypto/sha256"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A customer's answer leaves for the notaries or the ledger at once. The customer is told so only when a later process would give
// the same answer: when the offer has ended, or a row has the answer. One row has all of a round's, and goes when their offers have ended.

const (
	answerKeys = "answers/"
	maxInRow   = 4096
	// maxThwarted is far more than can end between a call's answers and its wait for them.
	maxThwarted = 1 << 14
	// A row that a process leaves behind lasts this much longer than its escrows should.
	answerMargin = time.Hour
)

type savedAnswers struct{ Answers []savedAnswer }

type savedAnswer struct {
	Payment protocol.PaymentID
	Accept  bool
}

func init() { wire.Stored[savedAnswers]("wallet's answers to offers", 1) }

func (s *savedAnswers) Code(c *wire.Coder) { c.Fields(wire.List(&s.Answers)) }
func (a *savedAnswer) Code(c *wire.Coder)  { c.Fields(&a.Payment, &a.Accept) }

// answers are those that are saved, or on their way to that.
type answers struct {
	earlier map[protocol.PaymentID]bool // Whether each was accepted, before we started or in an earlier era.
	unsaved []*offer                    // For the end of this round.
	spent   []string                    // The keys of the rows whose offers have all ended. They go with the next row.

	thwarted flow.Recent[protocol.PaymentID, bool] // The offers that have ended against their answers.
}

// An answerRow is one that this process has written.
type answerRow struct {
	key   string
	open  int // How many of its offers have yet to end.
	saved bool
}

// WhenSaved calls done once no crash could take back the answers that some offers have. After an error one still could.
// Some may be Thwarted by then.
func (r *Receiver) WhenSaved(offers []protocol.PaymentID, done func(error)) {
	r.learnAccepted()
	left := 1
	passed := func(err error) {
		if left--; left == 0 || left > 0 && err != nil {
			left = 0
			if err == nil && slices.ContainsFunc(offers, r.Thwarted) {
				r.rows.Confirm(done) // It may have been our successor that gave the other answer.
			} else {
				done(err)
			}
		}
	}
	for _, id := range offers {
		o := r.offers[id]
		if _, lost := r.answers.earlier[id]; o == nil && lost { // It went with its era, and has not ended.
			left++
			passed(protocol.Unavailable)
			return
		}
		if o == nil || !o.answering() || o.row != nil && o.row.saved && !r.contestable(o) {
			continue
		}
		if o.row == nil {
			o.row = new(answerRow) // Until the round ends.
			r.answers.unsaved = append(r.answers.unsaved, o)
		}
		left++
		o.awaitingRow = append(o.awaitingRow, passed)
	}
	passed(nil)
}

// Thwarted reports whether an offer has lately ended against the answer that we gave it.
func (r *Receiver) Thwarted(id protocol.PaymentID) bool { return r.answers.thwarted.Get(id) }

// contestable reports whether an offer's decline stands only once the offer has ended. An earlier
// process may have left the notaries or the ledger an acceptance that it never saved, and they heed whichever comes first.
func (r *Receiver) contestable(o *offer) bool {
	return !o.answer.Accept && r.mayBeInherited(o.escrow)
}

func (o *offer) release(err error) {
	waiting := o.awaitingRow
	o.awaitingRow = nil
	for _, passed := range waiting {
		passed(err)
	}
}

// saveAnswers ends a round. If the ledger has no room for a row, its customers wait for their offers to end.
func (r *Receiver) saveAnswers() {
	a := &r.answers
	if len(a.unsaved) == 0 || !r.rows.Serving() {
		return
	}
	open := slices.DeleteFunc(a.unsaved, func(o *offer) bool { return r.offers[o.id] != o })
	a.unsaved = nil
	for offers := range slices.Chunk(open, maxInRow) {
		row := &answerRow{open: len(offers)}
		var saved savedAnswers
		var last protocol.Instant
		for _, o := range offers {
			o.row, last = row, max(last, o.terms.Deadline, o.escrow.Expiry)
			saved.Answers = append(saved.Answers, savedAnswer{o.id, o.answer.Accept})
		}
		value := wire.Encode(&saved)
		row.key = answerKeys + protocol.Hash(sha256.Sum256(value)).String() // It must replace no row that has other answers.
		spent := a.spent[:min(len(a.spent), maxInRow)]
		a.spent = a.spent[len(spent):]
		r.rows.Update(func(t *state.Tx) error {
			for _, key := range spent {
				t.Delete(key)
			}
			t.Vital()
			t.Set(state.Row{Key: row.key, Value: value, Expires: last.Add(answerMargin)})
			return nil
		}, func(err error) {
			row.saved = err == nil
			for _, o := range offers {
				switch {
				case err == nil && r.contestable(o):
				case err == nil, err == protocol.Deposed:
					o.release(err)
				default:
					o.row = nil // The next call tries again.
				}
			}
		})
	}
}

// answerEnded follows the end of an offer.
func (r *Receiver) answerEnded(o *offer, err error) {
	o.release(err)
	if row := o.row; row != nil && row.key != "" && err == nil {
		if row.open--; row.open == 0 {
			r.answers.spent = append(r.answers.spent, row.key)
		}
	}
}

// readAnswers believes a row of an earlier era too, since no answer is ever changed.
func (r *Receiver) readAnswers(v state.View) {
	for row := range v.Scan(answerKeys, "", false) {
		var saved savedAnswers
		if wire.Decode(row.Value, &saved) == nil {
			for _, a := range saved.Answers {
				r.answers.earlier[a.Payment] = a.Accept
			}
		}
	}
}

// answerAgain gives an offer the answer that it had before, if it had one, and reports whether it now has one.
func (r *Receiver) answerAgain(o *offer) bool {
	if accept, had := r.answers.earlier[o.id]; had && o.answer == nil {
		r.decide(o, accept, protocol.Declined)
	}
	return o.answer != nil
}
