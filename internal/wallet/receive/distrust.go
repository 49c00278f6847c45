package receive

import (
	"cmp"
	"slices"

	"example.com/relay/internal/ledgerclient"
	"example.com/relay/protocol"
)

// A payment under way keeps its committee, though we stop trusting a member. After a restart we could not tell it from
// one that came under a false committee while we were down. So we leave a mark for it on the ledger: a voided slot of its receiver's.

func markOf(e *protocol.Escrow) protocol.Slot {
	return protocol.Slot{Payer: e.Payee, Key: protocol.Digest("trusted", &e.ID)}
}

// unmarked reports whether an offer needs a mark that it does not have.
func (r *Receiver) unmarked(o *offer) bool {
	return o.escrow != nil && !o.marked && !r.market.Trusts(&o.terms)
}

func (r *Receiver) mark(o *offer) {
	o.marked = true
	r.home.DoFor(r.now, o.party(), &protocol.Void{Slot: markOf(o.escrow)}, nil)
}

// markDistrusted marks, oldest first, the offers whose committees we have ceased to trust.
func (r *Receiver) markDistrusted() {
	var offers []*offer
	for _, o := range r.offers {
		if r.unmarked(o) {
			offers = append(offers, o)
		}
	}
	slices.SortFunc(offers, func(a, b *offer) int { return cmp.Compare(a.escrow.Cursor, b.escrow.Cursor) })
	for _, o := range offers {
		r.mark(o)
	}
}

// findMark takes an older escrow under a committee that we do not trust, if an earlier process marked it.
func (r *Receiver) findMark(e *protocol.Escrow, in *protocol.Invitation, id protocol.PaymentID) {
	u := &unread{*e, r.serialOf(e.Route.Origin)}
	r.unread[id] = append(r.unread[id], u)
	party := ledgerclient.Party{Member: e.Route.Origin, Account: in.Details.Sender.Account}
	r.home.DoFor(r.now, party, markOf(e).Find(), func(reply *protocol.Reply) {
		if !slices.Contains(r.unread[id], u) {
			return // It has settled, or has been shown again.
		}
		r.dropUnread(&u.escrow, id)
		charter := r.market.Recorded(u.escrow.Terms.Committee)
		if reply.Refusal == protocol.OK && r.offers[id] == nil && charter != nil && !r.config.Network.Compromised(charter) {
			r.arrived(&u.escrow, in, id)
		}
	})
}
