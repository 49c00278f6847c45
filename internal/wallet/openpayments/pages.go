package openpayments

import (
	"cmp"
	"encoding/json"
	"slices"
	"sync"

	"example.com/relay/internal/flow"
)

// This file keeps the reading of many records from holding up the store. Strangers choose
// how long their records are, and decoding a page of them takes far longer than copying it.

// A pageTurn is a turn that only reads, and whose records are decoded once it is over.
type pageTurn struct {
	*tx
	texts []json.RawMessage
	into  []any
}

// getLater reports whether there is a record, which is in its place when readPage returns nil.
func (p *pageTurn) getLater(key string, into any) bool {
	return p.read(key, func(data []byte) error {
		p.texts, p.into = append(p.texts, slices.Clone(data)), append(p.into, into)
		return nil
	})
}

// readPage is do, for a page. Readers take turns, so that a flood of them has one core and one page's copy at most.
func (s *store) readPage(reader string, f func(*pageTurn)) error {
	if s.fuse.isBlown() {
		return errNoStore
	}
	var p pageTurn
	s.paging.lock(reader)
	s.mu.Lock()
	err := s.turn(func(t *tx) error { p.tx = t; f(&p); return nil })
	seen := s.written.Load()
	s.mu.Unlock()
	for i, text := range p.texts {
		err = cmp.Or(err, json.Unmarshal(text, p.into[i]))
	}
	s.paging.unlock()
	return cmp.Or(s.sync(seen), err)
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
