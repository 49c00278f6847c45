package ledgerclient

import (
	"maps"

	"example.com/relay/protocol"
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

// sift returns a stretch of the stream without the changes that have been seen.
func (a *ahead) sift(m *protocol.Changes) *protocol.Changes {
	sifted := *m
	if len(a.cursors) > 0 {
		sifted.Escrows = nil
		for i := range m.Escrows {
			if !a.cursors[m.Escrows[i].Cursor] {
				sifted.Escrows = append(sifted.Escrows, m.Escrows[i])
			}
		}
	}
	if m.Cursor >= a.last {
		*a = ahead{}
	} else if len(a.cursors) >= a.pruneAt {
		maps.DeleteFunc(a.cursors, func(cursor uint64, _ bool) bool { return cursor <= m.Cursor })
		a.pruneAt = 2*len(a.cursors) + 1024
	}
	for i := range sifted.Escrows {
		if cursor := sifted.Escrows[i].Cursor; cursor > m.Cursor && len(a.cursors) < maxAhead {
			if a.cursors == nil {
				a.cursors = map[uint64]bool{}
			}
			a.cursors[cursor], a.last = true, max(a.last, cursor)
		}
	}
	return &sifted
}
