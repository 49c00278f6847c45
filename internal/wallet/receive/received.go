package receive

import (
	"cmp"

	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/holders"
	"example.com/relay/protocol"
)

// Received reads a payment that has been made to one of our customers, by its record. Unless a time is zero, our ledger searches its archive from then.
func (r *Receiver) Received(account string, id protocol.PaymentID, since protocol.Instant, done func(customer.Received, protocol.Refusal)) {
	party, find := ledgerclient.Party{Account: account}, id.Record(account).Find()
	find.Sure, find.Deadline = true, since
	r.home.DoFor(r.now, party, find, func(reply *protocol.Reply) {
		rec := recordIn(reply.Body)
		if rec == nil {
			done(customer.Received{}, cmp.Or(reply.Refusal, protocol.NotFound))
			return
		}
		r.home.DoFor(r.now, party, &protocol.ReadHops{Account: account, Escrow: &rec.Escrow, Since: since}, func(reply *protocol.Reply) {
			found, _ := reply.Body.(*protocol.Hops)
			if found == nil || len(found.Hops) != 1 || found.Hops[0].State != protocol.Executed || !rec.names(&found.Hops[0].Escrow) {
				done(customer.Received{}, cmp.Or(reply.Refusal, protocol.NotFound))
			} else {
				done(r.receivedIn(&found.Hops[0].Escrow, rec), protocol.OK)
			}
		})
	})
}

func (r *Receiver) receivedIn(e *protocol.Escrow, rec *record) customer.Received {
	received := customer.Received{Payment: *r.viewBy(e, rec), Escrow: e.ID, HadParties: e.Terms.Parties != protocol.Hash{}}
	received.Inherited = holders.Earlier(r.rows.Peek(), e.Payee, e.Cursor)
	if l := r.reopen(e, rec); l != nil {
		received.Original = &protocol.Original{Terms: e.Terms, Details: l.Details}
		if l.Annex != nil && l.Annex.Parties.Digest() == e.Terms.Parties {
			received.Parties = l.Annex.Parties
		}
	}
	return received
}

// returnsAnothers reports whether an offer returns a payment that an earlier holder of its receiver's account made.
func (r *Receiver) returnsAnothers(o *offer) bool {
	return o.Details.Returns != protocol.PaymentID{} && o.Annex != nil && o.Annex.Original != nil &&
		!holders.Made(r.rows.Peek(), o.escrow.Payee, o.Annex.Original.Details.Nonce)
}

// annexed reports whether an offer's letter has all that our signature would vouch for.
func (o *offer) annexed() bool {
	_, badParties := customer.TidyParties(o.parties())
	return o.Annex.Proves(o.terms(), &o.Details) && len(o.parties()) <= protocol.MaxParties && badParties == nil
}

func (o *offer) parties() string {
	if o.Annex == nil || o.Annex.Parties == nil {
		return ""
	}
	return o.Annex.Parties.Data
}
