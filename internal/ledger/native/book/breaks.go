package book

import (
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A break rests on one member's word, and a receiver can sign for anything. So no money
// leaves the suspense account but on the operator's command, and all that does is an ordinary transfer.

// Breaks is the list of them. Only the book may change it.
func (b *Book) Breaks() *restore.List { return b.breaks }

// block lists a Reinstate that cannot be carried out yet. It is tried again whenever its accounts change.
func (b *Book) block(c *Command, m *protocol.Reinstate, cause protocol.Refusal) protocol.Refusal {
	item := restore.Item{Owner: c.Caller, Waiting: new(*m), Break: protocol.Break{
		Kind: protocol.Blocked, Payment: m.Terms.ID(), Escrow: m.On(b.ledger), Payer: m.Payer, Payee: m.Payee, Amount: m.Amount, By: m.By, Cause: cause,
	}}
	item.Waiting.Charter = nil
	listed := b.claimed(item.ID())
	switch {
	case listed == nil && !b.breaks.HasRoomFor(item.By):
		return protocol.OverLimit
	case listed == nil:
	case listed.Closed && (listed.Kind == protocol.Blocked || !listed.Repays):
		return cause
	default: // Its payee has listed it, and may have had the money from the suspense account.
		item.Advanced, item.Repays = listed.Advanced, listed.Repays
	}
	b.distrust(&item, listed)
	b.breaks.Put(item)
	return cause
}

// listed returns a hop's break, or nil.
func (b *Book) listed(m *protocol.Reinstate) *restore.Item {
	return b.claimed((&protocol.Break{Escrow: m.On(b.ledger), Payment: m.Terms.ID(), Payee: m.Payee, Amount: m.Amount}).ID())
}

// needsWord reports whether a blocked hop waits only for the operator to say that its customer may be charged.
func needsWord(cause protocol.Refusal) bool {
	return cause == protocol.Revoked || cause == protocol.Expired
}

// reserveKey follows a wallet's try to hold a first hop again. The rest of that route stands and may yet pay
// the receiver, so if the hop cannot be held, it is a break that keeps its key from any other end.
func (b *Book) reserveKey(c *Command, m *protocol.Reinstate, refusal protocol.Refusal) {
	listed := b.listed(m)
	switch {
	case !b.forCustomers(c.Caller):
	case listed != nil && listed.Unproven() && refusal == protocol.OK:
		b.breaks.Remove(listed.ID())
	case b.byProof() && m.Unconfirmed && m.Terms.Mode == protocol.Universal:
		b.holdKey(c, m, listed)
	case listed == nil && blocks(refusal) && refusal != protocol.KeyReused && !b.window.Finished:
		b.block(c, m, protocol.Busy)
	}
}

// listBreak takes a connector's word that it is out of pocket, as far as that agrees with what is here.
func (b *Book) listBreak(c *Command, m *protocol.Break) protocol.Refusal {
	e, account := b.Escrow(m.Escrow, false), b.Holders(m.By)
	ours := e != nil && e.State != protocol.Voided && e.Terms.ID() == m.Payment
	if ours && m.Kind == protocol.Unpaid { // Its payer may have filled the slot with a trifle.
		ours = e.Payee == m.Payee && e.Amount >= m.Amount
	}
	switch {
	case !b.window.Restored():
		return protocol.Expired
	case m.Kind != protocol.Untraced && m.Kind != protocol.Surplus && (account == nil || account.Owner != c.Caller), m.Payee != m.By && (m.Payee != "" || m.Payer != m.By || m.Kind < protocol.Untraced):
		return protocol.NotAuthorized
	case m.Closed:
		if item := b.breaks.Get(m.ID()); item != nil && (item.Kind == protocol.Unpaid || item.Kind == protocol.Untraced) && item.By == m.By && !item.Closed {
			b.breaks.Remove(m.ID())
		}
		return protocol.OK
	case b.claimed(m.ID()) != nil && !b.claimed(m.ID()).Unproven():
		b.witness(b.claimed(m.ID()), m)
		return protocol.OK
	case m.Kind == protocol.Unpaid && ours && e.State == protocol.Executed:
		return protocol.AlreadyExecuted
	case m.Kind == protocol.Unpaid && ours && !b.window.Doubts(e, m.Payment):
		return protocol.NotFound // It is held, or its refund is no part of the loss.
	case m.Kind == protocol.Unpaid && !ours && e != nil && e.Cursor <= b.window.Floor:
		return protocol.NotFound
	case m.Kind == protocol.Stranded && (!ours || e.State != protocol.Executed || e.Terms.Mode != protocol.Universal || e.Payer != m.By || e.Amount != m.Amount):
		return protocol.NotFound
	case !b.breaks.HasRoomFor(m.By):
		return protocol.OverLimit
	}
	item := restore.Item{Break: *m}
	item.Cause, item.Advanced = protocol.OK, 0
	b.breaks.Put(item)
	if m.Kind == protocol.Unpaid {
		b.window.RecallAll()
	}
	return protocol.OK
}

// isCustomer reports whether the wallet can take payments for an account.
func (b *Book) isCustomer(account string) bool { return b.ofCustomer(b.Holders(account)) }

func (b *Book) ofCustomer(h *Holders) bool {
	return h != nil && (b.forCustomers(h.Owner) || h.Watcher != protocol.PublicKey{} && b.forCustomers(h.Watcher))
}

// listUndelivered takes a sender's wallet's word that a customer here has not had a payment. The account may be lost too.
func (b *Book) listUndelivered(m *protocol.Break) protocol.Refusal {
	e := b.Escrow(m.Escrow, false)
	switch {
	case !b.window.Restored():
		return protocol.Expired
	case m.Closed, m.Payee == "", b.Holders(m.Payee) != nil && !b.isCustomer(m.Payee):
		return protocol.NotAuthorized
	case e != nil && e.State == protocol.Executed && e.Payee == m.Payee && e.Amount >= m.Amount && e.Terms.ID() == m.Payment:
		return protocol.AlreadyExecuted
	case b.claimed(m.ID()) != nil:
		b.witness(b.claimed(m.ID()), m)
		return protocol.OK
	case !b.breaks.HasRoomFor(m.By):
		return protocol.OverLimit
	}
	item := restore.Item{Break: *m}
	item.Cause, item.Advanced = protocol.OK, 0
	b.breaks.Put(item)
	return protocol.OK
}

func (b *Book) settleBreak(c *Command, m *protocol.Settle) protocol.Refusal {
	listed, suspense := b.breaks.Get(m.Break), b.Holders(protocol.Suspense)
	switch h := b.doubted(m.Break); {
	case h != nil:
		return b.endDoubt(c, h, m.Dismiss)
	case listed == nil:
		return protocol.NotFound
	case listed.Closed:
		return protocol.OK // A retry moves nothing.
	case listed.HoldsKey() && m.Dismiss:
		b.refundLost(listed)
		return protocol.OK
	case listed.Unproven() && m.Dismiss:
		b.breaks.Remove(m.Break) // It must be listed again if a proof comes.
		return protocol.OK
	case listed.Unproven():
		return protocol.Unsupported // Its cause is Busy, on which a client would ask again for ever.
	}
	item := *listed
	item.Closed, item.Waiting = true, nil
	if m.Dismiss {
		if b.keepsKey(listed) {
			item.Waiting = listed.Waiting
		}
		b.breaks.Put(item)
		return protocol.OK
	}
	if restore.Distrusted(&listed.Break) {
		cause, ordinary := b.chargePayer(listed)
		if !ordinary {
			return cause
		}
		item.Cause = cause
	}
	// Where only money is lacking, the payer is given that, and the hop executes. Otherwise its slot is gone, and the payee is paid directly.
	funded := item.Cause == protocol.InsufficientFunds || item.Cause == protocol.PriceTooLow || needsWord(item.Cause)
	creditor := b.creditor(listed)
	to, amount := creditor, item.Amount
	if funded {
		to, amount = item.Payer, listed.Waiting.Short
		if !b.Holds(item.Escrow) {
			amount = max(amount, listed.Waiting.Total()-b.Balance(item.Payer).Available)
		}
	} else if item.Repays {
		amount = 0
	}
	switch {
	case item.Kind == protocol.Untraced, item.Kind == protocol.Surplus:
		return protocol.Unsupported // The amount of one is in another ledger's asset, and the other is owed to the operator.
	case item.Kind == protocol.InDoubt && b.Holders(to) != nil && !b.isCustomer(to):
		return protocol.Unsupported // A connector that has paid onward lists its own break.
	case item.Cause == protocol.UnknownAccount, item.Cause == protocol.AttemptOutOfOrder && !b.isCustomer(item.Payee):
		return item.Cause // It goes through by itself once the account is open, or the other attempt has ended.
	case b.Holders(to) == nil, b.awaitsReopening(creditor):
		return protocol.UnknownAccount
	case funded && b.stopped(item.Payer) && !b.Holds(item.Escrow):
		return protocol.AccountFrozen
	case suspense == nil || suspense.Owner != c.Caller:
		return protocol.NotAuthorized
	case b.Balance(protocol.Suspense).Available < amount:
		return protocol.InsufficientFunds
	}
	standsFor := item.Payment
	if funded {
		standsFor = protocol.PaymentID{}
	}
	b.move(protocol.Suspense, to, amount, standsFor)
	item.Advanced += amount
	item.Repays = item.Repays || !funded
	if item.Cause == protocol.HolderChanged && b.keepsKey(listed) {
		item.Waiting = listed.Waiting // Its slot stays empty.
	}
	b.breaks.Put(item)
	if funded {
		whole := *listed.Waiting
		whole.Short, whole.Unvouched, whole.Unconfirmed = 0, false, false
		if refusal := b.executeAgain(listed.Owner, &whole, false); refusal != protocol.OK {
			// Its slot has been filled since it was last tried, in this same entry.
			b.move(to, protocol.Suspense, amount, standsFor)
			b.breaks.Put(*listed)
			return refusal
		}
	}
	return protocol.OK
}

// move makes a transfer to or from the suspense account, in a slot that no caller can fill. Its key is the payment
// whose hop the transfer stands for, or zero for an advance to a payer, so that a bank's core posts no payment twice.
func (b *Book) move(from, to string, amount protocol.Amount, standsFor protocol.PaymentID) {
	if amount == 0 {
		return
	}
	slot := protocol.Slot{Payer: from, Key: protocol.Digest("suspense", &b.window.Era, &b.cursor, &b.now)}
	if b.strict() {
		slot = protocol.Slot{Payer: from, Key: protocol.Hash(standsFor), Time: b.now, Attempt: protocol.LedgersAttempt}
		for b.Escrow(slot.On(b.ledger), false) != nil {
			slot.Time++
		}
	}
	b.adjust(from, -amount, 0)
	b.adjust(to, amount, 0)
	b.record(slot.On(b.ledger), &protocol.Prepare{Slot: slot, Payee: to, Amount: amount}, protocol.Executed)
}

// reviewBreaks ends an entry. It carries out what the entry has unblocked, which may unblock more.
func (b *Book) reviewBreaks() {
	for more := true; more; {
		for _, id := range b.breaks.Mended() {
			b.mend(id)
		}
		var waiting []*restore.Item
		waiting, more = b.breaks.Stirred()
		for _, item := range waiting {
			b.retry(item)
		}
	}
}

func (b *Book) retry(item *restore.Item) {
	if item.HoldsKey() {
		return
	}
	if item.Unproven() {
		if b.holdAgain(item.Owner, item.Waiting) == protocol.OK {
			b.breaks.Remove(item.ID())
		}
		return
	}
	if b.retryDistrusted(item) || item.Cause == protocol.InsufficientFunds && b.Balance(item.Payer).Available < item.Waiting.Total() ||
		item.Cause == protocol.PriceTooLow || item.Cause == protocol.KeyReused || item.Cause == protocol.HolderChanged || needsWord(item.Cause) {
		return // Only the operator can mend the others, and a busy account would have them tried in every entry.
	}
	switch refusal := b.executeAgain(item.Owner, item.Waiting, false); {
	case refusal == item.Cause, refusal == protocol.OK:
	case blocks(refusal):
		next := *item
		next.Cause = refusal
		b.breaks.Put(next)
	case b.isCustomer(item.Payee): // Its payer must not end the break by spoiling the slot. A connector would list its own.
		next := *item
		next.Kind, next.Cause, next.Waiting = protocol.Undelivered, protocol.OK, nil
		b.breaks.Put(next)
	default:
		b.breaks.Remove(item.ID())
	}
}

// mend ends a break whose payee has been paid after all.
func (b *Book) mend(id protocol.Hash) {
	listed := b.breaks.Get(id)
	if listed == nil {
		return
	}
	item := *listed
	if item.Repays {
		back := min(item.Amount, b.Balance(item.Payee).Available)
		b.move(item.Payee, protocol.Suspense, back, item.Payment)
		item.Advanced, item.Repays = item.Advanced-back, false
	}
	if item.Advanced == 0 {
		b.breaks.Remove(id)
		return
	}
	item.Closed, item.Waiting = true, nil
	b.breaks.Put(item)
}

// saveReconciling returns what has changed of it, for a checkpoint.
func (b *Book) saveReconciling() (pairs []store.Pair) {
	if b.unsaved.window {
		pairs = append(pairs, store.Pair{Key: []byte{windowKey}, Value: wire.Encode(&b.window)})
	}
	b.breaks.Save(func(id protocol.Hash, item *restore.Item) {
		pair := store.Pair{Key: append([]byte{breakKey}, id[:]...)}
		if item != nil {
			pair.Value = wire.Encode(item)
		}
		pairs = append(pairs, pair)
	})
	return pairs
}

func (b *Book) loadBreak(value []byte) bool {
	var item restore.Item
	ok := b.store.Decode(value, &item)
	b.breaks.Load(item)
	return ok
}
