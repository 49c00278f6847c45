package store

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"example.com/relay/internal/node"
)

// This file sets Pebble up. History is most of the bytes, but it is written in
// order and costs the same at any size. The slot index is what gets dearer: its
// keys are random, and every Prepare must find that its own is not among them.

func (s *Store) options() *pebble.Options {
	o := &pebble.Options{
		DisableWAL:        true,
		DisableTableStats: true, // Or each start would open every file of the history.
		Cache:             s.cache.Cache,
		MemTableSize:      256 << 10, // A checkpoint is larger, and goes round it.
		MaxOpenFiles:      1024,
		// Each compaction of level 0 rewrites all the slots in the level
		// below it. So have few, and keep that level small.
		L0CompactionThreshold: 12,
		LBaseMaxBytes:         4 << 20,
		L0StopWritesThreshold: 1000,
		Logger:                logger{s},
		EventListener: &pebble.EventListener{
			// Pebble would try again for ever, on a full disk too.
			BackgroundError: s.failInBackground,
			CompactionBegin: func(pebble.CompactionInfo) { node.BorrowThread() },
			CompactionEnd:   func(pebble.CompactionInfo) { node.ReturnThread() },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.fail(fmt.Errorf("%w: %w", ErrCorrupt, info.Details)) },
		},
	}
	// A look-up passes every file of level 0, so their filters must be wrong less often.
	o.Levels[0] = pebble.LevelOptions{BlockSize: 8 << 10, FilterPolicy: bloom.FilterPolicy(20)}
	o.Levels[1].FilterPolicy = bloom.FilterPolicy(10) // And so on down.
	// A file's filter is read and cached whole, so files do not get larger from level to level.
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = 4 << 20
	}
	// Neighbouring seals repeat each other's signatures and hashes. History is written once, at level 0. What is rewritten below is random.
	compression := pebble.DBCompressionNone
	compression.Levels[0] = pebble.DBCompressionFastest.Levels[0]
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	o.Experimental.ReadSamplingMultiplier = -1
	o.Experimental.FileCacheShards = 1
	// History gets files of its own. They never overlap, so compactions of one level at a time only move them.
	o.Experimental.MultiLevelCompactionHeuristic = pebble.NoMultiLevel{}
	o.Experimental.SpanPolicyFunc = func(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		if len(start) == 0 || start[0] <= historyKeys {
			end = []byte{historyKeys + 1}
		}
		return pebble.SpanPolicy{}, end, nil
	}
	return o
}

// failInBackground also gives up on a write that is under way. It may wait for ever for a flush, with a lock that closing needs.
func (s *Store) failInBackground(err error) {
	s.fail(err)
	if s.writing.Load() {
		s.giveUp()
	}
}

func (s *Store) giveUp() { s.onceStuck.Do(func() { close(s.stuck) }) }

// A cache grows with the history, because a look-up costs many times more once
// the slots' filters do not fit. It is not large from the start, because
// other blocks would fill it: what is not yet needed is reserved, which takes no memory.
type cache struct {
	*pebble.Cache
	room    uint64
	release func()
}

const (
	cachePerThread = 3 << 19   // Pebble divides it by the threads, and a filter must fit in each part.
	batchRoom      = 8 << 20   // Pebble takes a checkpoint's size from the cache, while it is being saved.
	maxCache       = 256 << 20 // Enough for 100 million escrows.
)

func newCache() cache {
	return cache{pebble.NewCache(maxCache), uint64(runtime.GOMAXPROCS(0)) * cachePerThread, func() {}}
}

// fit allows a byte for each change, and some room. An escrow changes twice, and takes ten bits of a filter.
func (c *cache) fit(cursor, room uint64) {
	size := min(min(cursor, maxCache)+room, maxCache)
	c.release()
	c.release = c.Reserve(int(maxCache - size))
}

// sweep drops the blocks that are read least, until there is little but filters.
// Or a quiet ledger would go on for hours filling its room with what it read once.
func (c *cache) sweep(cursor uint64) {
	c.fit(cursor, 0)
	c.fit(cursor, c.room)
}

// A logger turns Pebble's fatal errors into the store's own.
type logger struct{ store *Store }

func (logger) Infof(string, ...any) {}
func (logger) Errorf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
}

func (l logger) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			err = errors.Join(err, cause)
		}
	}
	l.store.fail(err)
	l.store.giveUp()
	select {} // Pebble must not go on, and guard does not wait for it.
}
