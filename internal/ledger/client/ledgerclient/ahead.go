package ledgerclient

import (
	"maps"

	"example.com/relay/internal/ledger/client/abridge"
)

// maxAhead is twice the longest backlog that a ledger keeps, so only one that lies reaches it.
const maxAhead = 1 << 21

// ahead remembers the changes that came before their turn. A stream that resumes
// has them again, and the watcher must see each only once.
type ahead struct {
	cursors map[uint64]bool
	last    uint64 // The highest of them.
	pruneAt int
}

// sift drops the changes that have been seen from a stretch of the stream, which has come to a cursor.
func (a *ahead) sift(r *abridge.Reader, through uint64) {
	if len(a.cursors) > 0 {
		n := 0
		for i := range r.Escrows {
			if !a.cursors[r.Escrows[i].Cursor] {
				r.Escrows[n], r.Payments[n] = r.Escrows[i], r.Payments[i]
				n++
			}
		}
		clear(r.Escrows[n:])
		r.Escrows, r.Payments = r.Escrows[:n], r.Payments[:n]
	}
	if through >= a.last {
		*a = ahead{}
	} else if len(a.cursors) >= a.pruneAt {
		maps.DeleteFunc(a.cursors, func(cursor uint64, _ bool) bool { return cursor <= through })
		a.pruneAt = 2*len(a.cursors) + 1024
	}
	for i := range r.Escrows {
		if cursor := r.Escrows[i].Cursor; cursor > through && len(a.cursors) < maxAhead {
			if a.cursors == nil {
				a.cursors = map[uint64]bool{}
			}
			a.cursors[cursor], a.last = true, max(a.last, cursor)
		}
	}
}
