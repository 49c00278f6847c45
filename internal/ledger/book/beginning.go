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

// checkBeginning fails the store if such cursors are unaccounted for. It can tell only while no record has left.
func (b *Book) checkBeginning() {
	given, by := b.cursor, b.now
	for first := range b.store.History("", 0, false) {
		given, by = first.Cursor-1, first.SettledAt
		break
	}
	by = max(by, b.Disorder().Time)
	for _, e := range b.Eras() {
		if e.Restored() {
			given = min(given, e.Last)
		}
	}
	if b.store.From() > 0 || given >= leastSkip {
		return
	}
	var found uint64
	count := func(e *protocol.Escrow) {
		if e.Terms.Mode != protocol.Plain && e.PreparedAt <= by {
			found++
		}
	}
	for e := range b.Held(0) {
		count(e)
	}
	for r := range b.store.History("", 0, false) {
		if count(&r.Escrow); found >= given {
			break
		}
	}
	if found < given {
		b.store.Corrupt(fmt.Sprintf("the history lacks its beginning: it accounts for %d of the first %d changes", found, given))
	}
}
