package ledger

import (
	"iter"
	"sort"

	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/protocol"
)

// This file keeps a reading of history to its period. Times rise with cursors, except where the log's time has been set back.

// skipEarlier moves a cursor past the records in the store that are earlier than a time.
func (r *Replica) skipEarlier(from uint64, since protocol.Instant) uint64 {
	if disorder := r.book.Disorder(); from < disorder.Cursor || since <= disorder.Time || from >= r.book.Cursor() {
		return from
	}
	return lastBefore(r.store.Records, since, from, r.book.Cursor())
}

// skipLater has a walk that goes backward pass over the records that are no earlier than a time, unless that is zero.
// It does so in the store and in each volume, where the book is out of reach.
func (r *Replica) skipLater(w archive.Walk, until protocol.Instant) archive.Walk {
	if until == 0 || !w.Backward {
		return w
	}
	in, disorder, present := w.In, r.book.Disorder().Cursor, r.book.Cursor()
	w.In = func(records *settled.Records, from uint64) iter.Seq[*settled.Record] {
		if ordered := max(disorder, records.From()); from > ordered+1 && present > ordered {
			from = lastBefore(records, until, ordered, min(from-1, present)) + 1
		}
		return in(records, from)
	}
	return w
}

// lastBefore returns the cursor, from one up to another, that parts the records before a time from the rest. Those between must be in order.
func lastBefore(records *settled.Records, t protocol.Instant, from, through uint64) uint64 {
	late := func(skipped int) bool {
		for next := range records.History("", from+uint64(skipped), false) {
			return next.Cursor > through || next.SettledAt >= t
		}
		return true
	}
	if late(0) { // As are most volumes that a search for an old day comes to.
		return from
	}
	return from + uint64(sort.Search(int(through-from), late))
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
