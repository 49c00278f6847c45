package book

import (
	"example.com/relay/internal/ledger/store"
	"example.com/relay/protocol"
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

// SkipByClock makes a skip that is due, and reports whether one was. No entry does that, so it is only for a lone replica.
// The time in that one's log may be ahead and standing still, and would then take two restores to the same cursor.
func (b *Book) SkipByClock(now protocol.Instant) bool {
	if !b.skipDue {
		return false
	}
	if b.cursor < uint64(now) {
		b.cursor = uint64(now)
	} else {
		b.cursor += uint64(now) / slowSkip
	}
	b.skipDue, b.unsaved.skipDue = false, true
	return true
}

// slowSkip is for a cursor that a wrong clock has taken beyond the time. The skip must still grow with the time, since one backup
// may be restored twice. This allows for 3,900 changes a second in between, and for a thousand such skips within 53 bits.
const slowSkip = 256

// saveSkip makes or removes the row that a checkpoint has while a skip is due.
func (b *Book) saveSkip() store.Pair {
	pair := store.Pair{Key: append([]byte{totalsKey}, restoredRow...)}
	if b.skipDue {
		pair.Value = wire.Encode(new(Restored))
	}
	return pair
}
