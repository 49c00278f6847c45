package receive

import (
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/receive/letter"
	"example.com/relay/protocol"
)

// This file says what a settled escrow was to our customers. The stream and the history both go by its record, so they agree.

// A settlement is the end of an offer, while that waits for its record.
type settlement struct {
	protocol.Escrow
	release func() // Its cursor.
}

// offerEnded tells of the end of an offer, once it has a record.
func (r *Receiver) offerEnded(o *offer, settled *protocol.Escrow) {
	if o.stage == answered && (o.answer == accepted) != (settled.State == protocol.Executed) {
		r.answers.Thwart(o.id)
	}
	r.keepSignature(o, settled)
	r.awaitKept(o, settled)
	if o.submits > 0 {
		r.answering.settling.Took(r.now, r.now.Sub(o.answered))
	}
	if o.recorded {
		r.forget(o, gone)
		r.tellSettled(o, settled)
		return
	}
	r.forget(o, ending)
	o.settled = &settlement{*settled, r.awaitRecord(settled, o.id)}
	r.file(o)
}

// awaitRecord holds a settled escrow's cursor, and keeps its payment from being called unknown, until release is called.
func (r *Receiver) awaitRecord(settled *protocol.Escrow, id protocol.PaymentID) (release func()) {
	cursor, awaited := r.home.HoldCursor(settled), r.records.awaited
	awaited[id]++
	return func() {
		cursor()
		if awaited[id]--; awaited[id] == 0 {
			delete(awaited, id)
		}
	}
}

func (r *Receiver) tellEnd(o *offer) {
	r.enter(o, gone)
	named := o.record.names(&o.settled.Escrow)
	if named {
		r.tellUnasked(o)
	}
	if o.settled.release(); named {
		r.tellSettled(o, &o.settled.Escrow)
	} else {
		r.tell(&o.settled.Escrow, nil)
	}
}

func (r *Receiver) tellSettled(o *offer, settled *protocol.Escrow) {
	o.escrow.State, o.escrow.PreparedAt, o.escrow.SettledAt = settled.State, settled.PreparedAt, settled.SettledAt
	view := o.view()
	o.record.withhold(&view, settled)
	r.tell(settled, &view)
}

// forget drops an offer that cannot come again.
func (r *Receiver) forget(o *offer, next stage) {
	r.answers.Forget(o.id)
	r.drop(o, next, nil)
}

// drop is forget, but if the offer has not ended it says why those who wait for its answer to be saved do so in vain.
func (r *Receiver) drop(o *offer, next stage, why error) {
	if r.enter(o, next); next == gone {
		r.releaseStart(o)
	}
	r.remove(o)
	o.passUnsent()
	r.room.free(o)
	r.answers.End(&o.saving, why)
	if o.overdue {
		r.origins.of(o.origin()).countOverdue(o, -1)
	}
}

// otherEnded tells of a settled escrow that we had no offer for.
func (r *Receiver) otherEnded(settled protocol.Escrow) {
	party := payerOf(&settled)
	if settled.State == protocol.Refunded && r.home.Queued(party.Member, party.Account) >= maxHandingBack &&
		r.letters.Open(&settled, settled.Terms.ID(), new(letter.Letter)) != letter.Believed {
		return // It is part of a flood of junk.
	}
	release := r.awaitRecord(&settled, settled.Terms.ID())
	var try func()
	try = func() {
		r.view(party, &settled, always, func(view *client.Payment) {
			release()
			r.tell(&settled, view)
		}, func() { r.records.archived.Add(r.now.Add(time.Second), try) })
	}
	try()
}

// tell announces the payment that an escrow has ended, which may be nil.
func (r *Receiver) tell(e *protocol.Escrow, view *client.Payment) {
	switch {
	case view != nil && paidByClaim(e):
		r.announceWhenKept(e, *view)
	case view != nil:
		r.announce(e, *view)
	case e.State == protocol.Executed && r.Untaken != nil:
		r.Untaken(e)
	}
}

func (r *Receiver) announce(e *protocol.Escrow, view client.Payment) {
	r.ended[view.State]++
	r.home.Announce(e, view)
}

func (r *Receiver) announceWhenKept(e *protocol.Escrow, view client.Payment) {
	cursor, release := e.Cursor, r.home.HoldCursor(e)
	tell := func(stands bool) {
		if release(); stands {
			r.announce(&protocol.Escrow{State: protocol.Executed, Cursor: cursor}, view)
		}
	}
	if !r.whenKept(e, tell) {
		tell(true)
	}
}

// A recording decides whether to write a record that is missing. A restored ledger holds that back until it opens.
type recording func(write func())

func always(write func()) { write() }

// view finds the payment to one of our customers that a settled escrow ended, or nil. One that has
// no record, as from an earlier release, is judged now and recorded, so that what we tell of it stands.
func (r *Receiver) view(party ledgerclient.Party, e *protocol.Escrow, may recording, use func(*client.Payment), outOfReach func()) {
	r.withLostKeys(func() { r.viewWithKeys(party, e, may, use, outOfReach) })
}

func (r *Receiver) viewWithKeys(party ledgerclient.Party, e *protocol.Escrow, may recording, use func(*client.Payment), outOfReach func()) {
	r.findRecord(party, e, func(rec *record, inReach bool) {
		if !inReach {
			outOfReach()
			return
		}
		if rec != nil {
			use(r.viewBy(e, rec))
			return
		}
		l := new(letter.Letter)
		finding := r.letters.Open(e, e.Terms.ID(), l)
		if finding == letter.Junk {
			l = r.notedLetter(e)
		}
		keepIf := func(payment bool, writer protocol.PublicKey) {
			keep := func(annex *protocol.Annex) {
				may(func() { r.keepRecord(party, e, writer, annex, func(rec *record) { use(r.viewBy(e, rec)) }) })
			}
			switch {
			case !payment:
				use(nil)
			case l != nil && e.State == protocol.Refunded && namesHolder(l.Annex):
				r.withRows(func() { keep(l.Annex) })
			default:
				keep(nil)
			}
		}
		judged := func(believed bool) {
			if believed {
				keepIf(true, l.Writer)
			} else {
				r.keepsID(e, finding, keepIf)
			}
		}
		if finding == letter.Doubted {
			r.wasUnrecorded(e, judged)
		} else {
			judged(l != nil)
		}
	})
}

func (r *Receiver) viewBy(e *protocol.Escrow, rec *record) *client.Payment {
	if !rec.names(e) {
		return nil
	}
	l := r.reopen(e, rec)
	if l == nil {
		l = r.notedLetter(e)
	}
	// If its sender and memo went with our key, it is still the same payment.
	d := protocol.Details{Receiver: r.home.Address(e.Payee), Amount: e.Amount}
	if l != nil {
		if d = l.Details; e.State != protocol.Executed && !l.Annex.Proves(&e.Terms, &d) {
			d.Returns = protocol.PaymentID{} // We never vouched for that.
		}
	} else if doubted := new(letter.Letter); (rec.Writer == unknownWriter || rec.Writer == twoIDs) && r.letters.Open(e, e.Terms.ID(), doubted) != letter.Junk {
		d.Memo = doubted.Details.Memo // Anybody who pays may write any memo, so a thief gains nothing by it.
	}
	view := viewOf(e, &d, namesOf(e.Terms.ID(), &d))
	if l == nil {
		view.Sender = ""
	}
	if rec.Writer == twoIDs {
		view.EarlierID = e.ID.String()
	}
	rec.withhold(&view, e)
	return &view
}

// notedLetter stands in for the letter of a settled payment from one of our customers to another, or
// returns nil. It needs no key: the sender's note has the same details, and the terms have their digest.
func (r *Receiver) notedLetter(e *protocol.Escrow) *letter.Letter {
	if r.Ordered == nil || e.Route.Origin != r.config.Name {
		return nil
	}
	d, ours := r.Ordered(e)
	l := &letter.Letter{Invitation: protocol.Invitation{Details: d}, Writer: e.Terms.Signer()}
	if !ours || !r.letters.Describes(&l.Invitation, e) {
		return nil
	}
	return l
}

// Views finds the payments to our customers that a page of history ended: one for each of its escrows, or nil.
// The page was read for an account, or for all if that is empty. It is refused if any record is out of reach.
func (r *Receiver) Views(account string, page []protocol.Escrow, done func([]*client.Payment, protocol.Refusal)) {
	r.withLostKeys(func() {
		r.viewsWithKeys(account, page, false, func(views []*client.Payment, refusal protocol.Refusal) {
			missing := 1
			kept := func(stands bool) {
				if !stands {
					refusal = protocol.Unavailable
				}
				if missing--; missing == 0 {
					done(views, refusal)
				}
			}
			for i, view := range views {
				if view != nil && r.whenKept(&page[i], kept) {
					missing++
				}
			}
			kept(true)
		})
	})
}

// viewsWithKeys refuses as Unavailable, unless it is patient, if it would have to wait for a restored ledger to open.
func (r *Receiver) viewsWithKeys(account string, page []protocol.Escrow, patient bool, done func([]*client.Payment, protocol.Refusal)) {
	records := r.recordsFor(page)
	views, missing := make([]*client.Payment, len(page)), 1
	refusal := protocol.OK
	answered := func() {
		if missing--; missing == 0 {
			done(views, refusal)
		}
	}
	may := always
	if !patient {
		may = func(write func()) {
			r.withProgress(account, func(b *protocol.Breaks) {
				if b.Open {
					write()
					return
				}
				refusal = protocol.Unavailable
				answered()
			})
		}
	}
	for i := range page {
		e := &page[i]
		if !letter.IsLast(e) {
			continue
		}
		if rec := records[i]; rec != nil {
			views[i] = r.viewBy(e, rec)
			continue
		}
		missing++
		r.view(ledgerclient.Party{Account: account}, e, may, func(view *client.Payment) {
			views[i] = view
			answered()
		}, func() {
			refusal = protocol.Archived
			answered()
		})
	}
	answered()
}
