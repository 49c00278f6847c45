package ledger

import (
	"log/slog"
	"time"

	"example.com/relay/internal/ledger/archive"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/settled"
	"example.com/relay/protocol"
)

// keySearch is a leader's part in what book.Recovered describes. It has one page on its way at a time.
type keySearch struct {
	reading  bool
	found    *book.Recovered // Waits for an entry.
	proposed uint64          // The index of the last.
	retryAt  int             // A tick. It is zero until a read has failed.
}

func (l *leader) searchForLostKeys(now protocol.Instant) {
	s := &l.keySearch
	after, owed := l.book.Unproven()
	switch {
	case !owed, s.reading, l.ticks < s.retryAt, s.proposed > l.book.History().Head().Index:
	case s.found == nil:
		l.readOldKeys(after)
	case l.mayPropose(now):
		// It has no place in the intake, so we apply it as a follower would.
		l.writer.Add(&book.Command{Body: s.found})
		s.proposed, s.found = l.group.Propose(l.writer.Finish(*l.newEntry(0))), nil
	}
}

func (l *leader) readOldKeys(after uint64) {
	s := &l.keySearch
	s.reading = true
	var page []*settled.Record
	l.archive.Read(l.name, "", func(reader *archive.Reader) (refusal protocol.Refusal) {
		page, refusal = reader.Page(walkHistory("", after, false, 0, maxPage))
		return refusal
	}, func(refusal protocol.Refusal) {
		if s.reading = false; l.leader != l {
			return
		}
		if refusal != protocol.OK {
			if s.retryAt == 0 {
				slog.Warn("the ledger cannot check that it has its oldest keys until the archive's first volumes are back", "after", after)
			}
			s.retryAt = l.ticks + int(10*time.Second/TickEvery)
			return
		}
		// What a copy lacks comes before its first digest, and before any record that it has had.
		last, first := page[len(page)-1].Cursor, l.store.FirstDigest().Last
		s.found = &book.Recovered{Keys: settled.Digests{Last: last, Data: l.store.Undigested(page)}, Done: last >= l.store.From() || first != 0 && last >= first}
		if n := len(s.found.Keys.Data) / settled.DigestSize; n > 0 {
			slog.Warn("an earlier release lost some keys, which are taken from the archive: any that was repeated meanwhile has paid again", "keys", n, "through", last)
		}
	})
}
