package book

import (
	"example.com/relay/internal/ledger/store"
	"example.com/relay/protocol/wire"
)

// Restored is the log entry that follows the last of a backup, or of any log that may have been cut short.
// The changes that were lost had cursors, which clients may still hold.
// So the next batch moves the cursor up to its time in microseconds: no ledger makes changes that fast.
// It names no cursor itself, or two copies of one backup could have different entries in one place of the log.
type Restored struct{}

func (*Restored) Code(c *wire.Coder) { c.Fields() }

// ApplyRestored reports whether an entry is of that kind, and carries it out if so.
func (b *Book) ApplyRestored(entry []byte) bool {
	if entry[0] < RestoredVersion {
		return false
	}
	b.skipDue = b.store.Decode(entry, new(Restored))
	b.unsaved.skipDue = true
	return true
}

func (b *Book) skipLostCursors() {
	if b.skipDue {
		b.cursor = max(b.cursor, uint64(b.now))
		b.skipDue, b.unsaved.skipDue = false, true
	}
}

// saveSkip makes or removes the row that a checkpoint has while a skip is due.
func (b *Book) saveSkip() store.Pair {
	pair := store.Pair{Key: append([]byte{totalsKey}, restoredRow...)}
	if b.skipDue {
		pair.Value = wire.Encode(new(Restored))
	}
	return pair
}
