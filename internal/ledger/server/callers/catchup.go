package callers

import (
	"slices"
	"time"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/protocol"
)

// Streams that are behind take turns, a page at a time. The gap leaves time
// for payments, and keeps the pages from piling up on the link.
const PageGap = 10 * time.Millisecond

// Anyone can watch again and again from the beginning. A caller that has had
// this many escrows read for it sits out its turns, though it still shares others' pages.
const (
	scanBurst      = 1 << 20
	scansPerSecond = 32 << 10
)

// catchUp reads the book for the streams that are behind.
func (cs *Set) catchUp(now protocol.Instant) {
	w := &cs.watchers
	if len(w.behind) == 0 {
		return
	}
	w.paged = min(w.paged, now)
	if now >= w.paged.Add(PageGap) {
		w.paged = now
		cs.skipForgotten()
		cs.takeTurns(now)
	}
	if len(w.behind) > 0 {
		cs.out.WakeAt(w.paged.Add(PageGap))
	}
}

func (cs *Set) takeTurns(now protocol.Instant) {
	w, work := &cs.watchers, 0
	// A stream can share a page only once it has had the charters, so all get those first.
	for _, c := range w.behind {
		if cs.mayCatchUp(now, c) {
			cs.showCharters(c)
		}
	}
	// Every customer waits for the wallet's stream, so that has a turn in every round. It leaves the others at least half of one.
	if i := slices.IndexFunc(w.behind, func(c *Caller) bool { return c.Wallet }); i >= 0 {
		work = min(cs.takeTurn(now, w.behind[i]), cs.scan)
	}
	for turns := len(w.behind); turns > 0 && len(w.behind) > 0 && work < 2*cs.scan; turns-- {
		c := w.behind[0]
		w.behind = append(w.behind[1:], c)
		if !c.Wallet {
			work += cs.takeTurn(now, c)
		}
	}
}

func (cs *Set) mayCatchUp(now protocol.Instant, c *Caller) bool {
	return !cs.full(c.stream) && (c.Operator || cs.watchers.scans.Wait(now, c.Name, 0) <= 0)
}

// takeTurn returns how many escrows it read.
func (cs *Set) takeTurn(now protocol.Instant, c *Caller) (work int) {
	if !cs.mayCatchUp(now, c) {
		return 0
	}
	w, s := &cs.watchers, c.stream
	// After a restart all ask for their held escrows. One that has had them leaves a long page to its next turn, when others can share it.
	waits := s.Held && !c.Wallet && cs.book.Cursor()-min(s.cursor, cs.book.Cursor()) > MaxPage/4
	if len(s.charters) == 0 && cs.showHeld(c, &work) && !waits {
		cs.showChanges(s, &work)
	}
	w.scans.Charge(now, c.Name, work)
	cs.changes(c, true)
	w.behind = slices.DeleteFunc(w.behind, func(c *Caller) bool { return c.stream.current })
	return work
}

// showCharters sends a stream as many as fit in its next message.
func (cs *Set) showCharters(c *Caller) {
	s := c.stream
	for ; len(s.charters) > 0 && s.size < cs.chunk; s.charters = s.charters[1:] {
		m := cs.changes(c, true)
		m.Charters, s.size = append(m.Charters, s.charters[0]), s.size+book.Size(&s.charters[0])
	}
}

// showHeld reports whether a stream has now had all the held escrows that it asked for.
func (cs *Set) showHeld(c *Caller, work *int) bool {
	const cheaper = 32 // These are in memory, and cheap to pass over.
	s, passed := c.stream, 0
	defer func() { *work += passed / cheaper }()
	if s.cursor > cs.book.Cursor() {
		return false // Either the cursor is wrong or we no longer lead. The barrier will tell.
	}
	if !s.Held {
		return true
	}
	for e := range cs.book.Held(s.held) {
		if e.Cursor > s.cursor {
			break
		}
		passed++
		if cs.full(s) || passed >= cheaper*cs.scan {
			return false
		}
		if p := c.party(e, cs.book); p.any() {
			cs.offer(c, p, e, nil)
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
func (cs *Set) showChanges(first *stream, work *int) {
	through, scanned, more, page := first.cursor, 0, false, cs.scan
	// A page that can reach the present goes back for all whom it can bring there.
	oldest := min(first.cursor, cs.book.Cursor()-min(cs.book.Cursor(), uint64(page)))
	for _, c := range cs.watchers.behind {
		s := c.stream
		s.sharing = len(s.charters) == 0 && !s.Held && oldest <= s.cursor && s.cursor <= cs.book.Cursor()
		if s.sharing {
			through = min(through, s.cursor)
		}
	}
	for r := range cs.book.Changes(through) {
		more = cs.full(first) || scanned >= page
		if more {
			break
		}
		for c, p := range cs.audience(cs.book.Holders(r.Payer), cs.book.Holders(r.Payee)) {
			switch s := c.stream; {
			case !s.sharing || r.Cursor <= s.cursor:
			case cs.full(s):
				s.sharing, s.cursor = false, max(s.cursor, through)
			default:
				if p.payer && s.Proofs {
					r.Certificate = cs.store.Certificate(r)
				}
				cs.offer(c, p, &r.Escrow, nil)
			}
		}
		through, scanned = r.Cursor, scanned+1
	}
	*work += scanned
	for _, c := range cs.watchers.behind {
		if s := c.stream; s.sharing {
			s.sharing, s.cursor, s.current = false, max(s.cursor, through), !more
			if s.current {
				cs.changes(c, true)
			}
		}
	}
}

// skipForgotten finds the streams that are too far behind to be brought up to date.
func (cs *Set) skipForgotten() {
	for i := 0; i < len(cs.watchers.behind); {
		if c := cs.watchers.behind[i]; c.stream.cursor < cs.store.From() {
			cs.skipToFloor(c)
		} else {
			i++
		}
	}
}

// skipToFloor begins a stream again, and tells its watcher that it has missed some changes.
func (cs *Set) skipToFloor(c *Caller) {
	w, windowed := c.stream.Watch, c.stream.backlog.windowed
	w.After, w.Held = max(cs.book.Floor().Cursor, cs.store.From()), true
	cs.Watch(c, &w)
	if cs.changes(c, true).Missed = true; windowed {
		cs.Taken(c, &protocol.Taken{Stream: w.Stream})
	}
}

// markedBeyond reports whether a stream should be told the cursor, so that it does not fall beyond the horizon by being quiet.
func (cs *Set) markedBeyond(s *stream) bool {
	cursor, _ := cs.book.Marked()
	return s.cursor < cursor
}
