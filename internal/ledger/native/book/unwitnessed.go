package book

import (
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
)

// A payer can make up a Reinstate, proof and all, since its terms name the key that signs. That is harmless where it could as well
// make a transfer. This file has the two cases in which its word alone would do more, and so needs a witness: another member that reports the same hop.
//
//   - The operator has frozen the payer. Even with a witness, only the operator can have it charged.
//   - The wallet's hop is blocked, and reconciling had ended. The suspense account would otherwise pay for it unchecked.

// needsWitnesses reports whether those rules hold yet.
func (b *Book) needsWitnesses() bool { return b.rules >= roster.KeptLog }

// stopped reports whether a freeze keeps reconciling from taking a payer's money. A provider's own freeze does not: its
// wallet puts back only what had locked, and could lift that freeze anyway.
func (b *Book) stopped(payer string) bool { return b.needsWitnesses() && b.FrozenByOperator(payer) }

// distrust gives a break that is about to be listed the cause for which it needs a witness, if it does.
func (b *Book) distrust(item, listed *restore.Item) {
	if !b.needsWitnesses() {
		return
	}
	if listed != nil && listed.Witnessed(item.By) {
		item.Other = listed.Other
	}
	known := listed != nil && listed.Kind == protocol.Blocked && !listed.Unproven() && !restore.Distrusted(&listed.Break) || b.recorded(item.Waiting)
	switch {
	case b.stopped(item.Payer) && item.Unproven():
		item.Waiting.Unvouched = true // Or the end of the freeze would have it held.
	case b.stopped(item.Payer):
		item.Cause = protocol.AccountFrozen
	case b.window.Ended() && b.forCustomers(item.Owner) && !item.Unproven() && !known && item.Other == "":
		item.Cause = protocol.NotAuthorized
	}
}

// recorded reports whether the book has a hop's terms from elsewhere than its Reinstate.
func (b *Book) recorded(m *protocol.Reinstate) bool {
	e := b.Escrow(m.On(b.ledger), false)
	return e != nil && e.State != protocol.Voided && repeat(e, &m.Prepare).Refusal == protocol.OK
}

// witness takes a report of a hop that is listed already.
func (b *Book) witness(listed *restore.Item, report *protocol.Break) {
	if b.needsWitnesses() && listed.Kind == protocol.Blocked && !listed.Closed && listed.Other == "" && report.By != listed.By {
		item := *listed
		item.Other = report.Other
		b.breaks.Put(item)
		b.breaks.Stir(item.Payer)
	}
}

// retryDistrusted reports whether a waiting hop is such a one, and then does all that may be done without the operator.
func (b *Book) retryDistrusted(item *restore.Item) bool {
	switch {
	case item.Cause == protocol.AccountFrozen: // Its end does not help, since a thief of the payer's key may have left the hop.
	case b.stopped(item.Payer):
		next := *item
		next.Cause = protocol.AccountFrozen
		b.breaks.Put(next)
	case item.Cause == protocol.NotAuthorized && item.Other == "":
		b.executeAgain(item.Owner, item.Waiting, false)
	default:
		return false
	}
	return true
}

// chargePayer settles such a hop. The suspense account gives nothing.
func (b *Book) chargePayer(listed *restore.Item) protocol.Refusal {
	frozen := listed.Cause == protocol.AccountFrozen
	if frozen && listed.Other == "" && !b.Holds(listed.Escrow) {
		return protocol.AccountFrozen
	}
	whole := *listed.Waiting
	whole.Short, whole.Unvouched, whole.Unconfirmed = 0, false, false
	return b.executeAgain(listed.Owner, &whole, frozen)
}
