// Package store keeps a ledger's state on disk: a checkpoint in Pebble, and beside it the settled escrows.
//
// It has no write-ahead log of its own, because the raft log is one. A checkpoint syncs the new history, and
// then commits one atomic batch that says where that ends. So after a crash the store is exactly as of some log entry.
package store

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A key's first byte says what it is.
const (
	endKey   = 'e' // Where the history ends. It is in no snapshot.
	liveKeys = 'l' // Whatever the book saves at a checkpoint. In the second bank it is the letter before.
	markKey  = 'm' // The Mark.
	bankKey  = 'n' // Which bank has the live state and the rows. It is in no snapshot.
	rowKeys  = 'r' // Bank, key: the value of a row.
)

func init() {
	wire.Stored[Mark]("ledger checkpoint mark", 2)
	wire.Stored[savedEnd]("end of a ledger's history", 1)
}

// HistoryDir is the folder of the segments, within the store's.
const HistoryDir = "history"

type savedEnd struct{ End settled.End }

func (e *savedEnd) Code(c *wire.Coder) { c.Fields(&e.End) }

// SetMark adds to a batch what makes it a checkpoint. Adding to a batch without an index cannot fail.
func SetMark(batch *pebble.Batch, mark Mark, end settled.End) {
	_ = batch.Set([]byte{markKey}, wire.Encode(&mark), nil)
	_ = batch.Set([]byte{endKey}, wire.Encode(&savedEnd{end}), nil)
}

// ErrCorrupt means that what is on the disk is not what was written there.
var ErrCorrupt = errors.New("the store is corrupt")

// A Mark says which ledger a checkpoint is of, and how far it had got. Its version is also that of the keys and indexes.
type Mark struct {
	Genesis     protocol.Hash
	Index, Term uint64 // Of the last log entry applied.
	Cursor      uint64
}

func (m *Mark) Code(c *wire.Coder) { c.Fields(&m.Genesis, &m.Index, &m.Term, &m.Cursor) }

// A Pair is one item of live state. An empty Value deletes it.
type Pair struct{ Key, Value []byte }

func (p *Pair) Code(c *wire.Coder) { c.Fields(&p.Key, &p.Value) }

// A Record is a settled escrow.
type Record = settled.Record

// A Store belongs to one core. Only the jobs that it returns run beside that.
//
// Reads report no errors, which keeps the money rules plain. A read that fails
// finds nothing and sets Err, and the core checks Err before anything leaves it.
// No later read goes to the disk: Pebble would search a bad block for its flipped bit each time.
type Store struct {
	Retention time.Duration // If not zero, checkpoints prune the records that are older.

	*settled.Records

	db      *pebble.DB
	mark    Mark
	rows    rows
	copied  settled.End // Of a snapshot that has all been received.
	sources map[*Source]bool

	once, onceStuck sync.Once
	err             error
	failed          chan struct{}  // Closed once err is set.
	stuck           chan struct{}  // Closed when Pebble can no longer even be closed.
	writes          sync.WaitGroup // One may outlast the job that gave up on it.
	writing         atomic.Bool
}

// Open opens the store in a folder, or creates it.
func Open(disk vfs.FS, dir string) (*Store, error) {
	s := &Store{sources: map[*Source]bool{}, rows: newRows()}
	s.failed, s.stuck = make(chan struct{}), make(chan struct{})
	err := s.guard(s.stuck, func() (err error) {
		s.db, err = files.OpenPebble(disk, dir, s.options())
		return err
	})
	if err != nil {
		if files.Damaged(err) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, err
	}
	var mark Mark
	var end savedEnd
	s.get([]byte{markKey}, &mark)
	s.get([]byte{endKey}, &end)
	if s.Saved(mark); s.Err() == nil {
		s.Records, err = settled.Open(disk, disk.PathJoin(dir, HistoryDir), end.End, s)
		s.check(err)
	}
	if err := s.Err(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Mark describes the last checkpoint. It is zero if there has been none.
func (s *Store) Mark() Mark { return s.mark }

// Live yields the live state as of the last checkpoint, in order of key. The
// slices are valid only until the next.
func (s *Store) Live(yield func(key, value []byte) bool) {
	s.scan([]byte{liveKey(s.rows.bank)}, []byte{liveKey(s.rows.bank) + 1}, false, func(key, value []byte) bool { return yield(key[1:], value) })
}

// LiveRow reads one item of that, and reports whether there is one.
func (s *Store) LiveRow(key []byte, into wire.Value) bool {
	return s.get(append([]byte{liveKey(s.rows.bank)}, key...), into)
}

// Checkpoint returns a job that saves the new history, the changes to live
// state, and the mark. Call Saved when it is done, and start no other till then.
func (s *Store) Checkpoint(mark Mark) func(changes []Pair) error {
	if len(s.sources) == 0 { // A snapshot must have all that is above its own floor.
		s.Release()
	}
	flush, writeRows, bank := s.Flush(s.Retention), s.rows.checkpoint(), s.rows.bank
	return func(changes []Pair) error {
		end, err := flush()
		if !s.check(err) {
			return fmt.Errorf("saving the history: %w", err)
		}
		batch := s.newBatch(bank, changes)
		writeRows(batch)
		return s.commit(batch, mark, end)
	}
}

// Saved takes note that a job has made a checkpoint durable.
func (s *Store) Saved(mark Mark) {
	if s.rows.installing {
		s.Adopt()
	}
	s.mark = mark
	s.rowsSaved()
}

func liveKey(bank byte) byte { return liveKeys - bank }

// newBatch begins one with some changes to a bank's live state.
func (s *Store) newBatch(bank byte, live []Pair) *pebble.Batch {
	size := 1024
	for _, p := range live {
		size += len(p.Key) + len(p.Value) + 8
	}
	batch, key := s.db.NewBatchWithSize(size), []byte{liveKey(bank)}
	for _, p := range live {
		if key = append(key[:1], p.Key...); len(p.Value) == 0 {
			_ = batch.Delete(key, nil)
		} else {
			_ = batch.Set(key, p.Value, nil)
		}
	}
	return batch
}

// commit finishes a checkpoint.
func (s *Store) commit(batch *pebble.Batch, mark Mark, end settled.End) error {
	SetMark(batch, mark, end)
	if err := s.flush(batch); err != nil {
		return fmt.Errorf("saving a checkpoint: %w", err)
	}
	return nil
}

// Check reads all that neither a start nor segment.Verify does.
func (s *Store) Check() error {
	s.Records.Check()
	for range s.RowsBeyond(nil) {
	}
	return s.Err()
}

// Close releases the store. It saves nothing.
func (s *Store) Close() error {
	for source := range s.sources {
		source.Close()
	}
	if s.Records != nil {
		s.Records.Close()
	}
	return s.guard(s.stuck, func() error {
		s.writes.Wait()
		return s.db.Close()
	})
}

// Err is the first failure to read or write, after which nothing read can be trusted.
func (s *Store) Err() error {
	select {
	case <-s.failed:
		return s.err
	default:
		return nil
	}
}

// Corrupt reports that something read back made no sense.
func (s *Store) Corrupt(what string) { s.Fail(fmt.Errorf("%w: %s", ErrCorrupt, what)) }

// Fail takes note of a failure to read or write.
func (s *Store) Fail(err error) {
	s.once.Do(func() {
		if pebble.IsCorruptionError(err) || errors.Is(err, segment.ErrDamaged) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		s.err = err
		close(s.failed)
	})
}

func (s *Store) check(err error) bool {
	if err != nil {
		s.Fail(err)
	}
	return err == nil
}

// guard makes a call that may never return once the disk has failed.
func (s *Store) guard(giveUp <-chan struct{}, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-giveUp:
		return s.err
	}
}

func (s *Store) get(key []byte, into wire.Value) bool {
	if s.Err() != nil {
		return false
	}
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) || !s.check(err) {
		return false
	}
	defer closer.Close()
	return s.Decode(value, into)
}

// Decode reads a row or a log entry, or else fails the store. One that is too new is not corrupt.
func (s *Store) Decode(data []byte, into wire.Value) bool {
	err := wire.Decode(data, into)
	if errors.Is(err, wire.ErrTooNew) {
		s.Fail(err)
	} else if err != nil {
		s.Corrupt(fmt.Sprintf("a %T does not decode", into))
	}
	return err == nil
}

// scan yields the pairs with keys from low up to high, and reports whether yield wants more.
func (s *Store) scan(low, high []byte, backward bool, yield func(key, value []byte) bool) bool {
	if s.Err() != nil {
		return false
	}
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: low, UpperBound: high})
	if !s.check(err) {
		return false
	}
	defer func() { s.check(it.Close()) }()
	first, next := it.First, it.Next
	if backward {
		first, next = it.Last, it.Prev
	}
	for ok := first(); ok; ok = next() {
		if !yield(it.Key(), it.Value()) {
			return false
		}
	}
	return true
}

// flush applies a batch and makes it durable.
func (s *Store) flush(batch *pebble.Batch) error {
	s.writes.Add(1)
	s.writing.Store(true)
	return s.guard(s.failed, func() error {
		defer s.writes.Done()
		defer s.writing.Store(false)
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		// Pebble holds on to a large batch until the flush after its own.
		return errors.Join(batch.Close(), s.db.Flush(), s.db.Flush())
	})
}
