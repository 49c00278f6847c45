package ledgerclient

import (
	"time"

	"example.com/relay/protocol"
)

// However soon a replica would read it, a claim waits for the line to carry what is ahead of it, and a thief chooses how long our escrows' routes are.
// So the bytes in the link to a lone replica have a limit of their own: what its line would carry in lineWait, at the best speed seen on it.

const (
	// minOnLine is the limit on a new link. It has room for the first round trip of a batch.
	minOnLine = 64 << 10
	// maxOnLine is less than maxUnread of the longest routes, so a wide link never holds more than a narrow one could.
	maxOnLine = 256 << 10
	// lastRequest is how far the request that reaches the limit may pass it.
	lastRequest = protocol.MaxHops * protocol.MaxLetter
	// framing is about what a request's tag, envelopes and length add to its body.
	framing = 24
	// lineWait is how much of its gap a claim may spend waiting for the line.
	lineWait = 2 * time.Second
	// The line is timed for up to a trial. A quicker answer counts as half of that, since a slow line may let a short burst through.
	trial = time.Second
)

// A line counts the bytes of the requests that narrows counts in places.
type line struct {
	sent, marked, read int
	ends               []requestEnd // Of those that are unread, in order.

	began   protocol.Instant // The present trial,
	before  int              // and what had been sent by then.
	carries int              // In lineWait. Only what was both sent and read within a trial counts, so answers that come in a bunch cannot raise it.
}

type requestEnd struct {
	place uint64
	bytes int
}

func (l *line) unread() int { return l.sent - l.read }

func (l *line) limit() int { return min(max(l.carries, minOnLine), maxOnLine) }

func (l *line) inTrial(now protocol.Instant) bool { return l.began <= now && now.Sub(l.began) <= trial }

// add counts a request that ends at a place, and that leaves no earlier than now.
func (l *line) add(now protocol.Instant, place uint64, size int) {
	if l.unread() == 0 || !l.inTrial(now) {
		l.began, l.before = now, l.sent
	}
	l.sent += framing + size
	l.ends = append(l.ends, requestEnd{place, l.sent})
}

// passed takes note that the replica has read up to a place.
func (l *line) passed(now protocol.Instant, place uint64) {
	for ; len(l.ends) > 0 && l.ends[0].place <= place; l.ends = l.ends[1:] {
		l.read = l.ends[0].bytes
	}
	if l.inTrial(now) {
		took := max(now.Sub(l.began), trial/2)
		l.carries = max(l.carries, int(time.Duration(l.read-l.before)*lineWait/took))
	}
}
