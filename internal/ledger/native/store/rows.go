package store

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"
)

// Rows are live state that is too large to be held in memory. Neither they nor the accounts can be installed in one batch, so the
// disk has two banks of both. One is in use, a snapshot is received into the other, and installing the snapshot swaps the two.
type rows struct {
	bank        byte
	changes     *btree.BTreeG[change] // Those that no checkpoint has made durable.
	checkpoints int                   // How many have been started.
	installing  bool
	keys        rowKeySet
}

type change struct {
	Pair
	after int // How many checkpoints had been started. The next one saves it.
}

func newRows() rows {
	return rows{changes: btree.NewG(16, func(a, b change) bool { return bytes.Compare(a.Key, b.Key) < 0 })}
}

func rowKey(bank byte, key []byte) []byte { return slices.Concat([]byte{rowKeys, bank}, key) }

// Row returns the value under a key, or nil.
func (s *Store) Row(key []byte) []byte {
	if c, changed := s.rows.changes.Get(change{Pair: Pair{Key: key}}); changed {
		return c.Value
	}
	if !s.mayHaveRow(key) {
		return nil
	}
	return s.value(rowKey(s.rows.bank, key))
}

func (s *Store) value(key []byte) []byte {
	if s.Err() != nil {
		return nil
	}
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) || !s.check(err) {
		return nil
	}
	defer closer.Close()
	return bytes.Clone(value)
}

// SetRow changes a row, and keeps both slices. An empty value deletes it.
func (s *Store) SetRow(key, value []byte) {
	if len(value) == 0 {
		value = nil
	}
	s.rows.changes.ReplaceOrInsert(change{Pair{key, value}, s.rows.checkpoints})
	s.rows.keys.set(key, value != nil)
}

// RowsBeyond yields the rows with later keys than one, in order. The slices are valid only until the next.
func (s *Store) RowsBeyond(key []byte) iter.Seq2[[]byte, []byte] { return s.rowsFrom(key, false) }

// RowsBefore is that for the earlier keys, the last first.
func (s *Store) RowsBefore(key []byte) iter.Seq2[[]byte, []byte] { return s.rowsFrom(key, true) }

func (s *Store) rowsFrom(key []byte, backward bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		low, high := rowKey(s.rows.bank, append(bytes.Clone(key), 0)), rowKey(s.rows.bank+1, nil)
		changes, sooner := s.rows.changes.AscendGreaterOrEqual, -1
		if backward {
			low, high, changes, sooner = rowKey(s.rows.bank, nil), rowKey(s.rows.bank, key), s.rows.changes.DescendLessOrEqual, 1
		}
		next, stop := iter.Pull(func(yield func(change) bool) {
			changes(change{Pair: Pair{Key: key}}, func(c change) bool { return bytes.Equal(c.Key, key) || yield(c) })
		})
		defer stop()
		c, more := next()
		take := func() bool {
			taken := c
			c, more = next()
			return taken.Value == nil || yield(taken.Key, taken.Value)
		}
		wanted := s.scan(low, high, backward, func(key, value []byte) bool {
			key = key[2:]
			for more && bytes.Compare(c.Key, key) == sooner {
				if !take() {
					return false
				}
			}
			if more && bytes.Equal(c.Key, key) {
				return take()
			}
			return yield(key, value)
		})
		for wanted && more {
			wanted = take()
		}
	}
}

// checkpoint fixes the changes so far. What it returns may run beside the core.
func (r *rows) checkpoint() func(*pebble.Batch) {
	changes, bank := r.changes.Clone(), r.bank
	r.checkpoints++
	return func(batch *pebble.Batch) {
		changes.Ascend(func(c change) bool {
			if c.Value == nil {
				_ = batch.Delete(rowKey(bank, c.Key), nil)
			} else {
				_ = batch.Set(rowKey(bank, c.Key), c.Value, nil)
			}
			return true
		})
	}
}

// rowsSaved follows a checkpoint, or a snapshot's installation.
func (s *Store) rowsSaved() {
	r, all := &s.rows, s.rows.changes
	r.changes, r.bank = newRows().changes, byte(len(s.value([]byte{bankKey})))
	all.Ascend(func(c change) bool {
		if c.after == r.checkpoints && !r.installing {
			r.changes.ReplaceOrInsert(c)
		}
		return true
	})
	if r.installing {
		r.installing, r.keys = false, rowKeySet{}
	}
}

func clearBank(batch *pebble.Batch, bank byte) {
	_ = batch.DeleteRange(rowKey(bank, nil), rowKey(bank+1, nil), nil)
	_ = batch.DeleteRange([]byte{liveKey(bank)}, []byte{liveKey(bank) + 1}, nil)
}

func (r *rows) receive(chunk *Chunk) func(*pebble.Batch) {
	spare := 1 - r.bank
	return func(batch *pebble.Batch) {
		for _, p := range chunk.Rows {
			_ = batch.Set(rowKey(spare, p.Key), p.Value, nil)
		}
	}
}

// install swaps the banks. Bank 1 is in use if bankKey is there.
func (r *rows) install() func(*pebble.Batch) {
	old := r.bank
	r.installing = true
	return func(batch *pebble.Batch) {
		clearBank(batch, old)
		if old == 0 {
			_ = batch.Set([]byte{bankKey}, []byte{1}, nil)
		} else {
			_ = batch.Delete([]byte{bankKey}, nil)
		}
	}
}
