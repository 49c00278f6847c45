package receive

import (
	"slices"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// Releases that kept no records listed a settled escrow as a payment even if a thief could have sealed its letter.
// What they told our customers must stand, and nothing later may be believed so. The legacy is the part of the
// ledger's history that they had. It ends at the first record, or where we first began to follow if that is sooner.
type legacy struct {
	end     uint64 // Its last cursor. Until found is set, it may yet prove to be lower.
	found   bool
	waiting []func() // For that.

	rollbacks []Rollback // They had these parts too.

	unmarked bool             // The ledger may have no record, and we are to leave one: see markLegacy.
	tried    string           // The account in which we last tried to, unless the ledger only lacked space.
	retry    protocol.Instant // If it did.
}

// A Rollback is the cursors for which such a release ran again, by its operator's word or the traces in our data folder.
// Nothing else can tell a payment that it took from a forgery that was made while we were down.
type Rollback struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"` // If it is protocol.Present, our own start.
}

func (l *legacy) has(cursor uint64) bool {
	return cursor <= l.end || slices.ContainsFunc(l.rollbacks, func(b Rollback) bool { return b.After < cursor && cursor <= b.Through })
}

// RememberRollbacks takes them before the first step.
func (r *Receiver) RememberRollbacks(all []Rollback) { r.legacy.rollbacks = slices.Clone(all) }

// Rollbacks returns them with their ends, once CaughtUp has been called.
func (r *Receiver) Rollbacks() []Rollback { return slices.Clone(r.legacy.rollbacks) }

// Began is the cursor from which this process, or an earlier one that kept records, first followed the ledger.
// It is known once CaughtUp has been called.
func (r *Receiver) Began() uint64 { return r.began }

// RememberBegan takes an earlier process's Began, or protocol.Present, before the first step. It matters only
// while the ledger has no record, so we then leave one.
func (r *Receiver) RememberBegan(cursor uint64) { r.began, r.legacy.unmarked = cursor, true }

// BeganKey is that of the slot which a wallet voids at its start, unasked.
var BeganKey = protocol.Digest("began")

// markLegacy writes a record that names no escrow. Without it, a wallet that has never been paid
// would take the loss of its disk for an upgrade, and believe what was forged since.
func (r *Receiver) markLegacy() {
	l, account := &r.legacy, r.home.Owned()
	if !l.unmarked || !r.rebuilt || account == l.tried || r.resting(l.retry) {
		return
	}
	l.unmarked, l.tried = false, account
	r.home.Do(r.now, blankRecord(account, BeganKey), func(reply *protocol.Reply) {
		l.unmarked = recordIn(reply.Body) == nil
		if reply.Refusal == protocol.DiskFull {
			l.tried, l.retry = "", r.now.Add(ledgerRetry)
		}
	})
}

// beginLegacy is called when the stream is first live.
func (r *Receiver) beginLegacy() {
	r.began = min(r.began, r.home.Cursor())
	r.legacy.end = r.began
	for i, b := range r.legacy.rollbacks {
		if b.Through == protocol.Present {
			r.legacy.rollbacks[i].Through = r.started
		}
	}
	if len(r.legacy.waiting) > 0 {
		r.findLegacy(0)
	}
}

// isLegacy finds out whether an escrow settled under a release that kept no records.
func (r *Receiver) isLegacy(e *protocol.Escrow, use func(bool)) {
	l := &r.legacy
	if l.found || r.rebuilt && e.Cursor > l.end {
		use(l.has(e.Cursor))
		return
	}
	l.waiting = append(l.waiting, func() { use(l.has(e.Cursor)) })
	if r.rebuilt && len(l.waiting) == 1 {
		r.findLegacy(0)
	}
}

// findLegacy reads history forwards from a cursor, as far as the first record.
func (r *Receiver) findLegacy(from uint64) {
	r.home.Do(r.now, &protocol.History{From: from, Limit: customer.PageSize}, func(reply *protocol.Reply) {
		l := &r.legacy
		page, ok := reply.Body.(*protocol.Page)
		for i := 0; ok && i < len(page.Escrows); i++ {
			if e := &page.Escrows[i]; recordIn(e) != nil {
				l.end = min(l.end, e.Cursor)
			}
		}
		switch {
		case !ok:
			l.end = min(l.end, from) // We know nothing of the rest.
		case page.More && page.Next < l.end:
			r.findLegacy(page.Next)
			return
		}
		waiting := l.waiting
		l.found, l.waiting = true, nil
		for _, next := range waiting {
			next()
		}
	})
}
