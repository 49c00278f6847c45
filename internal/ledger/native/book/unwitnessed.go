package book

import (
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
)

// A payer can make up a Reinstate, proof and all, since its terms name the key that signs. That is harmless where it could as well
// make a transfer. This file has the two cases in which its word alone would do more, and so needs the operator's, or a witness: another member that reports the same hop.
//
//   - The operator has frozen the payer. While that lasts, it takes both to have it charged.
//   - The wallet's hop is blocked, and reconciling had ended. The suspense account would otherwise pay for it unchecked.

// needsWitnesses reports whether those rules hold yet.
func (b *Book) needsWitnesses() bool { return b.rules >= roster.KeptLog }

// stopped reports whether a freeze keeps reconciling from taking a payer's money. A provider's own freeze does not: its
// wallet puts back only what had locked, and could lift that freeze anyway.
func (b *Book) stopped(payer string) bool { return b.needsWitnesses() && b.FrozenByOperator(payer) }

// EvadesFreeze reports whether a hop could take a frozen payer's money under the rules of an earlier format, which a leader must then not log.
func (b *Book) EvadesFreeze(m *protocol.Reinstate) bool {
	if b.needsWitnesses() || !b.window.Covers(&m.Terms) || !b.FrozenByOperator(m.Payer) {
		return false
	}
	return !b.recorded(m) || b.Escrow(m.On(b.ledger), false).State == protocol.Refunded
}

// distrust marks a break that is about to be listed, if its payer's word is not enough for it.
func (b *Book) distrust(item, listed *restore.Item) {
	if !b.needsWitnesses() {
		return
	}
	if listed != nil && listed.Witnessed(item.By) {
		item.Other = listed.Other
	}
	wallets := b.forCustomers(item.Owner)
	known := listed != nil && listed.Kind == protocol.Blocked && !listed.Unproven() && listed.Cause != protocol.NotAuthorized && !awaitsName(listed)
	switch {
	case known, wallets && !b.window.Ended():
	case b.stopped(item.Payer):
		item.Waiting.Unvouched = true // A thief of the payer's key may have left it, so the end of the freeze must not put it back.
		if !item.Unproven() {
			item.Cause = protocol.AccountFrozen
		}
	case wallets && !item.Unproven() && !b.recorded(item.Waiting) && item.Other == "":
		item.Cause = protocol.NotAuthorized
	}
}

// awaitsName reports whether a break that met a freeze outlasts it, until the operator names it.
func awaitsName(item *restore.Item) bool {
	return item.Cause == protocol.AccountFrozen && item.Waiting != nil && item.Waiting.Unvouched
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
	case awaitsName(item):
	case item.Cause == protocol.NotAuthorized && item.Other == "":
		b.executeAgain(item.Owner, item.Waiting, false)
	default:
		return false
	}
	return true
}

// chargePayer tries such a hop on the operator's word. It returns what stands in the way, and whether that may be settled as in any other break.
func (b *Book) chargePayer(listed *restore.Item) (cause protocol.Refusal, ordinary bool) {
	metFreeze, stopped := listed.Cause == protocol.AccountFrozen, b.stopped(listed.Payer)
	thawed := metFreeze && !stopped
	whole := *listed.Waiting
	whole.Unvouched, whole.Unconfirmed = false, false
	if !thawed {
		whole.Short = 0
	}
	cause = b.executeAgain(listed.Owner, &whole, metFreeze && listed.Other != "")
	return cause, thawed && blocks(cause) || cause == protocol.KeyReused || cause == protocol.AttemptOutOfOrder || cause == protocol.HolderChanged
}

// keepsKey reports whether a break that is closed without its hop must still keep its key from paying. It may be
// a true payment, which its receiver has had, and only its payer's account, standing or money kept it from the book.
func (b *Book) keepsKey(item *restore.Item) bool {
	return b.needsWitnesses() && item.Waiting != nil && b.forCustomers(item.Owner) &&
		(restore.Distrusted(&item.Break) || item.Cause == protocol.InsufficientFunds || item.Cause == protocol.UnknownAccount ||
			item.Cause == protocol.HolderChanged || b.stopped(item.Payer))
}
