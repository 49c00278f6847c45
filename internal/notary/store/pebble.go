package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node/counts"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol/wire"
)

var (
	// ErrCorrupt says that the files are damaged, as opposed to out of reach.
	ErrCorrupt = errors.New("the store is corrupt")
	errClosed  = errors.New("the store is closed")
)

// Pebble is the Store of a real notary.
type Pebble struct {
	db      *pebble.DB
	open    sync.RWMutex // Held to read by whoever is using db.
	err     atomic.Pointer[error]
	failed  func(error)
	values  values
	witness witness
	dropped atomic.Bool // A collection of those has yet to begin.

	upgraded atomic.Bool
	damaged  atomic.Bool
	unread   sync.Map // The keys that Try could not read. Pebble searches for the flipped bit at every attempt, which is slow.
}

// Open opens or creates a store. It will call failed at its first failure.
func Open(disk vfs.FS, dir string, failed func(error)) (*Pebble, error) {
	p := &Pebble{failed: failed, values: values{disk: disk, dir: dir}}
	options := &pebble.Options{
		Logger:       logger{},
		CacheSize:    48 << 20, // Memtables are charged to it, and must leave room for filters.
		MemTableSize: 8 << 20,
		// Nearly every row is deleted within minutes, and a compaction writes again all that are not yet. So have few. See journal/bytes.md.
		L0CompactionThreshold: 16,
		L0StopWritesThreshold: 48,
		// What is dropped is freed only by a flush. Without this, a quiet notary's disk would grow for hours before it levelled off.
		FlushDelayDeleteRange: 5 * time.Second,
		EventListener: &pebble.EventListener{
			BackgroundError: p.fail,
			DataCorruption:  func(pebble.DataCorruptionInfo) {}, // The read or compaction that found it also fails.
		},
	}
	for i := range options.Levels {
		// Nearly every look-up is for a new payment, and nearly every byte is of a hash or signature.
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	// Each table gets files of its own. Pages only grow at the end, so compactions then need not rewrite them.
	options.Experimental.SpanPolicyFunc = func(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		if len(start) > 0 {
			end = []byte{start[0] + 1}
		}
		return pebble.SpanPolicy{}, end, nil
	}
	p.use(func() (err error) {
		if p.db, err = files.OpenPebble(gatedDisk{disk, &p.values}, dir, options); err == nil {
			err = p.values.open(p.db)
		}
		if err == nil {
			err = p.checkWitness()
		}
		if files.Damaged(err) {
			p.err.CompareAndSwap(nil, new(fmt.Errorf("%w: %w", ErrCorrupt, err)))
		}
		return err
	})
	if err := p.Err(); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *Pebble) Get(key []byte) (value []byte) {
	p.use(func() (err error) {
		value, err = p.get(key)
		return err
	})
	return value
}

func (p *Pebble) Try(key []byte) (value []byte) {
	if _, known := p.unread.Load(string(key)); known {
		return nil
	}
	p.use(func() (err error) {
		value, err = p.get(key)
		if !corrupt(err) {
			return err
		}
		p.unread.Store(string(key), true)
		if !p.damaged.Swap(true) {
			slog.Error(`an old page is damaged, and this notary asks the others for it when it is needed: see "Mend a damaged store" in the notary's guide`, "cause", err)
		}
		return nil
	})
	return value
}

func (p *Pebble) Damaged() bool { return p.damaged.Load() }

func (p *Pebble) Upgrade()       { p.upgraded.Store(true) }
func (p *Pebble) Upgraded() bool { return p.upgraded.Load() }

func (p *Pebble) get(key []byte) ([]byte, error) {
	p.values.reading.RLock()
	defer p.values.reading.RUnlock()
	found, closer, err := p.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value, err := p.values.read(key, found)
	return value, errors.Join(err, closer.Close())
}

func corrupt(err error) bool { return pebble.IsCorruptionError(err) || errors.Is(err, errValue) }

func (p *Pebble) Scan(prefix []byte, visit func([]byte)) {
	var values [][]byte
	p.walk(within(prefix), func(_, value []byte) bool {
		values = append(values, value)
		return true
	})
	for _, value := range values {
		visit(value)
	}
}

func (p *Pebble) Any(prefix []byte) (found bool) {
	p.use(func() error {
		rows, err := p.db.NewIter(within(prefix))
		if err != nil {
			return err
		}
		found = rows.First()
		return rows.Close()
	})
	return found
}

func (p *Pebble) Walk(from, to []byte, visit func(key, value []byte) bool) {
	p.walk(&pebble.IterOptions{LowerBound: from, UpperBound: to}, visit)
}

// walk gives its visitor copies of the values.
func (p *Pebble) walk(bounds *pebble.IterOptions, visit func(key, value []byte) bool) {
	p.use(func() error {
		p.values.reading.RLock()
		defer p.values.reading.RUnlock()
		rows, err := p.db.NewIter(bounds)
		if err != nil {
			return err
		}
		for rows.First(); rows.Valid(); rows.Next() {
			var value []byte
			if value, err = p.values.read(rows.Key(), rows.Value()); err != nil || !visit(rows.Key(), value) {
				break
			}
		}
		return errors.Join(err, rows.Close())
	})
}

func (p *Pebble) Drop(from, to []byte) {
	p.use(func() error { return p.db.DeleteRange(from, to, pebble.NoSync) })
	if bulky(to) && !p.dropped.Swap(true) {
		go p.use(func() error {
			p.dropped.Store(false)
			return p.values.collect(p.db)
		})
	}
}

// within bounds an iterator on both sides, or it would read on through deleted rows, and into tables that may be damaged.
func within(prefix []byte) *pebble.IterOptions {
	end := bytes.Clone(prefix)
	for i := len(end) - 1; i >= 0; i-- {
		if end[i]++; end[i] != 0 {
			return &pebble.IterOptions{LowerBound: prefix, UpperBound: end[:i+1]}
		}
	}
	return &pebble.IterOptions{LowerBound: prefix}
}

func (p *Pebble) Write(changes ...Change) {
	p.use(func() error {
		changes, done, err := p.values.setApart(changes, p.Upgraded())
		if err != nil {
			return err
		}
		defer done()
		batch := p.db.NewBatch()
		for _, c := range changes {
			if p.Damaged() {
				p.unread.Delete(string(c.Key))
			}
			if c.Value == nil {
				err = errors.Join(err, batch.Delete(c.Key, nil))
			} else {
				err = errors.Join(err, batch.Set(c.Key, c.Value, nil))
			}
		}
		if err != nil {
			return err
		}
		return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	})
}

func (p *Pebble) Sync() error {
	counts.Syncs.Add(1)
	if p.witness.wanted.Load() {
		p.use(p.syncWithWitness)
	} else {
		p.use(func() error { return p.db.LogData(nil, pebble.Sync) })
	}
	return p.Err()
}

func (p *Pebble) Err() error {
	if err := p.err.Load(); err != nil {
		return *err
	}
	return nil
}

// Close may be called while others still use the store: for them it has failed.
func (p *Pebble) Close() {
	p.err.CompareAndSwap(nil, &errClosed)
	p.open.Lock()
	defer p.open.Unlock()
	defer p.values.close()
	defer func() { _ = recover() }() // A store that has failed may fail again.
	if p.db != nil {
		_ = p.db.Close() // Whatever mattered was synced.
	}
}

// use runs f unless the store has failed. Pebble reports a failed write by panicking.
func (p *Pebble) use(f func() error) {
	p.open.RLock()
	defer p.open.RUnlock()
	defer func() {
		if cause := recover(); cause != nil {
			p.fail(fmt.Errorf("%v", cause))
		}
	}()
	if p.Err() == nil {
		p.fail(f())
	}
}

func (p *Pebble) fail(err error) {
	if err == nil {
		return
	}
	if corrupt(err) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if !errors.Is(err, wire.ErrTooNew) {
		err = fmt.Errorf("the disk failed: %w", err)
	}
	if p.err.CompareAndSwap(nil, &err) {
		p.failed(err)
	}
}

type logger struct{}

func (logger) Infof(string, ...any)              {}
func (logger) Errorf(format string, args ...any) { slog.Error(fmt.Sprintf(format, args...)) }
func (logger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
