package store

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"example.com/relay/internal/node"
)

// This file sets Pebble up. It has only the live state, and only rows are read while the replica runs.

const cacheBytes = 16 << 20

func (s *Store) options() *pebble.Options {
	o := &pebble.Options{
		DisableWAL:        true,
		DisableTableStats: true, // Or each start would open every file.
		CacheSize:         cacheBytes,
		MemTableSize:      256 << 10, // A checkpoint is larger, and goes round it.
		MaxOpenFiles:      1024,
		// Accounts change at random, so each compaction of level 0 rewrites all
		// the level below it. So have few, and keep that level small.
		L0CompactionThreshold: 12,
		LBaseMaxBytes:         4 << 20,
		L0StopWritesThreshold: 1000,
		Logger:                logger{s},
		EventListener: &pebble.EventListener{
			// Pebble would try again for ever, on a full disk too.
			BackgroundError: s.failInBackground,
			CompactionBegin: func(pebble.CompactionInfo) { node.BorrowThread() },
			CompactionEnd:   func(pebble.CompactionInfo) { node.ReturnThread() },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.Fail(fmt.Errorf("%w: %w", ErrCorrupt, info.Details)) },
		},
	}
	o.Levels[0] = pebble.LevelOptions{BlockSize: 8 << 10, FilterPolicy: bloom.FilterPolicy(10)} // And so on down.
	// A file's filter is read and cached whole, so files do not get larger from level to level.
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = 4 << 20
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest }) // Accounts repeat their holders.
	o.Experimental.ReadSamplingMultiplier = -1
	o.Experimental.FileCacheShards = 1
	return o
}

// failInBackground also gives up on a write that is under way. It may wait for ever for a flush, with a lock that closing needs.
func (s *Store) failInBackground(err error) {
	s.Fail(err)
	if s.writing.Load() {
		s.giveUp()
	}
}

func (s *Store) giveUp() { s.onceStuck.Do(func() { close(s.stuck) }) }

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
	l.store.Fail(err)
	l.store.giveUp()
	select {} // Pebble must not go on, and guard does not wait for it.
}
