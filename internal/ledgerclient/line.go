package ledgerclient

import "example.com/relay/protocol"

// However soon a replica would read it, a claim waits for the line to carry what is ahead of it, and a thief chooses how long our escrows' routes are.
// So the bytes in the link have a limit as well as the requests. It is fixed, since a line can slow just after it was timed.

const (
	// maxOnLine is more than maxUnread ordinary requests come to, so only long routes and notes meet it.
	maxOnLine = 64 << 10
	// lastRequest is how far the request that reaches the limit may pass it.
	lastRequest = protocol.MaxHops * protocol.MaxLetter
)

// A line counts the bytes of the requests that narrows counts.
type line struct {
	sizes    []int // Of those that are unread, in order,
	unread   int   // and their sum.
	unmarked int   // The part of that which no Echo has followed.
}

func (l *line) add(size int) {
	l.sizes = append(l.sizes, size)
	l.unread += size
	l.unmarked += size
}

// keep forgets all but the last so many requests.
func (l *line) keep(requests uint64) {
	for ; uint64(len(l.sizes)) > requests; l.sizes = l.sizes[1:] {
		l.unread -= l.sizes[0]
	}
	l.unmarked = min(l.unmarked, l.unread)
}
