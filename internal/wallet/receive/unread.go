package receive

import (
	"cmp"
	"slices"

	"example.com/relay/protocol"
)

// A wallet that starts with an old directory can be shown an escrow before it hears of the key that sealed its letter.
// It may have offered that payment in an earlier life, so it keeps the escrow, and tries again with each later entry.

// An unread is a held escrow, from before we had seen them all, that we cannot judge yet.
type unread struct {
	escrow protocol.Escrow
	serial uint64 // Of its origin's entry when we last tried.
	asking bool   // We are reading its record.
	stale  bool   // As in a gathering.
}

// rereading reports whether we are about to learn if a payment was offered before we started.
func (r *Receiver) rereading(id protocol.PaymentID) bool {
	return slices.ContainsFunc(r.unread[id], func(u *unread) bool { return u.asking || r.reloaded })
}

// keepUnread keeps an escrow if a later entry of its origin might open its letter, and reports whether it did.
func (r *Receiver) keepUnread(e *protocol.Escrow, id protocol.PaymentID) bool {
	if origin := r.market.Peer(e.Route.Origin); origin != nil {
		if _, opened := r.postbox.OpenFrom(origin.Firm, e, new(protocol.Invitation)); opened {
			return false
		}
	}
	r.unread[id] = append(r.unread[id], &unread{escrow: *e, serial: r.serialOf(e.Route.Origin)})
	return true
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
		r.Changed(&u.escrow)
	}
}
