package ledger

import (
	"fmt"
	"log/slog"
	"time"

	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// keySearch is a leader's part in what book.Recovered describes. It has one page on its way at a time. Each leader begins afresh.
type keySearch struct {
	reading   bool
	after     uint64          // The last cursor that it has read.
	beginning *book.Beginning // Nil until it has read a record.
	missed    bool            // It has found a key that has no digest.
	gap       bool            // It has found that the archive lacks the history's beginning.
	cleared   bool            // It has read far enough to tell.
	stuck     bool            // The last read found no volume.
	found     *book.Recovered // Waits for an entry.
	proposed  uint64          // The index of the last.
	retryAt   int             // A tick,
	warnAt    int             // as is that of the last warning.
}

const warnOfSearchEvery = int(10 * time.Second / TickEvery)

func (l *leader) searchForLostKeys(now protocol.Instant) {
	s := &l.keySearch
	unproven, owed := l.book.Unproven()
	if unproven && l.ticks >= s.warnAt+warnOfSearchEvery && l.oldKeys() != "" {
		s.warnAt = l.ticks
		slog.Warn("orders whose keys are not UUIDv7s get \"unavailable\" until the ledger has checked that it has its oldest keys", "it", l.oldKeys())
	}
	switch {
	case !unproven, s.reading, l.ticks < s.retryAt, s.proposed > l.book.History().Head().Index:
	case s.found == nil && s.after < l.store.From():
		l.readOldKeys()
	case s.found == nil:
		l.searchAtHand()
	case owed && l.mayPropose(now):
		// It has no place in the intake, so we apply it as a follower would.
		l.writer.Add(&book.Command{Body: s.found})
		s.proposed, s.found = l.group.Propose(l.writer.Finish(*l.newEntry(0))), nil
	}
}

func (l *leader) readOldKeys() {
	s := &l.keySearch
	s.reading = true
	var page []*settled.Record
	walk := walkHistory("", nil, s.after, false, 0, maxPage)
	l.archive.Read(l.name, "", func(reader *archive.Reader) (refusal protocol.Refusal) {
		page, refusal = reader.Page(walk)
		return refusal
	}, func(refusal protocol.Refusal) {
		if s.reading = false; l.leader != l || refusal == protocol.Busy {
			return
		}
		if s.stuck = refusal != protocol.OK; s.stuck {
			s.retryAt = l.ticks + int(time.Second/TickEvery)
			return
		}
		l.searchPage(page)
	})
}

// searchAtHand goes on with a count that the archive has left short, since an early escrow may have been held for long.
func (l *leader) searchAtHand() {
	s := &l.keySearch
	var page []*settled.Record
	for r := range l.store.History("", s.after, false) {
		if page = append(page, &settled.Record{Escrow: r.Escrow, Pause: r.Pause}); len(page) == readsPerRound {
			break
		}
	}
	if l.store.Err() != nil {
		return
	}
	if l.out.WakeAt(1); len(page) > 0 {
		l.searchPage(page)
		return
	}
	if s.beginning == nil {
		s.beginning = l.book.Beginning(nil)
	}
	for e := range l.book.Held(0) {
		s.beginning.Count(e)
	}
	s.found = &book.Recovered{Keys: settled.Digests{Last: s.after}, Done: true}
	if s.cleared, s.gap = true, s.beginning.Short(); s.gap {
		s.found.Keys.Last = protocol.Present
		slog.Error("an earlier release lost the beginning of the history, with its keys: from now on a new order's key must be a UUIDv7")
	}
}

func (l *leader) searchPage(page []*settled.Record) {
	s := &l.keySearch
	for _, r := range page {
		if s.after = r.Cursor; r.Pause {
			continue
		}
		if s.beginning == nil {
			s.beginning = l.book.Beginning(&r.Escrow)
		}
		s.beginning.Count(&r.Escrow)
	}
	// What a copy lacks comes before its first digest, and before any record that it has had.
	first, digests := l.store.FirstDigest().Last, l.store.Undigested(page)
	done := (s.after >= l.store.From() || first != 0 && s.after >= first) && s.beginning != nil && !s.beginning.Short()
	if s.cleared = s.cleared || done; done || len(digests) > 0 {
		s.found = &book.Recovered{Keys: settled.Digests{Last: s.after, Data: digests}, Done: done}
	}
	if len(digests) > 0 {
		s.missed = true
		slog.Warn("an earlier release lost some keys, and any that was repeated has paid again: keys that are not UUIDv7s wait until all are taken from the archive, in format 4.2",
			"keys", len(digests)/settled.DigestSize, "through", s.after)
	}
}

// undatedKeys is the answer for an unknown key that has no time. It is OK only once the ledger has been shown to have all such keys.
func (l *leader) undatedKeys() protocol.Refusal {
	s := &l.keySearch
	forNow, forGood := l.book.LacksKeys()
	switch unproven, _ := l.book.Unproven(); {
	case forGood, unproven && s.gap:
		return protocol.TooOld
	case forNow, unproven && (!s.cleared || s.missed):
		return protocol.Unavailable
	}
	return protocol.OK
}

// oldKeys says what such keys wait for, and what ends that. It is empty if they do not wait.
func (l *leader) oldKeys() string {
	_, owed := l.book.Unproven()
	s := &l.keySearch
	switch {
	case l.undatedKeys() != protocol.Unavailable:
		return ""
	case !owed && (s.stuck || s.missed):
		return "waits to switch formats, which it does once every listed replica runs this release: start or remove any that does not"
	case s.stuck:
		return fmt.Sprintf("waits for the volume with the cursor %d: bring it back to any replica's archive, or if it is gone for good, use UUIDv7s or newly opened accounts", s.after+1)
	}
	return fmt.Sprintf("is reading the archive, and has come to the cursor %d of at most %d", s.after, l.book.Cursor())
}

// mayBeLost gives that answer to an order.
func (l *leader) mayBeLost(c *caller, command wire.Value) protocol.Refusal {
	refusal := l.undatedKeys()
	if refusal == protocol.OK {
		return refusal
	}
	slot := orderSlot(c, command)
	if m, ok := command.(*protocol.Transfer); ok {
		slot = &m.Slot
	}
	if slot == nil || slot.Time != 0 || slot.Attempt > 0 || l.book.Newcomer(slot.Payer) {
		return protocol.OK
	}
	if id := slot.On(l.ledger.ID); l.book.Escrow(id, false) != nil || l.book.Used(id) != 0 {
		return protocol.OK
	}
	return refusal
}
