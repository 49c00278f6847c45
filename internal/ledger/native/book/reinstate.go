package book

import (
	"slices"

	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is how a restored ledger takes back the hops that it lost. breaks.go and doubts.go have what is left over.

// Window is the loss that is being made good, if any. Only the book may change it.
func (b *Book) Window() *restore.Window { return &b.window }

// beginReconciling follows the start of an era that declares a loss.
func (b *Book) beginReconciling(e *protocol.Era) {
	oldest := protocol.Never
	for e := range b.Held(0) {
		if e.Terms.Mode == protocol.Universal {
			oldest = min(oldest, e.PreparedAt)
		}
	}
	b.narrowHandovers()
	b.window.Begin(e, b.now, oldest)
	b.unsaved.window = true
}

// HoldsBack returns Busy for a command that must wait until the ledger opens. A repeat is still told what is in its slot.
// A key whose payment is blocked has been paid, and so is Unavailable for any other end until the operator has seen to that.
func (b *Book) HoldsBack(command wire.Value) protocol.Refusal {
	var slot *protocol.Slot
	switch m := command.(type) {
	case *protocol.Prepare:
		slot = &m.Slot
	case *protocol.Void:
		if len(m.Note) == 0 || m.Note[0] != protocol.InscriptionMark {
			slot = &m.Slot
		}
	case *protocol.Receive:
		return unless(!b.window.Shut(), protocol.Busy)
	case *protocol.Claim:
		if b.window.Restored() && b.Holds(m.Escrow) && b.window.Freezes(b.HeldEscrow(m.Escrow)) {
			if b.byProof() && b.now >= b.HeldEscrow(m.Escrow).Expiry {
				return protocol.Expired // It can no longer thaw, and its claim must not be repeated for as long as it is in doubt.
			}
			return protocol.Busy
		}
	}
	switch {
	case slot == nil, !b.window.Shut() && !b.breaks.Blocks(slot.Payer, slot.Key), b.Escrow(slot.On(b.ledger), false) != nil:
		return protocol.OK
	case b.window.Shut():
		return protocol.Busy
	}
	return protocol.Unavailable
}

// reconcile carries out the commands of reconciling.
func (b *Book) reconcile(c *Command) protocol.Refusal {
	b.unsaved.window = b.window.Restored()
	if b.needsWitnesses() {
		b.window.NoteEnd()
	}
	switch m := c.Body.(type) {
	case *protocol.Reinstate:
		return b.reinstate(c, m)
	case *protocol.Break:
		switch m.Kind {
		case protocol.Undelivered:
			return b.listUndelivered(m)
		case protocol.InDoubt:
			return b.listDoubt(m)
		}
		return b.listBreak(c, m)
	case *protocol.Reconciled:
		if b.strict() && m.Provisional && m.Era == b.window.Era && b.window.MayHideKeys(m.Connector) {
			return protocol.OK // Only its whole report ends the doubt.
		}
		return b.window.Report(m)
	case *protocol.Waive:
		if b.strict() {
			b.window.ForgetProvisional(m.Era, m.Connector)
		}
		if b.byProof() {
			b.window.Release(m)
		}
		if b.needsWitnesses() {
			b.window.WantStubs(m)
		}
		return b.window.Waive(m)
	case *protocol.Prove:
		return b.prove(m)
	case *protocol.Settle:
		return b.settleBreak(c, m)
	case *protocol.Conclude:
		b.conclude(m)
		return protocol.OK
	}
	return protocol.Malformed
}

// conclude opens the ledger.
func (b *Book) conclude(m *protocol.Conclude) {
	if b.window.Conclude(b.now, m); b.window.Finished {
		b.breaks.DropUnproven() // Any of those payments that had executed would have its proof by now.
	}
	if !b.byProof() && m.Era == b.window.Era {
		b.lapse()
	}
}

func (b *Book) reinstate(c *Command, m *protocol.Reinstate) protocol.Refusal {
	payer := b.Holders(m.Payer)
	switch {
	case !b.window.Covers(&m.Terms):
		return protocol.Expired
	case payer != nil && payer.Owner != c.Caller, m.Rider != nil && !b.forCustomers(c.Caller):
		return protocol.NotAuthorized
	case payer == nil && b.needsWitnesses() && !b.forCustomers(c.Caller) && m.Payer != m.By:
		return protocol.NotAuthorized // A connector's account has its name. Under another, it would get round its freeze.
	case b.MayHaveForgotten(m) && !(c.Verified && b.strict()):
		return protocol.TooOld // It may have executed.
	case m.Charter != nil && b.adopt(m.Charter) != protocol.OK, m.Terms.Mode == protocol.Atomic && b.charters[m.Terms.Committee] == nil:
		return protocol.NoCharter
	case m.Proof == nil:
		refusal := b.holdAgain(c.Caller, m)
		b.reserveKey(c, m, refusal)
		return refusal
	}
	late := !m.Unvouched && b.comesLate(c, m)
	if late {
		m = new(*m)
		m.Unvouched = true
	}
	refusal := b.executeAgain(c.Caller, m, false)
	if (late || !m.Unvouched) && refusal == protocol.Revoked { // Its stub is sound, and its proof may have been made late.
		return b.block(c, m, protocol.Expired)
	}
	if blocks(refusal) {
		return b.block(c, m, refusal)
	}
	return refusal
}

// MayHaveForgotten reports whether a hop's slot may have a record beyond the horizon.
func (b *Book) MayHaveForgotten(m *protocol.Reinstate) bool {
	return b.Floor().Cursor > 0 && b.Floor().Passed(m.Terms.Deadline) && b.Escrow(m.On(b.ledger), false) == nil
}

// comesLate reports whether a customer's universal hop has a key whose last slot is closed, so that its customer may have had a final answer since the restore.
// Every honest connector that was not waived has brought its proofs before the ledger opens, unless its payment was still under way.
func (b *Book) comesLate(c *Command, m *protocol.Reinstate) bool {
	if b.window.Shut() || m.Terms.Mode != protocol.Universal || !b.forCustomers(c.Caller) {
		return false
	}
	if e := b.Latest(m.Find()); e == nil || e.State == protocol.Prepared {
		return false
	}
	if listed := b.listed(m); listed != nil && listed.Waiting != nil && !listed.Closed {
		return listed.Waiting.Unvouched || listed.Unproven() && b.now >= m.Expiry
	}
	return true
}

// blocks reports whether a refusal leaves a payee without money that it once had, and so is a break.
func blocks(r protocol.Refusal) bool {
	return slices.Contains([]protocol.Refusal{
		protocol.InsufficientFunds, protocol.PriceTooLow, protocol.UnknownAccount, protocol.KeyReused, protocol.AttemptOutOfOrder, protocol.Revoked,
		protocol.AccountFrozen, protocol.HolderChanged,
	}, r)
}

// holdAgain thaws a frozen escrow, or fills an empty slot with one that is held, for a payment that is still under way.
func (b *Book) holdAgain(owner protocol.PublicKey, m *protocol.Reinstate) protocol.Refusal {
	id, payment := m.On(b.ledger), paymentOf(&m.Terms)
	e, payer := b.Escrow(id, false), b.Holders(m.Payer)
	switch {
	case payer == nil || b.Holders(m.Payee) == nil:
		return protocol.UnknownAccount
	case e != nil && repeat(e, &m.Prepare).Refusal != protocol.OK:
		return protocol.KeyReused
	case e != nil && !b.window.Freezes(e):
		return protocol.OK
	case m.Terms.Mode == protocol.Universal && b.now >= m.Expiry:
		return protocol.Expired
	case b.Barred(m.Terms.ID()):
		return protocol.Withdrawn
	case e != nil && m.Unconfirmed:
		return protocol.Revoked
	case e != nil:
		b.release(b.Holding(id))
		b.hold(*e)
		return protocol.OK
	}
	switch refusal := b.soleAttempt(m.Slot); {
	case refusal != protocol.OK:
		return refusal
	case b.changedHands(m):
		return protocol.HolderChanged
	case b.awaitsReopening(m.Payee):
		return protocol.UnknownAccount
	case m.Unvouched, m.Unconfirmed:
		return protocol.Revoked
	case b.stopped(m.Payer):
		return protocol.AccountFrozen
	case b.Balance(m.Payer).Available < m.Total():
		return protocol.InsufficientFunds
	case !b.escrows.fits(string(owner[:]), Size(&m.Prepare), m.Payer), m.Terms.Mode == protocol.Atomic && b.hopsOf(owner, payment) >= protocol.MaxHops:
		return protocol.OverLimit
	}
	b.closeEarlierAttempts(m.Slot)
	b.take(&m.Prepare, nil, m.Total())
	b.hold(protocol.Escrow{ID: id, Prepare: m.Prepare, PreparedAt: b.window.Dates(&m.Terms)})
	return protocol.OK
}

// hold puts an escrow among the held ones at a new cursor, which is beyond those that are frozen. Its money is locked already.
func (b *Book) hold(e protocol.Escrow) {
	b.cursor++
	e.Cursor = b.cursor
	h := &Held{Escrow: e, payment: paymentOf(&e.Terms)}
	b.add(h)
	b.changed(&h.Escrow)
	b.recallPayee(&h.Escrow)
}

// executeAgain pays a hop of a payment that is proven to have been made.
func (b *Book) executeAgain(owner protocol.PublicKey, m *protocol.Reinstate, despiteFreeze bool) protocol.Refusal {
	id := m.On(b.ledger)
	b.expire(id)
	e, payer := b.Escrow(id, false), b.Holders(m.Payer)
	same := e != nil && repeat(e, &m.Prepare).Refusal == protocol.OK
	switch {
	case payer == nil || b.Holders(m.Payee) == nil:
		return protocol.UnknownAccount
	case payer.Owner != owner:
		return protocol.NotAuthorized
	case e == nil:
	case same && e.State == protocol.Executed:
		b.confirm(e)
		return protocol.OK
	case same && e.State == protocol.Prepared && e.Terms.Mode == protocol.Atomic:
		return protocol.OK // Its verdict will settle it.
	case same && e.State == protocol.Prepared && m.Short > 0:
		return protocol.PriceTooLow
	case same && m.Unconfirmed && b.window.Freezes(e):
		return protocol.Revoked
	case same && e.State == protocol.Prepared:
		b.settle(b.Holding(id), protocol.Executed, &m.Proof.Acceptance, nil)
		b.recallPayee(b.Escrow(id, false))
		return protocol.OK
	case e.State == protocol.Prepared:
		return protocol.AttemptOutOfOrder
	case e.State == protocol.Executed:
		return protocol.KeyReused
	case !b.window.Doubts(e, m.Terms.ID()):
		return protocol.AlreadyRefunded
	}
	switch refusal := b.soleAttempt(m.Slot); {
	case refusal != protocol.OK:
		return refusal
	case b.changedHands(m):
		return protocol.HolderChanged
	case b.awaitsReopening(m.Payee):
		return protocol.UnknownAccount
	case m.Short > 0:
		return protocol.PriceTooLow
	case m.Unvouched, m.Unconfirmed:
		return protocol.Revoked
	case b.stopped(m.Payer) && !despiteFreeze:
		return protocol.AccountFrozen
	}
	b.closeEarlierAttempts(m.Slot) // That may free the money.
	if b.Balance(m.Payer).Available < m.Total() {
		return protocol.InsufficientFunds
	}
	b.take(&m.Prepare, nil, 0)
	b.adjust(m.Payee, m.Amount, 0)
	b.cursor++
	r := &store.Record{Escrow: protocol.Escrow{
		ID: id, Prepare: m.Prepare, State: protocol.Executed, Cursor: b.cursor, PreparedAt: b.window.Dates(&m.Terms), SettledAt: b.now,
		Acceptance: &m.Proof.Acceptance, Certificate: m.Proof.Certificate,
	}}
	if same { // Its receiver's record of the payment counts only if it is no older than the escrow.
		r.PreparedAt = e.PreparedAt
	}
	b.store.Add(&r.Escrow)
	b.changed(&r.Escrow)
	b.recallPayee(&r.Escrow)
	if m.Rider != nil {
		b.executeRider(&r.Escrow)
	}
	return protocol.OK
}

// Reinstated reports whether a hop has executed, and its payer's word would tell nothing new.
func (b *Book) Reinstated(m *protocol.Reinstate) bool {
	e := b.Escrow(m.On(b.ledger), false)
	return e != nil && e.State == protocol.Executed && e.Terms == m.Terms && !b.cameAnew(e) && b.strandedBy(e) == nil
}

// cameAnew reports whether a connector's escrow came by an ordinary Prepare in this era, and so perhaps after its payee had looked for it.
func (b *Book) cameAnew(e *protocol.Escrow) bool {
	return e.PreparedAt > b.window.Began && !b.forCustomers(b.Holders(e.Payer).Owner)
}

func (b *Book) strandedBy(e *protocol.Escrow) *restore.Item {
	stranded := protocol.Break{Escrow: e.ID, Payment: e.Terms.ID(), Payee: e.Payer, Amount: e.Amount}
	if item := b.breaks.Get(stranded.ID()); item != nil && item.Kind == protocol.Stranded {
		return item
	}
	return nil
}

// confirm takes a payer's word that it has been paid for a hop which has executed here.
func (b *Book) confirm(e *protocol.Escrow) {
	if b.cameAnew(e) {
		b.recallPayee(e)
	}
	if item := b.strandedBy(e); item != nil {
		b.mend(item.ID())
	}
}

func (b *Book) recallPayee(e *protocol.Escrow) {
	if !b.forCustomers(b.Holders(e.Payee).Owner) {
		b.window.Recall(e.Payee, e.Cursor)
		b.unsaved.window = true
	}
}

// soleAttempt checks that no other attempt under a slot's key has paid, or still may.
func (b *Book) soleAttempt(s protocol.Slot) protocol.Refusal {
	if b.Floor().Cursor > 0 && b.forgot(s) {
		return protocol.KeyReused
	}
	own := s.Attempt
	for s.Attempt = 0; s.Attempt < protocol.MaxAttempts; s.Attempt++ {
		switch e := b.Escrow(s.On(b.ledger), false); {
		case s.Attempt == own, e == nil && s.Attempt < own:
		case e == nil:
			return protocol.OK
		case e.State == protocol.Executed:
			return protocol.KeyReused
		case e.State == protocol.Prepared && (s.Attempt > own || !b.window.Freezes(e)):
			return protocol.AttemptOutOfOrder
		}
	}
	return protocol.OK
}

// paidBefore reports whether an attempt before a slot has been put back over its refund, which the slots between them do not show.
func (b *Book) paidBefore(s protocol.Slot) bool {
	for s.Attempt > 0 && b.byProof() && b.window.Restored() {
		s.Attempt--
		if e := b.Escrow(s.On(b.ledger), false); e != nil && e.State == protocol.Executed {
			return true
		}
	}
	return false
}

// closeEarlierAttempts does again what must have been done before a slot was first filled.
func (b *Book) closeEarlierAttempts(s protocol.Slot) {
	for attempt := range s.Attempt {
		s.Attempt = attempt
		id := s.On(b.ledger)
		if h := b.Holding(id); h != nil {
			b.settle(h, protocol.Refunded, nil, nil)
		} else if b.Escrow(id, false) == nil {
			b.record(id, &protocol.Prepare{Slot: s}, protocol.Voided)
		}
	}
}
