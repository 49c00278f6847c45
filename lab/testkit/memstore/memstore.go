// Package memstore is a notary's disk in memory, which knows what a power cut would leave of it.
package memstore

import (
	"iter"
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
	stems    map[string]map[string]bool // The keys by their first stemBytes. Nil until it is needed.
	unsynced [][]store.Change           // How to undo each Write since the last Sync.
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

// Upgrade does nothing, since no earlier release reads this store.
func (m *Store) Upgrade()       {}
func (m *Store) Upgraded() bool { return true }

func (m *Store) Scan(prefix []byte, visit func([]byte)) {
	for _, key := range slices.Sorted(m.under(string(prefix))) {
		visit(m.Get([]byte(key)))
	}
}

func (m *Store) Any(prefix []byte) bool {
	for range m.under(string(prefix)) {
		return true
	}
	return false
}

func (m *Store) Walk(from, to []byte, visit func(key, value []byte) bool) {
	for _, key := range m.between(from, to) {
		if !visit([]byte(key), m.Get([]byte(key))) {
			return
		}
	}
}

func (m *Store) Drop(from, to []byte) {
	var changes []store.Change
	for _, key := range m.between(from, to) {
		changes = append(changes, store.Change{Key: []byte(key)})
	}
	m.Write(changes...)
}

func (m *Store) between(from, to []byte) (keys []string) {
	for key := range m.under("") {
		if string(from) <= key && key < string(to) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// stemBytes is the shortest prefix by which the archive's index is read, at nearly every round.
const stemBytes = 39

// under yields the keys that have a prefix, with the lock held.
func (m *Store) under(prefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.stems == nil {
			m.stems = map[string]map[string]bool{}
			for key := range m.rows {
				m.note(key, true)
			}
		}
		keys := maps.Keys(m.rows)
		if len(prefix) >= stemBytes {
			keys = maps.Keys(m.stems[prefix[:stemBytes]])
		}
		for key := range keys {
			if strings.HasPrefix(key, prefix) && !yield(key) {
				return
			}
		}
	}
}

func (m *Store) note(key string, present bool) {
	if m.stems == nil || len(key) < stemBytes {
		return
	}
	switch stem := key[:stemBytes]; {
	case present && m.stems[stem] == nil:
		m.stems[stem] = map[string]bool{key: true}
	case present:
		m.stems[stem][key] = true
	default:
		if delete(m.stems[stem], key); len(m.stems[stem]) == 0 {
			delete(m.stems, stem)
		}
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
	m.note(string(c.Key), c.Value != nil)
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
