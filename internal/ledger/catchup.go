package ledger

import (
	"slices"
	"time"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/protocol"
)

// Streams that are behind take turns, a page at a time. The gap leaves time
// for payments, and keeps the pages from piling up on the link.
const pageGap = 10 * time.Millisecond

// Anyone can watch again and again from the beginning. A caller that has had
// this many escrows read for it sits out its turns, though it still shares others' pages.
const (
	scanBurst      = 1 << 20
	scansPerSecond = 32 << 10
)

// catchUp reads the book for the streams that are behind.
func (l *leader) catchUp(now protocol.Instant) {
	w := &l.watchers
	if len(w.behind) == 0 {
		return
	}
	w.paged = min(w.paged, now)
	if now >= w.paged.Add(pageGap) {
		w.paged = now
		l.skipForgotten()
		l.takeTurns(now)
	}
	if len(w.behind) > 0 {
		l.out.WakeAt(w.paged.Add(pageGap))
	}
}

func (l *leader) takeTurns(now protocol.Instant) {
	w, work := &l.watchers, 0
	// A stream can share a page only once it has had the charters, so all get those first.
	for _, c := range w.behind {
		if l.mayCatchUp(now, c) {
			l.showCharters(c)
		}
	}
	// Every customer waits for the wallet's stream, so that has a turn in every round. It leaves the others at least half of one.
	if i := slices.IndexFunc(w.behind, func(c *caller) bool { return c.wallet }); i >= 0 {
		work = min(l.takeTurn(now, w.behind[i]), l.portion.of(maxScan))
	}
	for turns := len(w.behind); turns > 0 && len(w.behind) > 0 && work < 2*l.portion.of(maxScan); turns-- {
		c := w.behind[0]
		w.behind = append(w.behind[1:], c)
		if !c.wallet {
			work += l.takeTurn(now, c)
		}
	}
}

func (l *leader) mayCatchUp(now protocol.Instant, c *caller) bool {
	return !l.full(c.stream) && (c.operator || l.watchers.scans.Wait(now, c.name, 0) <= 0)
}

// takeTurn returns how many escrows it read.
func (l *leader) takeTurn(now protocol.Instant, c *caller) (work int) {
	if !l.mayCatchUp(now, c) {
		return 0
	}
	w, s := &l.watchers, c.stream
	// After a restart all ask for their held escrows. One that has had them leaves a long page to its next turn, when others can share it.
	waits := s.Held && !c.wallet && l.book.Cursor()-min(s.cursor, l.book.Cursor()) > maxPage/4
	if len(s.charters) == 0 && l.showHeld(c, &work) && !waits {
		l.showChanges(s, &work)
	}
	w.scans.Charge(now, c.name, work)
	l.changes(c, true)
	w.behind = slices.DeleteFunc(w.behind, func(c *caller) bool { return c.stream.current })
	return work
}

// showCharters sends a stream as many as fit in its next message.
func (l *leader) showCharters(c *caller) {
	s := c.stream
	for ; len(s.charters) > 0 && s.size < l.chunk; s.charters = s.charters[1:] {
		m := l.changes(c, true)
		m.Charters, s.size = append(m.Charters, s.charters[0]), s.size+book.Size(&s.charters[0])
	}
}

// showHeld reports whether a stream has now had all the held escrows that it asked for.
func (l *leader) showHeld(c *caller, work *int) bool {
	const cheaper = 32 // These are in memory, and cheap to pass over.
	s, passed := c.stream, 0
	defer func() { *work += passed / cheaper }()
	if s.cursor > l.book.Cursor() {
		return false // Either the cursor is wrong or we no longer lead. The barrier will tell.
	}
	if !s.Held {
		return true
	}
	for e := range l.book.Held(s.held) {
		if e.Cursor > s.cursor {
			break
		}
		passed++
		if l.full(s) || passed >= cheaper*l.portion.of(maxScan) {
			return false
		}
		if p := c.party(e, l.book); p.any() {
			l.offer(c, p, e)
			passed += cheaper / 4
		}
		s.held = e.Cursor
	}
	s.Held = false
	return true
}

// showChanges reads a page for one stream, and shares it with every other whose
// cursor it passes. After a failover all are behind at once. If each read for
// itself, a busy ledger with many callers would change faster than they gained on it.
func (l *leader) showChanges(first *stream, work *int) {
	through, scanned, more, page := first.cursor, 0, false, l.portion.of(maxScan)
	// A page that can reach the present goes back for all whom it can bring there.
	oldest := min(first.cursor, l.book.Cursor()-min(l.book.Cursor(), uint64(page)))
	for _, c := range l.watchers.behind {
		s := c.stream
		s.sharing = len(s.charters) == 0 && !s.Held && oldest <= s.cursor && s.cursor <= l.book.Cursor()
		if s.sharing {
			through = min(through, s.cursor)
		}
	}
	for r := range l.book.Changes(through) {
		more = l.full(first) || scanned >= page
		if more {
			break
		}
		for c, p := range l.audience(l.book.Holders(r.Payer), l.book.Holders(r.Payee)) {
			switch s := c.stream; {
			case !s.sharing || r.Cursor <= s.cursor:
			case l.full(s):
				s.sharing, s.cursor = false, max(s.cursor, through)
			default:
				if p.payer && s.Proofs {
					r.Certificate = l.store.Certificate(r)
				}
				l.offer(c, p, &r.Escrow)
			}
		}
		through, scanned = r.Cursor, scanned+1
	}
	*work += scanned
	for _, c := range l.watchers.behind {
		if s := c.stream; s.sharing {
			s.sharing, s.cursor, s.current = false, max(s.cursor, through), !more
			if s.current {
				l.changes(c, true)
			}
		}
	}
}
