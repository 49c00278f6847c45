package openpayments

import (
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.com/relay/internal/flow"
)

// This file keeps the reading of many records from holding up the store. Strangers choose
// how long their records are, and a page of them can take long to decode.

// A pageTurn reads the store as it was at an earlier turn. It cannot write.
type pageTurn struct{ tx }

// readPage is do, for a page. Its turn at the store only takes a snapshot, so f sees nothing that happened while it waited.
// Readers then take turns, so that a flood of them has one core at most, and those that wait hold no records.
func (s *store) readPage(reader string, f func(*pageTurn)) error {
	var snapshot *pebble.Snapshot
	err := s.do(func(*tx) error {
		var taken *pebble.Snapshot // The guard may give up on a call that goes on.
		if err := s.fuse.guard(func() error { taken = s.db.NewSnapshot(); return nil }); err != nil {
			return err
		}
		snapshot = taken
		s.snapshots.RLock()
		return nil
	})
	if snapshot == nil {
		return err
	}
	defer s.snapshots.RUnlock()
	if err == nil {
		p := pageTurn{tx{from: snapshot}}
		s.paging.lock(reader)
		if !s.fuse.isBlown() {
			f(&p)
		} else {
			p.note(errNoStore)
		}
		s.paging.unlock()
		err = p.err
	}
	return cmp.Or(err, s.fuse.guard(snapshot.Close))
}

// A fairLock goes round the names that are waiting for it, however many wait under each.
type fairLock struct {
	mu      sync.Mutex
	held    bool
	waiting flow.Queue[chan struct{}]
}

func (l *fairLock) lock(name string) {
	l.mu.Lock()
	if !l.held {
		l.held = true
		l.mu.Unlock()
		return
	}
	come := make(chan struct{})
	l.waiting.Push(come, 1, name)
	l.mu.Unlock()
	<-come
}

func (l *fairLock) unlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if come, ok := l.waiting.Pop(); ok {
		close(come)
	} else {
		l.held = false
	}
}
