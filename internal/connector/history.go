package connector

import (
	"cmp"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// History is the executions from before a start that are too old for the poll. Nearly all were claimed long ago, and another
// ledger's word decides how many we look through. So they are read newest first, a page at a time, and checked when nothing else waits.
// Each incoming ledger has its own reading, which goes as far back as that ledger needs, and as fast as it answers.

// A history is the page of one ledger's executions that is being read or checked.
type history struct {
	reading bool
	page    []*execution
	reader  *venue // The incoming ledger that it is for.
	turn    int    // Which of the venues is offered the next page.
}

// A bookmark is how far one ledger's history has been read for another's sake.
type bookmark struct {
	before uint64           // The cursor of the oldest execution read. Zero if there is none.
	since  protocol.Instant // None that is later is still to be read. Zero if unknown.
	rests  bool             // The next page was out of reach. Other readers have their turns meanwhile.
}

// owedSince is the time of the oldest execution on another ledger for which we may be owed here, and not know it.
// An escrow that we look into tells us of its own, but only when its turn in the stream comes. So we go back two gaps in any case.
func (v *venue) owedSince(paidOn *venue, downtime time.Duration) protocol.Instant {
	since := max(paidOn.poll.began, v.shown).Add(-2 * gap(v, paidOn, downtime))
	if v.skipped != 0 {
		since = min(since, v.skipped.Add(-v.ledger.Ledger.Bounds().Skew-paidOn.ledger.Ledger.Bounds().Skew))
	}
	return max(since, 1)
}

// readHistory asks for a ledger's next page, once the last has been checked.
func (v *venue) readHistory(now *protocol.Instant, readers []*venue, downtime time.Duration) {
	h := &v.history
	if h.reading || len(h.page) > 0 || v.poll.oldest == 0 || v.forged {
		return
	}
	for range readers {
		h.turn = (h.turn + 1) % len(readers)
		reader := readers[h.turn]
		if reader == v {
			continue
		}
		mark, since := reader.bookmarks[v], reader.owedSince(v, downtime)
		if mark == nil {
			mark = new(bookmark)
			reader.bookmarks[v] = mark
		}
		if done := mark.since != 0 && mark.since <= since; !done && !mark.rests && reader.claims.For(v).WantsMore() {
			h.reading, h.reader = true, reader
			v.readPage(now, mark, since)
			return
		}
	}
}

func (v *venue) readPage(now *protocol.Instant, mark *bookmark, since protocol.Instant) {
	reader := v.history.reader
	shown := reader.shown
	late := shown != 0 // It had no claim for what the poll and the stream told us before that.
	switch {
	case mark.before == protocol.Present && mark.since != 0 && !late && v.first != 0:
		mark.before = v.first // A gap has grown. There was nothing just before our start, and all that has come since is no history.
	case mark.before != 0:
	case late:
		mark.before = protocol.Present
	default:
		mark.before = v.poll.oldest
	}
	v.ledger.Do(*now, &protocol.Executions{Account: v.poll.account, Before: mark.before, Since: since}, func(r *protocol.Reply) {
		v.history.reading = false
		if reader.shown != shown {
			return // It has been set back, and begins again.
		}
		found, refusal := ledgerclient.Found[protocol.Page](r)
		if mark.rests = v.mayTellLater(*now, refusal); mark.rests {
			v.later.Add(*now, func() { mark.rests = false })
			return
		}
		page := orEmpty(found)
		for i := range page.Escrows {
			out := &page.Escrows[i]
			mark.before = out.Cursor
			switch {
			case out.SettledAt >= v.poll.began && !late:
				v.poll.executed(out) // It is no history, and the ledger hurries only its first reading.
			case claimable(out):
				v.history.page = append(v.history.page, executionOf(out))
			}
		}
		if !page.More {
			mark.since = since
		} else if goesBack(page, mark.before) {
			mark.before = min(mark.before, cmp.Or(page.Next, mark.before))
		}
	})
}

// checkHistory takes a round's worth of a ledger's page.
func (v *venue) checkHistory(now protocol.Instant, downtime time.Duration) {
	h := &v.history
	batch := h.page[:min(len(h.page), checksPerRound)]
	h.page = h.page[len(batch):]
	for _, x := range v.genuine(batch) {
		place := x.expiry
		if now.Sub(x.expiry) > gap(h.reader, v, downtime) {
			place = protocol.Never // Its gap has passed.
		}
		h.reader.claims.Hear(v, x.Claim, place)
	}
}

// goesBack reports whether a page that was read back from a cursor is followed by another.
func goesBack(page *protocol.Page, from uint64) bool {
	return page.More && (len(page.Escrows) > 0 || 0 < page.Next && page.Next < from)
}
