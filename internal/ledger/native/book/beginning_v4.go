package book

import (
	"fmt"

	"example.com/relay/protocol"
)

// A release before roster.StrictBook could lend an empty replica the balances with none of the history. Such a copy has
// no basis to fail. But it lacks its beginning, and that shows: each cursor before a whole history's first record was
// given to an escrow as it was prepared, and that escrow is still held, or has a record.

// leastSkip is less than any jump of the cursor.
const leastSkip = 1 << 32

// A Beginning counts the escrows that account for those cursors.
type Beginning struct {
	given, found uint64
	by           protocol.Instant
}

// Beginning starts a count, given the history's first record, or nil if it has none.
func (b *Book) Beginning(first *protocol.Escrow) *Beginning {
	given, by := b.cursor, b.now
	if first != nil {
		given, by = first.Cursor-1, first.SettledAt
	}
	for _, e := range b.Eras() {
		if e.Restored() {
			given = min(given, e.Last)
		}
	}
	return &Beginning{given: given, by: max(by, b.Disorder().Time)}
}

// Count takes a record, or an escrow that is held.
func (n *Beginning) Count(e *protocol.Escrow) {
	if e.Terms.Mode != protocol.Plain && e.PreparedAt <= n.by {
		n.found++
	}
}

// Short reports whether some cursors are still unaccounted for.
func (n *Beginning) Short() bool { return n.found < n.given && n.given < leastSkip }

// checkBeginning fails the store if any are in the end. It can tell only while no record has left.
func (b *Book) checkBeginning() {
	n := b.Beginning(nil)
	for first := range b.store.History("", 0, false) {
		n = b.Beginning(&first.Escrow)
		break
	}
	if b.store.From() > 0 || !n.Short() {
		return
	}
	for e := range b.Held(0) {
		n.Count(e)
	}
	for r := range b.store.History("", 0, false) {
		if n.Count(&r.Escrow); !n.Short() {
			break
		}
	}
	if n.Short() {
		b.store.Corrupt(fmt.Sprintf("the history lacks its beginning: it accounts for %d of the first %d changes", n.found, n.given))
	}
}
