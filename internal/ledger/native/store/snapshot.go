package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/protocol/wire"
)

// A Chunk is part of a snapshot. History only grows, so a snapshot leaves out
// what its reader has, and costs little more than what the reader has missed.
type Chunk struct {
	Mark    Mark
	History []settled.Part
	Through uint64 // The cursor of the last record of all.
	Live    []Pair // These come after all the history.
	Last    bool
	Rows    []Pair // These come last of all.
	First   bool
	Keys    []settled.Digests // These come between the history and the live state.
	LastKey uint64            // The cursor of the last record of all whose key has a digest.
}

func (m *Chunk) Code(c *wire.Coder) {
	c.Fields(&m.Mark, wire.List(&m.History), &m.Through, wire.List(&m.Live), &m.Last, wire.List(&m.Rows), &m.First, wire.List(&m.Keys), &m.LastKey)
}

// A Source reads out the last checkpoint, whatever happens to the store meanwhile.
type Source struct {
	// Expendable is a cursor up to which damaged history is left out, since there is no better copy to send the reader to.
	Expendable uint64

	store *Store
	it    *pebble.Iterator
	mark  Mark

	after, through uint64 // The history that is left.
	run            settled.Run
	keysAfter      uint64
	lastKey        uint64
	bank           byte
	begun, atRows  bool
}

// Snapshot starts on a snapshot for a reader that has some of the history.
func (s *Store) Snapshot(reach settled.Reach) *Source {
	it, err := s.db.NewIter(nil)
	source := &Source{store: s, it: it}
	if s.check(err) {
		s.sources[source] = true
		// A checkpoint may be landing just now, so the mark must come from the same view.
		if mark := source.value(markKey); mark != nil {
			s.Decode(mark, &source.mark)
		}
		source.bank = byte(len(source.value(bankKey)))
		var end savedEnd
		if saved := source.value(endKey); saved != nil {
			s.Decode(saved, &end)
		}
		source.after, source.through = s.Resume(reach, end.End.Last), end.End.Last
		source.keysAfter, source.lastKey = reach.Cursor, end.End.Keys.Last
		it.SeekGE([]byte{liveKey(source.bank)})
	}
	return source
}

// value returns that of a key, or nil. It must look for an error at once, since the next seek discards that.
func (s *Source) value(key byte) (value []byte) {
	if s.it.SeekPrefixGE([]byte{key}) {
		value = s.it.Value()
	}
	s.store.check(s.it.Error())
	return value
}

// Next reads about size bytes more. Once a read has failed, no chunk is the last.
func (s *Source) Next(size int) Chunk {
	chunk := s.read(size)
	chunk.Last = chunk.Last && s.store.Err() == nil
	return chunk
}

func (s *Source) read(size int) Chunk {
	chunk := Chunk{Mark: s.mark, Through: s.through, LastKey: s.lastKey, First: !s.begun}
	s.begun = true
	for s.after < s.through && size > 0 {
		part, last, ok := s.store.PartAfter(s.after, min(s.Expendable, s.through), &s.run)
		if !ok {
			return chunk
		}
		chunk.History, s.after, size = append(chunk.History, part), last, size-part.Size()
	}
	for s.keysAfter < s.through && size > 0 {
		if d, ok := s.store.DigestsAfter(s.keysAfter, s.through); ok {
			chunk.Keys, s.keysAfter, size = append(chunk.Keys, d), d.Last, size-len(d.Data)
		} else {
			s.keysAfter = s.through
		}
	}
	for s.it != nil && s.it.Valid() && size > 0 {
		switch key, value := s.it.Key(), s.it.Value(); {
		case key[0] == liveKey(s.bank):
			chunk.Live = append(chunk.Live, Pair{bytes.Clone(key[1:]), bytes.Clone(value)})
			size -= len(key) + len(value)
			s.it.Next()
		case !s.atRows:
			s.atRows = true
			s.it.SeekGE(rowKey(s.bank, nil))
		case key[0] == rowKeys && key[1] == s.bank:
			chunk.Rows = append(chunk.Rows, Pair{bytes.Clone(key[2:]), bytes.Clone(value)})
			size -= len(key) + len(value)
			s.it.Next()
		default:
			chunk.Last = true
			return chunk
		}
	}
	chunk.Last = size > 0 && s.it != nil && s.store.check(s.it.Error())
	return chunk
}

// Close lets go of the checkpoint.
func (s *Source) Close() {
	if s.store.sources[s] {
		delete(s.store.sources, s)
		s.store.check(s.it.Close())
	}
}

// Receive returns a job that stores part of a snapshot. That stays out of sight until it is installed.
func (s *Store) Receive(chunk *Chunk) (job func() error, err error) {
	flush, err := s.Records.Receive(chunk.History, chunk.Keys, chunk.First, chunk.Last, chunk.Through)
	if errors.Is(err, wire.ErrTooNew) {
		s.Fail(err) // No other replica's copy will be older.
	}
	if err != nil {
		return nil, err
	}
	if chunk.Last && !s.HasKeysThrough(chunk.LastKey) {
		return nil, errors.New("a snapshot lacks the digests of some keys")
	}
	writeRows, spare := s.rows.receive(chunk), 1-s.rows.bank
	return func() (err error) {
		if flush != nil {
			if s.copied, err = flush(); !s.check(err) {
				return fmt.Errorf("saving a snapshot: %w", err)
			}
		}
		if chunk.First {
			batch := s.db.NewBatch()
			clearBank(batch, spare) // It may have part of a snapshot that was given up.
			if err := s.write(batch); err != nil {
				return err
			}
		}
		batch := s.newBatch(spare, chunk.Live)
		writeRows(batch)
		return s.write(batch)
	}, nil
}

// write applies a batch of a snapshot, which its installation makes durable.
func (s *Store) write(batch *pebble.Batch) error {
	if err := s.guard(s.failed, func() error { return batch.Commit(pebble.NoSync) }); err != nil {
		return fmt.Errorf("saving a snapshot: %w", err)
	}
	return batch.Close()
}

// Install is like Checkpoint, for a snapshot that has all been received.
func (s *Store) Install(mark Mark) func() error {
	turnBanks := s.rows.install()
	return func() error {
		batch := s.db.NewBatch()
		turnBanks(batch)
		return s.commit(batch, mark, s.copied)
	}
}
