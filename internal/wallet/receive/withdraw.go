package receive

import (
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A sender may withdraw a payment until it has been offered. We then bar it on our ledger, and decline it.

// barRoom is an eighth of the bars that our ledger holds. We count ours only in memory, and
// one can last an hour, so the ledger must also have room for those from before our last restarts.
const barRoom = protocol.MaxBars / 8

// bars shares our ledger's bars among the wallets that pay our customers, and each one's among its senders.
// A bar outlasts its payment's escrow, so it is counted until the ledger lifts it.
type bars struct {
	room  flow.Room
	lifts node.Timers[barHolder]
}

type barHolder struct{ origin, sender string }

// liftedBy is when the ledger will have lifted a payment's bar.
func liftedBy(o *offer) protocol.Instant { return o.terms().Deadline.Add(2 * protocol.BarTime) }

// askBar has the ledger bar a payment, and tells done whether it did. It does nothing, and reports false, if the sender has no room.
func (r *Receiver) askBar(o *offer, done func(barred bool)) bool {
	b, holder := &r.bars, barHolder{o.origin(), o.sender()}
	for lifted := range b.lifts.Due(r.now) {
		b.room.Free(lifted.origin, 1, lifted.sender)
	}
	if !b.room.Fits(holder.origin, 1, holder.sender) {
		return false
	}
	b.room.Take(holder.origin, 1, holder.sender)
	r.home.DoFor(r.now, o.party(), &protocol.Bar{Terms: *o.terms()}, func(reply *protocol.Reply) {
		if reply.Refusal == protocol.OK {
			b.lifts.Add(liftedBy(o), holder)
		} else {
			b.room.Free(holder.origin, 1, holder.sender)
		}
		done(reply.Refusal == protocol.OK)
	})
	return true
}

func (r *Receiver) withdraw(from string, m *protocol.Withdraw) {
	origin, sender := r.origins.of(from), m.Invitation.Details.Sender.Account
	expiry := m.Terms.Deadline.Add(r.home.Ledger.Bounds().Worst())
	if !r.rebuilt || !fitToSubmit(m.Invitation.Ledgers) || r.proposable(from, &m.Terms, &m.Invitation.Details, expiry) != protocol.OK ||
		!origin.mayWithdraw(r.now, sender) {
		return
	}
	id := m.Terms.ID()
	switch o := r.offers[id]; {
	case o == nil && (!r.seenAll || r.rereading(id)):
		// We cannot yet tell whether we offered it before we started. Its sender will ask again.
	case o == nil:
		if r.now < m.Terms.Deadline && origin.withdrawn.Fits(sender, 1) && origin.barring.Fits(sender, 1) {
			o = &offer{id: id}
			o.escrow.Terms, o.escrow.Route.Origin, o.Invitation = m.Terms, from, m.Invitation
			r.bar(origin, o)
		}
	case o.in(incomplete) && o.kept, o.in(answerable), o.answer == accepted:
		r.out.Send(from, &protocol.Progress{Payment: id}) // It was offered, perhaps before we started, so the choice is the receiver's.
	case o.in(incomplete) && (o.stale && !r.seenAll || r.mayHaveTicket(o)): // It may have been.
	case o.in(incomplete):
		r.barHeld(o)
	case o.answer == withdrawn && o.stage == answered:
		r.out.Send(from, &protocol.Progress{Payment: id, Refusal: protocol.Withdrawn})
	case o.answer == withdrawn:
		r.inTurn(o, withdrawnChore)
	}
}

// bar has the ledger keep our promise before we give it. We could forget it
// in a restart, and then offer a payment that we had declined.
func (r *Receiver) bar(origin *origin, o *offer) {
	r.enter(o, barring)
	r.put(o)
	origin.withdrawn.Take(o.sender(), 1)
	origin.barring.Take(o.sender(), 1)
	done := func(barred bool) {
		origin.barring.Free(o.sender(), 1)
		switch {
		case o.stage != barring: // The escrow came first.
		case barred:
			r.enter(o, forestalled)
			o.repeat = r.seen.again(o.id)
			r.remindAfter(liftedBy(o).Sub(r.now), o) // No sooner: a timer would outlive a refusal.
			r.inTurn(o, withdrawnChore)
		default:
			r.forgetWithdrawn(o)
		}
	}
	r.neverOffered(o, func(sure bool) {
		if !sure || o.stage != barring || !r.askBar(o, done) {
			done(false)
		}
	})
}

// neverOffered finds out whether that is sure of a payment that we do not remember. It may have been declined, and have ended.
// A sender that was told it was withdrawn would try again.
func (r *Receiver) neverOffered(o *offer, use func(sure bool)) {
	account := o.Details.Receiver.Account
	if !protocol.ValidName(account) {
		use(true)
		return
	}
	r.home.DoFor(r.now, o.party(), o.id.Record(account).Find(), func(reply *protocol.Reply) {
		switch rec := recordIn(reply.Body); {
		case rec == nil:
			use(slices.Contains([]protocol.Refusal{protocol.NotFound, protocol.UnknownAccount, protocol.NotAuthorized}, reply.Refusal))
		case rec.Asked && o.terms().Prompt:
			use(true)
		default: // It came. If it is barred, we withdrew it then.
			r.home.DoFor(r.now, o.party(), &protocol.Probe{Payment: o.id}, func(reply *protocol.Reply) {
				seen, ok := reply.Body.(*protocol.Sighting)
				use(ok && seen.State == protocol.Voided)
			})
		}
	})
}

func (r *Receiver) forgetWithdrawn(o *offer) {
	r.enter(o, gone)
	r.remove(o)
	r.origins.of(o.origin()).withdrawn.Free(o.sender(), 1)
}

// barHeld withdraws a payment whose escrow has come, and that we have not offered. The bar marks the escrow, so that
// we cannot forget our decline in a restart, and then offer the payment when its last consent comes.
func (r *Receiver) barHeld(o *offer) {
	asked := r.askBar(o, func(barred bool) {
		if barred && o.stage == withdrawing {
			r.inTurn(o, withdrawnChore)
		}
	})
	if asked {
		r.enter(o, withdrawing)
	}
}

// markedBarred acts on the ledger's word that we barred a payment, perhaps before we started.
func (r *Receiver) markedBarred(o *offer) {
	if o.in(incomplete) {
		r.enter(o, withdrawing)
		r.inTurn(o, withdrawnChore)
	}
}
