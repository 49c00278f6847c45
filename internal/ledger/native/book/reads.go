package book

import (
	"iter"
	"maps"
	"slices"
	"strconv"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

// The escrows that these methods return are whole, and must not be changed. A held one must not be kept either.
// Who may see which part of them is for the caller to judge.

// Escrow returns the one with an ID, or nil. It is the same on every replica, and so is never one from beyond the horizon.
func (b *Book) Escrow(id protocol.EscrowID, withProof bool) *protocol.Escrow {
	return b.escrowAbove(b.Floor().Cursor, id, withProof)
}

// Kept is Escrow for a read, which may have whatever this replica has yet to archive.
func (b *Book) Kept(id protocol.EscrowID, withProof bool) *protocol.Escrow {
	return b.escrowAbove(0, id, withProof)
}

func (b *Book) escrowAbove(floor uint64, id protocol.EscrowID, withProof bool) *protocol.Escrow {
	if h := b.Holding(id); h != nil {
		return &h.Escrow
	}
	r := b.store.FindAbove(id, floor)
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
func (b *Book) Latest(m *protocol.Find) *protocol.Escrow { return b.latestAbove(b.Floor().Cursor, m) }

// LatestKept is Latest for a read.
func (b *Book) LatestKept(m *protocol.Find) *protocol.Escrow { return b.latestAbove(0, m) }

func (b *Book) latestAbove(floor uint64, m *protocol.Find) (latest *protocol.Escrow) {
	for slot := (protocol.Slot{Payer: m.Payer, Key: m.Key, Time: m.Time}); slot.Attempt < protocol.MaxAttempts; slot.Attempt++ {
		id := slot.On(b.ledger)
		e := b.escrowAbove(floor, id, true)
		if e == nil && (latest != nil || slot.Attempt == 0 && !b.spent(&slot, id)) {
			break
		}
		if latest = e; e != nil && e.State == protocol.Executed { // If it was reinstated, a later slot may have been voided meanwhile.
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
	return b.ChangesAmong(after, b.store.History("", after, false))
}

// ChangesAmong is Changes, given the settled ones.
func (b *Book) ChangesAmong(after uint64, records iter.Seq[*store.Record]) iter.Seq[*store.Record] {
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
		for r := range records {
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
	names := b.usedAfter(after, limit+1)
	most := len(names) + limit + 1
	for name := range b.names.From(after + "\x00") {
		if names = append(names, string(name)); len(names) == most {
			break
		}
	}
	slices.Sort(names)
	page := &protocol.Balances{Cursor: b.cursor, More: len(names) > limit}
	for _, name := range names[:min(limit, len(names))] {
		page.Accounts = append(page.Accounts, b.Balance(name))
	}
	return page
}

// usedAfter returns, for each length of name, the first so many used customers after a name. Those of one length sort as their numbers do.
func (b *Book) usedAfter(after string, limit int) (names []string) {
	taken := map[int]int{}
	for _, number := range slices.Sorted(maps.Keys(b.pages)) {
		first, last := strconv.Itoa(number*perPage), strconv.Itoa(number*perPage+perPage-1)
		if len(first) == len(last) && (last <= after || taken[len(last)] == limit) {
			continue
		}
		for i, f := range b.pages[number] {
			if !f.used {
				continue
			}
			if name := strconv.Itoa(number*perPage + i); name > after && taken[len(name)] < limit {
				names, taken[len(name)] = append(names, name), taken[len(name)]+1
			}
		}
	}
	return names
}

// HeldCount is the number of held escrows.
func (b *Book) HeldCount() int { return b.escrows.byID.len }

// Totals follow each change of a balance, and know nothing of the command that made it. So they are a real check of conservation.
func (b *Book) Totals() (issued, available, held protocol.Amount) {
	return b.issued, b.available, b.held
}

// MayHaveRecord is false if an escrow's payee has not recorded its payment, for this escrow or for another.
// It asks only the index, since a record may take a megabyte to read, and a leader asks as it applies each new escrow.
func (b *Book) MayHaveRecord(e *protocol.Escrow) bool {
	var payment protocol.PaymentID
	if h := b.Holding(e.ID); h != nil && &h.Escrow == e {
		payment = h.Payment()
	} else {
		payment = e.Terms.ID()
	}
	id := payment.Record(e.Payee).On(b.ledger)
	return b.Holds(id) || b.store.MayHave(id, 0)
}
