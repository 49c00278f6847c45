package receive

import (
	"example.com/relay/client"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/protocol"
)

// This file says what a settled escrow was to our customers. The stream and the history both go by its record, so they agree.

// offerEnded tells of the end of an offer.
func (r *Receiver) offerEnded(o *offer, settled protocol.Escrow) {
	if o.answer != nil && o.answer.Accept != (settled.State == protocol.Executed) {
		r.answers.thwarted.Put(o.id, true)
	}
	r.forget(o)
	if o.submits > 0 {
		r.settling.Took(r.now, r.now.Sub(o.answered))
	}
	release := r.home.HoldCursor(&settled)
	o.whenRecorded(func() {
		release()
		if o.record.names(&settled) {
			r.tell(&settled, new(r.incoming(&settled, &o.Invitation)))
		} else {
			r.tell(&settled, nil)
		}
	})
}

// otherEnded tells of a settled escrow that we had no offer for.
func (r *Receiver) otherEnded(settled protocol.Escrow) {
	party := payerOf(&settled)
	if settled.State == protocol.Refunded && r.home.Queued(party.Member, party.Account) >= maxHandingBack && r.letterIn(&settled) == nil {
		return // It is part of a flood of junk.
	}
	release := r.home.HoldCursor(&settled)
	r.view(party, &settled, func(view *client.Payment) {
		release()
		r.tell(&settled, view)
	})
}

// tell announces the payment that an escrow has ended, which may be nil.
func (r *Receiver) tell(e *protocol.Escrow, view *client.Payment) {
	switch {
	case view != nil:
		r.ended[view.State]++
		r.home.Announce(e, *view)
	case e.State == protocol.Executed && r.Untaken != nil:
		r.Untaken(e)
	}
}

// view finds the payment to one of our customers that a settled escrow ended, or nil. One that has
// no record, as from an earlier release, is judged now and recorded, so that what we tell of it stands.
func (r *Receiver) view(party ledgerclient.Party, e *protocol.Escrow, use func(*client.Payment)) {
	r.findRecord(party, e, func(rec *record) {
		if rec != nil {
			use(r.viewBy(e, rec))
			return
		}
		l, believed := r.openLetter(e)
		if l == nil {
			l = r.notedLetter(e)
			believed = l != nil
		}
		judged := func(payment bool) {
			if payment {
				r.keepRecord(party, e, l, func(rec *record) { use(r.viewBy(e, rec)) })
			} else {
				use(nil)
			}
		}
		if l != nil && !believed {
			r.wasUnrecorded(e, judged)
		} else {
			judged(believed)
		}
	})
}

func (r *Receiver) viewBy(e *protocol.Escrow, rec *record) *client.Payment {
	if !rec.names(e) {
		return nil
	}
	if l := r.reopen(e, rec); l != nil {
		return new(r.incoming(e, &l.Invitation))
	}
	if l := r.notedLetter(e); l != nil {
		return new(r.incoming(e, &l.Invitation))
	}
	// Its sender and memo went with our key. It is still the same payment.
	known := protocol.Details{Sender: r.home.Address(e.Payer), Receiver: r.home.Address(e.Payee), Amount: e.Amount}
	return new(r.incoming(e, &protocol.Invitation{Details: known}))
}

// Views finds the payments to our customers that a page of history ended: one for each of its escrows, or nil.
// The page was read for an account, or for all if that is empty.
func (r *Receiver) Views(account string, page []protocol.Escrow, done func([]*client.Payment)) {
	records := map[protocol.Slot]*record{} // Most are in the same page as their escrows.
	for i := range page {
		if rec := recordIn(&page[i]); rec != nil {
			records[page[i].Slot] = rec
		}
	}
	views, missing := make([]*client.Payment, len(page)), 0
	for i := range page {
		e := &page[i]
		if !hasLastLetter(e) {
			continue
		}
		if rec := records[recordSlot(e)]; rec != nil {
			views[i] = r.viewBy(e, rec)
			continue
		}
		missing++
		r.view(ledgerclient.Party{Account: account}, e, func(view *client.Payment) {
			views[i] = view
			missing--
			if missing == 0 {
				done(views)
			}
		})
	}
	if missing == 0 {
		done(views)
	}
}
