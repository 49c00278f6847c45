package book

import (
	"slices"

	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/protocol"
)

// A payment's ID follows from its terms, which the log has had. So a batch of verdicts may cite a held escrow by its cursor. To read any of
// its records with their paths then takes those escrows' Prepares too, so a batch cites only escrows that were prepared together.

// Cite is for a leader, before it logs a command. If that is a batch, it will cite as many as it can. The book refuses it if one of those has gone by then.
func (b *Book) Cite(c *Command) {
	if !c.IsBatch() {
		return
	}
	m := c.Body.(*protocol.Verdicts)
	held := b.batched(m, &flat.Batch{Len: len(m.Leaves)})
	if len(held) < 2 {
		return
	}
	var room [flat.MaxBatch]protocol.Instant
	times := room[:0]
	for _, h := range held {
		times = append(times, h.PreparedAt)
	}
	cursors, usual := make([]uint64, len(held)), commonest(times)
	for i, h := range held {
		if h.PreparedAt == usual {
			cursors[i] = h.Cursor
		}
	}
	c.Batch = &flat.Batch{Cursors: cursors}
}

// commonest sorts some times, and returns the one that is most often among them.
func commonest(times []protocol.Instant) (found protocol.Instant) {
	slices.Sort(times)
	most := 0
	for i, t := range times {
		if t == times[i-most] {
			found, most = t, most+1
		}
	}
	return found
}

// supply gives a batch the payments that it cites, and reports whether all their escrows are held.
func (b *Book) supply(m *protocol.Verdicts, batch *flat.Batch) bool {
	if !batch.Cites() {
		return true
	}
	for i, cursor := range batch.Cursors {
		if cursor == 0 {
			continue
		}
		found := b.escrows.from(cursor)
		if len(found) == 0 || found[0].cursor != cursor || found[0].Held == nil || found[0].Terms.Mode != protocol.Atomic {
			return false
		}
		m.Leaves[i].Payment = found[0].payment
	}
	return true
}
