package book

import (
	"sort"
	"time"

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
	if entry[0] != RestoredVersion {
		return false
	}
	b.skipDue = b.store.Decode(entry, new(Restored))
	b.unsaved.skipDue = true
	return true
}

// SkipDue reports whether the next batch will begin with a skip.
func (b *Book) SkipDue() bool { return b.skipDue }

func (b *Book) skipLostCursors() {
	if b.skipDue {
		b.skipTo(max(b.cursor, uint64(b.now)))
	}
}

// SkipByClock makes a skip that is due, and reports whether one was. No entry does that, so it is only for a lone replica.
// The time in that one's log may be ahead and standing still, and would then take two restores to the same cursor.
func (b *Book) SkipByClock(now protocol.Instant) bool {
	if !b.skipDue {
		return false
	}
	if b.cursor < uint64(now) {
		b.skipTo(uint64(now))
	} else {
		b.skipTo(b.cursor + uint64(now)/slowSkip)
	}
	return true
}

func (b *Book) skipTo(cursor uint64) {
	if cursor > b.cursor {
		b.skips = append(b.skips, protocol.Skip{Tail: b.beforeTail(), From: b.cursor, To: cursor})
		b.unsaved.skips = true
	}
	b.cursor, b.skipDue, b.unsaved.skipDue = cursor, false, true
}

// tailSpan is far longer than a leader goes on adding to its log without a majority.
const tailSpan = time.Minute

// beforeTail returns a cursor that comes before every settled escrow which only a former leader may have had in its log.
func (b *Book) beforeTail() uint64 {
	for last := range b.store.History("", protocol.Present, true) {
		since := last.SettledAt.Add(-tailSpan)
		return uint64(sort.Search(int(last.Cursor), func(after int) bool {
			for next := range b.store.History("", uint64(after), false) {
				return next.SettledAt >= since
			}
			return true
		}))
	}
	return 0
}

// Skips returns those that this book has recorded, in order. They must not be changed.
// No command reads them: a replica lacks any that it made, or copied, under an earlier release.
func (b *Book) Skips() []protocol.Skip { return b.skips }

type savedSkips struct{ Skips []protocol.Skip }

func (s *savedSkips) Code(c *wire.Coder) { c.Fields(wire.List(&s.Skips)) }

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
