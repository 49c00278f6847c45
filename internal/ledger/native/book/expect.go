package book

import (
	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// This file warms the memory that commands are about to use. It decides nothing.

// expectSlot comes some work before a slot is filled.
func (b *Book) expectSlot(id *protocol.EscrowID) {
	b.escrows.byID.expect((*protocol.Hash)(id))
	b.store.Expect(id)
}

func (b *Book) expectFunds(name string) {
	if n, ok := b.customer(name); ok {
		if page := b.pageOf(n); page != nil {
			warm.Value(&page[n%perPage])
		}
	}
}

// ExpectAwaiting comes before Awaiting for each of a group of payments.
// It returns the escrows that those will probably find, and nil for the others.
func (b *Book) ExpectAwaiting(payments []protocol.PaymentID) (likely [warm.Group]*Held) {
	for i := range payments {
		b.escrows.byPayment.expect((*protocol.Hash)(&payments[i]))
	}
	for i := range payments {
		if h := b.escrows.byPayment.guess((*protocol.Hash)(&payments[i])); h != nil {
			likely[i] = h
			warm.Value(&h.Terms.Committee)
			warm.Value(&h.payment)
			warm.Value(&h.Marks)
		}
	}
	return likely
}

// ExpectLeaves is ExpectAwaiting for the payments of a group of leaves.
func (b *Book) ExpectLeaves(leaves []protocol.Leaf) [warm.Group]*Held {
	var payments [warm.Group]protocol.PaymentID
	for i := range leaves {
		payments[i] = leaves[i].Payment
	}
	return b.ExpectAwaiting(payments[:len(leaves)])
}

// expectVerdicts comes before a group is settled. Each pass needs what the last has fetched.
func (b *Book) expectVerdicts(leaves []protocol.Leaf) {
	likely := b.ExpectLeaves(leaves)
	for _, h := range likely {
		warm.Value(h)
	}
	for _, h := range likely {
		if h != nil {
			b.escrows.byID.expect((*protocol.Hash)(&h.ID))
			warm.Text(h.Payer)
			warm.Text(h.Payee)
			warm.Value(h.from)
			if warm.Value(h.to); h.to == &b.unused {
				b.expectFunds(h.Payee)
			}
			warm.Slice(h.Route.Letters)
			warm.Slice(h.Note)
		}
	}
	if b.store.Borrowing() {
		return // The history will not copy their routes.
	}
	for _, h := range likely {
		if h != nil {
			warm.Slice(h.Route.Stub)
			for _, letter := range h.Route.Letters {
				warm.Slice(letter)
			}
		}
	}
}

// Expect comes some way before a command is logged. Its bytes can be found only once the rest has been fetched, so it is called for the near and the far.
func Expect(near, far *Command) {
	if m, ok := far.Body.(*protocol.Prepare); ok {
		warm.Value(m)
	}
	if m, ok := near.Body.(*protocol.Prepare); ok {
		warm.Slice(m.Route.Letters)
		warm.Slice(m.Route.Stub)
		warm.Slice(m.Note)
	}
}
