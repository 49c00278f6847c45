package book

import (
	"iter"
	"maps"
	"slices"
	"strconv"

	"example.com/relay/internal/ledger/store"
	"example.com/relay/protocol"
)

// The escrows that these methods return are whole, and must not be changed. Who
// may see which part of them is for the caller to judge.

// Escrow returns the one with an ID, or nil.
func (b *Book) Escrow(id protocol.EscrowID, withProof bool) *protocol.Escrow {
	if h := b.Holding(id); h != nil {
		return &h.Escrow
	}
	r := b.store.Find(id)
	if r == nil {
		return nil
	}
	if withProof {
		r.Certificate = b.store.Certificate(r)
	}
	return &r.Escrow
}

// HeldEscrow returns the one with an ID if it is held, and otherwise nil. It reads no disk.
func (b *Book) HeldEscrow(id protocol.EscrowID) *protocol.Escrow {
	if h := b.Holding(id); h != nil {
		return &h.Escrow
	}
	return nil
}

// Latest returns a payer's last attempt under a key, with its proof, or nil.
func (b *Book) Latest(m *protocol.Find) (latest *protocol.Escrow) {
	for attempt := range protocol.MaxAttempts {
		e := b.Escrow(protocol.Slot{Payer: m.Payer, Key: m.Key, Time: m.Time, Attempt: attempt}.On(b.ledger), true)
		if e == nil {
			break
		}
		if latest = e; e.State == protocol.Executed { // If it was reinstated, a later slot may have been voided meanwhile.
			break
		}
	}
	return latest
}

// Held yields the held escrows that were prepared after a cursor, in order.
func (b *Book) Held(after uint64) iter.Seq[*protocol.Escrow] {
	return func(yield func(*protocol.Escrow) bool) {
		for _, e := range b.escrows.from(min(after, b.cursor) + 1) {
			if e.Held != nil && !yield(&e.Escrow) {
				return
			}
		}
	}
}

// Changes yields every escrow, held or settled, whose latest change is after a cursor, in order.
func (b *Book) Changes(after uint64) iter.Seq[*store.Record] {
	return func(yield func(*store.Record) bool) {
		rest := b.escrows.from(min(after, b.cursor) + 1)
		heldBefore := func(cursor uint64) bool {
			for ; len(rest) > 0 && rest[0].cursor < cursor; rest = rest[1:] {
				if rest[0].Held != nil && !yield(&store.Record{Escrow: rest[0].Escrow}) {
					return false
				}
			}
			return true
		}
		for r := range b.store.History("", after, false) {
			if !heldBefore(r.Cursor) || !yield(r) {
				return
			}
		}
		heldBefore(protocol.Present)
	}
}

// Charters returns the latest of every committee, in order of ID.
func (b *Book) Charters() []protocol.Charter {
	charters := make([]protocol.Charter, 0, len(b.charters))
	for _, id := range slices.SortedFunc(maps.Keys(b.charters), protocol.CommitteeID.Compare) {
		charters = append(charters, *b.charters[id])
	}
	return charters
}

// Balances returns up to limit accounts after a name, in order. It leaves out
// customers whose accounts have never been used.
func (b *Book) Balances(after string, limit int) *protocol.Balances {
	names := slices.Collect(maps.Keys(b.accounts))
	for n := range b.usedCustomers {
		names = append(names, strconv.Itoa(n))
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name <= after })
	slices.Sort(names)
	page := &protocol.Balances{Cursor: b.cursor, More: len(names) > limit}
	for _, name := range names[:min(limit, len(names))] {
		page.Accounts = append(page.Accounts, b.Balance(name))
	}
	return page
}

// HeldCount is the number of held escrows.
func (b *Book) HeldCount() int { return b.escrows.byID.len }

// Totals adds up every account afresh, so that it is a real check of conservation.
func (b *Book) Totals() (issued, available, held protocol.Amount) {
	unused := b.genesis.Customers
	for _, a := range b.accounts {
		available, held = available+a.available, held+a.held
	}
	for _, f := range b.usedCustomers {
		available, held, unused = available+f.available, held+f.held, unused-1
	}
	return b.issued, available + protocol.Amount(unused)*b.genesis.CustomerBalance, held
}
