package book

import (
	"encoding/binary"

	"example.com/relay/protocol"
)

// This file has the rules for fees and returns. Neither needs a table in the checkpoint. A fee that is paid becomes a transfer
// of its own. A return that executes leaves a mark, in a slot that is named by its original, and so is kept as long as that is.

// returning is some returns of one escrow.
type returning struct {
	count  int
	amount protocol.Amount
}

// allowsRider checks that an escrow's payer may add what it has. The payer's account exists.
func (b *Book) allowsRider(m *protocol.Prepare) bool {
	if m.Rider == nil {
		return true
	}
	owner, fees := b.Holders(m.Payer).Owner, b.Holders(protocol.Fees)
	return b.forCustomers(owner) && (m.Rider.Fee == 0 || fees == nil || fees.Owner == owner)
}

// checkRider says why a new escrow's rider is refused, or is OK. One that is reinstated has been through this before.
func (b *Book) checkRider(m *protocol.Prepare) protocol.Refusal {
	id := m.Added().Returns
	if allowed := b.allowsRider(m); !allowed || id == (protocol.EscrowID{}) {
		return unless(allowed, protocol.NotAuthorized)
	}
	original, made, held := b.Escrow(id, false), b.returned(id), b.escrows.returning[id]
	blocked := b.blockedReturns(m.Payer, id)
	switch {
	case original == nil && b.Floor().Cursor > 0:
		return protocol.TooOld
	case original == nil || original.State != protocol.Executed || original.Payee != m.Payer:
		return protocol.NotFound
	case made.amount+held.amount+blocked.amount+m.Amount > original.Amount, made.count+held.count+blocked.count >= protocol.MaxReturns:
		return protocol.OverReturn
	}
	return protocol.OK
}

// take debits an escrow's payer with its amount and its fee, and holds them unless it executes at once.
func (b *Book) take(m *protocol.Prepare, payer *funds, held protocol.Amount) {
	if m.Added().Fee > 0 && b.Holders(protocol.Fees) == nil {
		b.addAccount(protocol.Fees, Holders{Owner: b.Holders(m.Payer).Owner})
		b.adjust(protocol.Fees, 0, 0)
	}
	b.adjustFunds(m.Payer, payer, -m.Total(), held)
}

// executeRider follows the record of an escrow that has executed.
func (b *Book) executeRider(e *protocol.Escrow) {
	if fee := e.Rider.Fee; fee > 0 {
		transfer := e.FeeTransfer()
		b.adjust(protocol.Fees, fee, 0)
		b.fill(transfer.On(b.ledger), transfer, protocol.Executed)
	}
	if original := e.Rider.Returns; original != (protocol.EscrowID{}) {
		slot := markOf(original, b.returned(original).count)
		note := binary.BigEndian.AppendUint64([]byte{protocol.InscriptionMark}, uint64(e.Amount))
		b.fill(slot.On(b.ledger), &protocol.Prepare{Slot: slot, Note: note}, protocol.Voided)
	}
}

// markOf is the slot for the n-th return of an escrow. It is the mint's, so only the operator is shown it.
func markOf(original protocol.EscrowID, n int) protocol.Slot {
	return protocol.Slot{Payer: protocol.Mint, Key: protocol.Digest("returned", &original, &n), Attempt: protocol.LedgersAttempt}
}

// returned adds up an escrow's marks.
func (b *Book) returned(original protocol.EscrowID) (r returning) {
	for ; ; r.count++ {
		mark := b.Escrow(markOf(original, r.count).On(b.ledger), false)
		if mark == nil {
			return r
		}
		r.amount += protocol.Amount(binary.BigEndian.Uint64(mark.Note[1:]))
	}
}

// blockedReturns adds up a payer's returns of an escrow that a restore has lost, and that wait as breaks to be put back.
func (b *Book) blockedReturns(payer string, original protocol.EscrowID) (r returning) {
	for _, item := range b.breaks.WaitingOn(payer) {
		if b.strict() && item.Waiting.Added().Returns == original {
			r = returning{r.count + 1, r.amount + item.Amount}
		}
	}
	return r
}

// countReturn adds a held escrow to those that return another, or with -1 takes it away.
func (s *escrows) countReturn(h *Held, sign int) {
	if h.Rider == nil || h.Rider.Returns == (protocol.EscrowID{}) {
		return
	}
	original := h.Rider.Returns
	r := s.returning[original]
	if s.returning[original] = (returning{r.count + sign, r.amount + h.Amount*protocol.Amount(sign)}); r.count+sign == 0 {
		delete(s.returning, original)
	}
}
