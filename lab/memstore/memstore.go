// Package memstore is a notary's disk in memory, which knows what a power cut would leave of it.
package memstore

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/relay/internal/notary/store"
)

// A Store implements store.Store.
type Store struct {
	mu       sync.Mutex
	rows     map[string][]byte
	unsynced [][]store.Change // How to undo each Write since the last Sync.
}

// New returns an empty store.
func New() *Store { return &Store{rows: map[string][]byte{}} }

// Synced returns a copy of the least that a power cut would leave.
func (m *Store) Synced() *Store { return m.Torn(0) }

// Torn is like Synced, but the copy also has the first few writes that were not synced. Luck says how many.
func (m *Store) Torn(luck uint64) *Store {
	m.mu.Lock()
	defer m.mu.Unlock()
	left := &Store{rows: maps.Clone(m.rows)}
	kept := luck % uint64(len(m.unsynced)+1)
	for _, undo := range slices.Backward(slices.Concat(m.unsynced[kept:]...)) {
		left.set(undo)
	}
	return left
}

func (m *Store) Get(key []byte) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.rows[string(key)]
}

func (m *Store) Try(key []byte) []byte { return m.Get(key) }

func (m *Store) Damaged() bool { return false }

func (m *Store) Scan(prefix []byte, visit func([]byte)) {
	var keys []string
	m.mu.Lock()
	for key := range m.rows {
		if strings.HasPrefix(key, string(prefix)) {
			keys = append(keys, key)
		}
	}
	m.mu.Unlock()
	slices.Sort(keys)
	for _, key := range keys {
		visit(m.Get([]byte(key)))
	}
}

func (m *Store) Write(changes ...store.Change) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var undo []store.Change
	for _, c := range changes {
		undo = append(undo, store.Change{Key: c.Key, Value: m.rows[string(c.Key)]})
		m.set(c)
	}
	m.unsynced = append(m.unsynced, undo)
}

func (m *Store) set(c store.Change) {
	if c.Value == nil {
		delete(m.rows, string(c.Key))
	} else {
		m.rows[string(c.Key)] = c.Value
	}
}

func (m *Store) Sync() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsynced = nil
	return nil
}

func (m *Store) Err() error { return nil }
