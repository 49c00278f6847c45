package book

import (
	"iter"

	"example.com/relay/internal/ledger/reconcile"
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

// Doubted returns the escrow of such a break, or nil.
func (b *Book) Doubted(id protocol.Hash) *Held {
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
	return listed == nil || listed.Waiting == nil || listed.Unproven()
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
		b.breaks.Put(reconcile.Item{Break: *record})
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

// prove executes a frozen first hop, and reconciling then pays the rest. A connector's hop is paid only by that connector.
func (b *Book) prove(m *protocol.Prove) protocol.Refusal {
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
	item := reconcile.Item{Break: *m}
	item.Cause, item.Advanced = protocol.OK, 0
	b.breaks.Put(item)
	return protocol.OK
}

// claimed returns a break, unless that is only a doubt for which nothing has been paid. Any other report of its hop says more, and replaces it.
func (b *Book) claimed(id protocol.Hash) *reconcile.Item {
	if item := b.breaks.Get(id); item != nil && (item.Kind != protocol.InDoubt || item.Advanced > 0) {
		return item
	}
	return nil
}
