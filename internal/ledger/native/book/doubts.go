package book

import (
	"iter"

	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/protocol"
)

// After a restore only a proof executes a frozen escrow, and only its payee or the operator refunds one. Once the ledger is
// open, each that is left is a break. That is read from the escrow itself, so it ends with the freeze, and goes back with a restore.

// frozen yields the escrows that are still frozen.
func (b *Book) frozen() iter.Seq[*protocol.Escrow] {
	return func(yield func(*protocol.Escrow) bool) {
		for e := range b.Held(0) {
			if e.Cursor > b.window.Frozen || b.window.Freezes(e) && !yield(e) {
				return
			}
		}
	}
}

// InDoubt yields the breaks of the frozen escrows.
func (b *Book) InDoubt() iter.Seq[protocol.Break] {
	return func(yield func(protocol.Break) bool) {
		for e := range b.frozen() {
			if b.inDoubt(e) && !yield(b.doubtOf(e)) {
				return
			}
		}
	}
}

// doubted returns the escrow of such a break, or nil.
func (b *Book) doubted(id protocol.Hash) *Held {
	if h := b.Holding(protocol.EscrowID(id)); h != nil && b.inDoubt(&h.Escrow) {
		return h
	}
	return nil
}

// inDoubt leaves out an escrow whose proof has come, and waits as a Blocked break.
func (b *Book) inDoubt(e *protocol.Escrow) bool {
	if !b.byProof() || b.window.Shut() || !b.window.Freezes(e) {
		return false
	}
	listed := b.breaks.Get(b.recordOf(e).ID())
	return listed == nil || listed.Waiting == nil || listed.Closed || listed.Unproven()
}

func (b *Book) doubtOf(e *protocol.Escrow) protocol.Break {
	return protocol.Break{Kind: protocol.InDoubt, Payment: e.Terms.ID(), Escrow: e.ID, Payer: e.Payer, Payee: e.Payee, Amount: e.Amount, By: b.ledger}
}

// recordOf is how a frozen escrow's break is kept once it is closed. It has the ID of any other break of that hop, so that the suspense account pays only one.
func (b *Book) recordOf(e *protocol.Escrow) *protocol.Break {
	record := b.doubtOf(e)
	record.Other = b.ledger
	return &record
}

// endDoubt refunds a frozen escrow. Unless its break is dismissed, the suspense account pays its payee.
func (b *Book) endDoubt(c *Command, h *Held, dismiss bool) protocol.Refusal {
	record := b.recordOf(&h.Escrow)
	switch listed := b.breaks.Get(record.ID()); {
	case listed == nil:
		b.breaks.Put(restore.Item{Break: *record})
		if refusal := b.settleBreak(c, &protocol.Settle{Break: record.ID(), Dismiss: dismiss}); refusal != protocol.OK {
			b.breaks.Remove(record.ID())
			return refusal
		}
	case !dismiss:
		return protocol.Unsupported // Its payee is paid by its other break.
	}
	b.settle(h, protocol.Refunded, nil, nil)
	return protocol.OK
}

// holdKey lists a first hop that is lost, and that no later hop confirms. The payment may yet be proven, or its receiver
// be paid by another ledger's suspense account, so a repeat of the order must not be taken for a new one.
func (b *Book) holdKey(c *Command, m *protocol.Reinstate, listed *restore.Item) {
	id := m.On(b.ledger)
	if listed != nil && !listed.Unproven() || b.Escrow(id, false) != nil || b.soleAttempt(m.Slot) != protocol.OK || !b.breaks.HasRoomFor(m.By) {
		return
	}
	item := restore.Item{Owner: c.Caller, Waiting: new(*m), Break: *b.recordOf(&protocol.Escrow{ID: id, Prepare: m.Prepare})}
	item.By = m.By
	if b.breaks.Put(item); listed == nil || !listed.HoldsKey() {
		b.window.AskAgain(m.By)
	}
}

// refundLost closes such a break, and fills its slot with a refund. That ends the order, and a proof can still be paid over it.
func (b *Book) refundLost(listed *restore.Item) {
	item, m := *listed, listed.Waiting
	item.Closed, item.Waiting = true, nil
	b.breaks.Put(item)
	if b.Escrow(item.Escrow, false) != nil || b.Holders(m.Payer) == nil || b.soleAttempt(m.Slot) != protocol.OK {
		return
	}
	b.closeEarlierAttempts(m.Slot)
	b.cursor++
	e := &protocol.Escrow{ID: item.Escrow, Prepare: m.Prepare, State: protocol.Refunded, Cursor: b.cursor, PreparedAt: b.window.Dates(&m.Terms), SettledAt: b.now}
	b.store.Add(e)
	b.changed(e)
}

// EndsDoubt reports whether closing a break would refund a hop that may yet be proven.
func (b *Book) EndsDoubt(id protocol.Hash) bool {
	item := b.breaks.Get(id)
	return b.doubted(id) != nil || item != nil && item.HoldsKey()
}

// proveLost is prove for a first hop whose break holds its key.
func (b *Book) proveLost(item *restore.Item, signature protocol.Signature) protocol.Refusal {
	m := *item.Waiting
	if m.Proof, m.Unconfirmed = (&protocol.Execution{Acceptance: protocol.Proof{Signature: signature}}), false; !m.Terms.Accepted(&m.Proof.Acceptance) {
		return protocol.BadSignature
	}
	refusal := b.executeAgain(item.Owner, &m, false)
	if blocks(refusal) {
		return b.block(&Command{Caller: item.Owner}, &m, refusal)
	}
	return refusal
}

// prove executes a frozen first hop, and reconciling then pays the rest. A connector's hop is paid only by that connector.
func (b *Book) prove(m *protocol.Prove) protocol.Refusal {
	for _, item := range b.breaks.OfEscrow(m.Escrow) {
		if item.HoldsKey() {
			return b.proveLost(item, m.Signature)
		}
	}
	e := b.Escrow(m.Escrow, false)
	switch {
	case !b.byProof() || e == nil || e.Terms.Mode != protocol.Universal:
		return protocol.NotFound
	case !e.Terms.Accepted(&protocol.Proof{Signature: m.Signature}):
		return protocol.BadSignature
	case e.State == protocol.Executed:
		return protocol.OK // A retry moves nothing.
	case !b.window.Freezes(e):
		return protocol.NotFound
	case !b.forCustomers(b.Holders(e.Payer).Owner):
		return protocol.Unsupported
	}
	b.settle(b.Holding(m.Escrow), protocol.Executed, &protocol.Proof{Signature: m.Signature}, nil)
	b.recallPayee(b.Escrow(m.Escrow, false))
	return protocol.OK
}

// listDoubt takes a member's word that an earlier hop was refunded, of a payment whose hop here may have executed.
func (b *Book) listDoubt(m *protocol.Break) protocol.Refusal {
	e := b.Escrow(m.Escrow, false)
	switch {
	case !b.byProof() || !b.window.Restored():
		return protocol.Expired
	case m.Closed, m.Payee == "":
		return protocol.NotAuthorized
	case b.breaks.Get(m.ID()) != nil:
		return protocol.OK
	case e != nil && (e.State == protocol.Prepared || !b.window.Doubts(e, m.Payment)):
		return protocol.NotFound // It is listed as frozen, or its end is no part of the loss.
	case !b.breaks.HasRoomFor(m.By):
		return protocol.OverLimit
	}
	item := restore.Item{Break: *m}
	item.Cause, item.Advanced = protocol.OK, 0
	b.breaks.Put(item)
	return protocol.OK
}

// claimed returns a break, unless that is only a doubt that holds no key, and for which nothing has been paid. Any other report of its hop says more, and replaces it.
func (b *Book) claimed(id protocol.Hash) *restore.Item {
	if item := b.breaks.Get(id); item != nil && (item.Kind != protocol.InDoubt || item.Advanced > 0 || item.HoldsKey()) {
		return item
	}
	return nil
}
