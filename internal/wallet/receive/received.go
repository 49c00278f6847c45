package receive

import (
	"bytes"
	"cmp"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// Received reads a payment that has been made to one of our customers, by its record. Unless a time is zero, our ledger searches its archive from then.
// It answers Unavailable, and not NotFound, while the payment may have been made and yet cannot be shown.
func (r *Receiver) Received(account string, id protocol.PaymentID, since protocol.Instant, done func(customer.Received, protocol.Refusal)) {
	read := func(whole bool) {
		whole = whole && !r.mayLackRecord(id)
		r.readReceived(account, id, since, func(received customer.Received, refusal protocol.Refusal) {
			if refusal == protocol.NotFound && (!whole || r.mayLackRecord(id)) {
				refusal = protocol.Unavailable
			}
			done(received, refusal)
		})
	}
	r.withProgress(account, func(b *protocol.Breaks) { read(b.Open && len(b.Unfinished) == len(b.Away)) })
}

// Held returns an offer whose escrow our ledger holds, unless it is forged or was withdrawn. It is pending if it awaits no answer of its receiver's.
func (r *Receiver) Held(id protocol.PaymentID) (client.Payment, bool) {
	o := r.offers[id]
	if o == nil || !o.in(held) || o.stage == spoiled || o.stage == withdrawing || o.answer == withdrawn {
		return client.Payment{}, false
	}
	p := o.view()
	if _, open := r.Unanswered(id, ""); !open {
		p.State = client.Pending
	}
	return p, true
}

// withProgress says how far our ledger has come since its last restore, without its breaks. One that does not say is not Open.
func (r *Receiver) withProgress(account string, use func(*protocol.Breaks)) {
	if era := r.home.Eras().Current(); !era.Restored() {
		use(&protocol.Breaks{Open: true})
		return
	}
	noBreaks := protocol.Hash(bytes.Repeat([]byte{0xff}, len(protocol.Hash{})))
	r.home.DoFor(r.now, ledgerclient.Party{Account: account}, &protocol.GetBreaks{After: noBreaks}, func(reply *protocol.Reply) {
		b, _ := reply.Body.(*protocol.Breaks)
		use(cmp.Or(b, new(protocol.Breaks)))
	})
}

// mayLackRecord reports whether a payment may have executed ahead of its record, in our time or in an earlier process's.
func (r *Receiver) mayLackRecord(id protocol.PaymentID) bool {
	o, sweep := r.offers[id], &r.records.sweep
	return o != nil && o.in(held) && !o.recorded || r.records.awaited[id] > 0 || !sweep.done && !sweep.gap
}

func (r *Receiver) readReceived(account string, id protocol.PaymentID, since protocol.Instant, done func(customer.Received, protocol.Refusal)) {
	party, find := ledgerclient.Party{Account: account}, id.Record(account).Find()
	find.Sure, find.Deadline = true, since
	r.home.DoFor(r.now, party, find, func(reply *protocol.Reply) {
		rec := recordIn(reply.Body)
		if rec == nil {
			done(customer.Received{}, cmp.Or(reply.Refusal, protocol.NotFound))
			return
		}
		r.home.DoFor(r.now, party, &protocol.ReadHops{Account: account, Escrow: &rec.Escrow, Since: since}, func(reply *protocol.Reply) {
			switch found, _ := reply.Body.(*protocol.Hops); {
			case found == nil || len(found.Hops) != 1 || !rec.names(&found.Hops[0].Escrow):
				done(customer.Received{}, cmp.Or(reply.Refusal, protocol.NotFound))
			case found.Hops[0].State == protocol.Executed:
				r.tellReceived(&found.Hops[0].Escrow, rec, done)
			case found.Hops[0].State == protocol.Prepared && r.mayBePaid(&found.Hops[0].Escrow, id):
				done(customer.Received{}, protocol.Unavailable)
			default:
				done(customer.Received{}, protocol.NotFound)
			}
		})
	})
}

func (r *Receiver) tellReceived(e *protocol.Escrow, rec *record, done func(customer.Received, protocol.Refusal)) {
	tell := func(stands bool) {
		if stands {
			done(r.receivedIn(e, rec), protocol.OK)
		} else {
			done(customer.Received{}, protocol.Unavailable)
		}
	}
	if !r.whenKept(e, tell) {
		tell(true)
	}
}

// mayBePaid reports whether a sender may have been told that a payment is paid, though our ledger has just shown it as held.
func (r *Receiver) mayBePaid(e *protocol.Escrow, id protocol.PaymentID) bool {
	o := r.offers[id]
	return o == nil || o.answer == accepted || o.rescue.Load() == rescued || r.predatesRestore(e)
}

func (r *Receiver) receivedIn(e *protocol.Escrow, rec *record) customer.Received {
	received := customer.Received{Payment: *r.viewBy(e, rec), Escrow: e.ID, HadParties: e.Terms.Parties != protocol.Hash{}}
	received.Inherited, received.PutBack = holders.Earlier(r.rows.Peek(), e.Payee, e.Cursor), holders.PutBack(r.home.Eras(), e)
	if l := r.reopen(e, rec); l != nil {
		received.Original, received.Ledgers = &protocol.Original{Terms: e.Terms, Details: l.Details}, l.Ledgers
		if l.Annex != nil && l.Annex.Parties.Digest() == e.Terms.Parties {
			received.Parties, received.Sent = l.Annex.Parties, l.Annex.Sent
		}
	}
	return received
}

// refuseReturn says why an offer may return a payment that another holder of its receiver's account made, or is OK.
func (r *Receiver) refuseReturn(o *offer) protocol.Refusal {
	switch {
	case o.Details.Returns == protocol.PaymentID{}, o.Annex == nil, o.Annex.Original == nil, holders.Made(r.rows.Peek(), o.escrow.Payee, o.Annex.Original):
		return protocol.OK
	case holders.MayHaveMade(r.rows.Peek(), r.home.Eras(), o.escrow.Payee, o.Annex.Original):
		return customer.HolderInDoubt
	}
	return protocol.UnknownAccount
}

// annexed reports whether an offer's letter has all that our signature would vouch for.
func (o *offer) annexed() bool {
	return o.Annex.Proves(o.terms(), &o.Details) && customer.ValidParties(o.parties())
}

func (o *offer) parties() string {
	if o.Annex == nil || o.Annex.Parties == nil {
		return ""
	}
	return o.Annex.Parties.Data
}
