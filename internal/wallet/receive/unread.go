package receive

import (
	"cmp"
	"slices"

	"example.com/relay/internal/wallet/receive/letter"
	"example.com/relay/protocol"
)

// A wallet that starts with an old directory can be shown an escrow before it hears of the key that sealed its letter.
// It may have offered that payment in an earlier life, so it keeps the escrow, and tries again with each later entry.

// An unread is a held escrow, from before we had seen them all, that we cannot judge yet.
type unread struct {
	*offer
	serial uint64 // Of its origin's entry when we last tried.
	asking bool   // We are reading its record.
}

// recollect deals with a held escrow that we would turn away, but that an earlier process may have taken.
func (r *Receiver) recollect(o *offer) {
	e, u := &o.escrow, &unread{o, r.serialOf(o.origin()), true}
	r.unread[o.id] = append(r.unread[o.id], u)
	part, holds := r.relisting.of(e.Payee), 0
	if !r.rebuilt {
		holds = 1
	}
	r.recalling += holds
	r.relisting.reading++
	part.reading++
	r.findRecord(payerOf(e), e, func(rec *record, recordInReach bool) {
		r.findMark(e, rec, func(rec *record, markInReach bool) {
			if !recordInReach || !markInReach {
				u.asking = false // Its deadline is beyond the horizon, so it only waits for its end.
			} else if slices.Contains(r.unread[o.id], u) { // Or else it has settled, or has been shown again.
				r.dropUnread(e, o.id)
				r.recollected(o, rec)
			}
			r.recalling -= holds
			r.relisting.reading--
			part.reading--
		})
	})
}

func (r *Receiver) recollected(o *offer, rec *record) {
	if twin := r.offers[o.id]; rec.names(&o.escrow) && twin != nil && twin.in(held) {
		r.recorded(twin, rec) // It was shown to us first.
	}
	if l := r.reopen(&o.escrow, rec); l != nil && !r.spokenFor(o.id) && r.canAnswer(o.terms()) {
		o.Letter = *l
		r.arrived(o)
		return
	}
	o.Letter = letter.Letter{}
	switch believed, refusal := r.assess(o); {
	case refusal == protocol.OK: // Our directory has changed while we asked.
		r.arrived(o)
	case believed || r.letters.Opens(&o.escrow):
		r.turnAway(o, refusal)
	default: // A later entry of its origin might open its letter.
		r.unread[o.id] = append(r.unread[o.id], &unread{offer: o, serial: r.serialOf(o.origin())})
	}
}

// canAnswer reports whether we have the key, and know the committee, that an answer needs.
func (r *Receiver) canAnswer(terms *protocol.Terms) bool {
	return r.letters.SignsWith(terms) && (terms.Mode == protocol.Universal || r.market.Recorded(terms.Committee) != nil)
}

// findMark passes on an escrow's record. Releases that kept none marked the offers
// whose committees they had ceased to trust, and such a mark will do in its place, unless it is older than the escrow.
func (r *Receiver) findMark(e *protocol.Escrow, rec *record, use func(_ *record, inReach bool)) {
	l := new(letter.Letter)
	if rec != nil || r.letters.Open(e, e.Terms.ID(), l) != letter.Believed || r.market.Trusts(&e.Terms) {
		use(rec, true)
		return
	}
	mark := protocol.Slot{Payer: e.Payee, Key: protocol.Digest("trusted", &e.ID)}
	r.home.DoFor(r.now, payerOf(e), mark.Find(), func(reply *protocol.Reply) {
		if found, ok := reply.Body.(*protocol.Escrow); ok && found.State == protocol.Voided {
			rec = &record{Escrow: e.ID, Writer: l.Writer, written: found.SettledAt}
		}
		use(rec, reached(reply))
	})
}

// rereading reports whether we are about to learn if a payment was offered before we started.
func (r *Receiver) rereading(id protocol.PaymentID) bool {
	return slices.ContainsFunc(r.unread[id], func(u *unread) bool { return u.asking || r.reloaded })
}

// dropUnread forgets an escrow, and reports whether it was kept.
func (r *Receiver) dropUnread(e *protocol.Escrow, id protocol.PaymentID) bool {
	i := slices.IndexFunc(r.unread[id], func(u *unread) bool { return u.escrow.ID == e.ID })
	if i < 0 {
		return false
	}
	r.unread[id] = slices.Delete(r.unread[id], i, i+1)
	if len(r.unread[id]) == 0 {
		delete(r.unread, id)
	}
	return true
}

// serialOf is zero for a wallet that we do not know, and otherwise grows with each entry.
func (r *Receiver) serialOf(origin string) uint64 {
	if p := r.market.Peer(origin); p != nil {
		return p.Firm.Serial + 1
	}
	return 0
}

// reread judges again, oldest first, the escrows whose origins have a later entry.
func (r *Receiver) reread() {
	var again []*unread
	for _, kept := range r.unread {
		for _, u := range kept {
			if u.serial != r.serialOf(u.escrow.Route.Origin) {
				again = append(again, u)
			}
		}
	}
	slices.SortFunc(again, func(a, b *unread) int { return cmp.Compare(a.escrow.Cursor, b.escrow.Cursor) })
	for _, u := range again {
		r.PaymentChanged(&u.escrow, u.id)
	}
}
