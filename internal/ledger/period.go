package ledger

import (
	"iter"
	"sort"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/protocol"
)

// This file keeps a reading of history to its period. Times rise with cursors, except where the log's time has been set back.

// skipEarlier moves a cursor past the records in the store that are earlier than a time.
func (r *Replica) skipEarlier(from uint64, since protocol.Instant) uint64 {
	if disorder := r.book.Disorder(); from < disorder.Cursor || since <= disorder.Time || from >= r.book.Cursor() {
		return from
	}
	return from + uint64(sort.Search(int(r.book.Cursor()-from), func(skipped int) bool {
		for next := range r.store.History("", from+uint64(skipped), false) {
			return next.SettledAt >= since
		}
		return true
	}))
}

// untilEnd stops a forward walk where all that is left is too late for its request.
func (r *Replica) untilEnd(m *protocol.History, records iter.Seq[*settled.Record]) iter.Seq[*settled.Record] {
	if m.Backward || m.Until == 0 {
		return records
	}
	return func(yield func(*settled.Record) bool) {
		for record := range records {
			if !record.Pause && record.SettledAt >= m.Until && record.Cursor > r.book.Disorder().Cursor || !yield(record) {
				return
			}
		}
	}
}
