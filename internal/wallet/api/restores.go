package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A ledger that is restored from a backup cannot tell what it has lost. So the wallet notes on its own disk how
// far it has seen the ledger go, and what its customers have chosen. No call waits for these notes to be written,
// and they count only where the ledger has lost something. To lose them, or go back to older ones, does no other harm.

const (
	seenFile   = "seen.json"
	chosenFile = "chosen.json"
	skipsFile  = "skips.json"
	// rolledBackFile is the operator's word that a release which keeps no records has run since our last process.
	rolledBackFile = "rolled-back"
	notePause      = time.Second // Between two writes of each.
)

// seen is how far the cursors go that a customer may have been given.
type seen struct {
	Furthest wallet.Landmark `json:"furthest"`
	Began    *uint64         `json:"began,omitempty"` // See Wallet.Began.

	Rollbacks []wallet.Rollback `json:"rollbacks,omitempty"`
}

// A witness keeps those notes.
type witness struct {
	seen       *note[seen]
	chosen     *note[map[string]wallet.Chosen]
	skips      *note[wallet.SkipsSeen] // Apart from seen, which cannot be written until it has been compared.
	before     wallet.Landmark
	rolledBack string // The path of that file, if it is there.
}

// newWitness must be called before the wallet's first step.
func newWitness(disk vfs.FS, dir string, w *wallet.Wallet) *witness {
	v := &witness{
		seen:   readNote(disk, disk.PathJoin(dir, seenFile), func(s seen) seen { return s }),
		chosen: readNote(disk, disk.PathJoin(dir, chosenFile), maps.Clone[map[string]wallet.Chosen]),
		skips:  readNote(disk, disk.PathJoin(dir, skipsFile), slices.Clone[wallet.SkipsSeen]),
	}
	if v.chosen.value == nil {
		v.chosen.value = map[string]wallet.Chosen{}
	}
	v.before, v.seen.value.Furthest = v.seen.value.Furthest, wallet.Landmark{}
	w.RememberChoices(maps.Clone(v.chosen.value))
	w.NotifyLandmarks()
	w.RememberSkips(v.skips.value, v.before.Cursor)
	w.RememberBegan(*cmp.Or(v.seen.value.Began, new(uint64(protocol.Present))))
	rollbacks, path := v.seen.value.Rollbacks, disk.PathJoin(dir, rolledBackFile)
	if _, err := disk.Stat(path); err == nil {
		v.rolledBack = path
		if v.seen.value.Began != nil {
			rollbacks = append(rollbacks, wallet.Rollback{After: v.before.Cursor, Through: protocol.Present})
		} else { // It would cover all of history, and so every forgery.
			slog.Warn("the wallet ignores a rollback, since it has no "+seenFile+" to say where that began", "file", path)
		}
	}
	w.RememberRollbacks(rollbacks)
	return v
}

// noticeRollback gives the operator's word for it, if the folder shows a rollback. Every release that writes seen.json
// leaves a choices.json which one that keeps no records refuses. It must be called before that file is written again.
func noticeRollback(disk vfs.FS, dir string) {
	var saved presets
	data, err := files.Read(disk, disk.PathJoin(dir, choicesFile))
	removed := errors.Is(err, fs.ErrNotExist) || err == nil && json.Unmarshal(data, &saved) == nil && saved.Format == 1
	if _, err := disk.Stat(disk.PathJoin(dir, seenFile)); err != nil || !removed {
		return
	}
	slog.Warn("the wallet takes it that an earlier release has run, since its " + choicesFile + " was removed")
	if err := files.Touch(disk, disk.PathJoin(dir, rolledBackFile)); err != nil {
		slog.Warn("the wallet cannot note the rollback", "error", err)
	}
}

func (v *witness) notify(news []any) {
	for _, item := range news {
		switch item := item.(type) {
		case wallet.Landmark:
			v.seen.change(func(s *seen) { s.reach(item) })
		case wallet.SkipsSeen:
			v.skips.change(func(s *wallet.SkipsSeen) { *s = item })
		case wallet.Chosen:
			v.chosen.change(func(all *map[string]wallet.Chosen) { (*all)[item.Account] = item })
		}
	}
}

func (s *seen) reach(at wallet.Landmark) {
	if at.Cursor > s.Furthest.Cursor {
		s.Furthest = at
	}
}

func (v *witness) run(ctx context.Context, c core) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { v.chosen.keep(ctx) })
	work.Go(func() { v.skips.keep(ctx) })
	for v.compare(ctx, c) != nil {
		if !node.Sleep(ctx, askAgain) {
			return
		}
	}
	if err := v.takeWord(); err != nil {
		slog.Warn("the next start may take itself to follow a rollback too", "file", v.rolledBack, "error", err)
	}
	v.seen.keep(ctx)
}

// takeWord removes the operator's file once its rollback is noted, so that it covers no later stop.
func (v *witness) takeWord() error {
	if v.rolledBack == "" {
		return nil
	}
	if err := v.seen.write(); err != nil {
		return err
	}
	disk := v.seen.disk
	return errors.Join(disk.Remove(v.rolledBack), files.SyncDir(disk, disk.PathDir(v.rolledBack)))
}

// compare finds out whether the ledger still has all that the last process saw.
func (v *witness) compare(ctx context.Context, c core) error {
	// The present is read first. If that is beyond a cursor, nothing can still settle before it.
	present, err := ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[uint64]) { done(w.Furthest(), nil) })
	if err != nil {
		return err
	}
	began, err := ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[uint64]) { done(w.Began(), nil) })
	if err != nil {
		return err
	}
	rollbacks, err := ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[[]wallet.Rollback]) { done(w.Rollbacks(), nil) })
	if err != nil {
		return err
	}
	v.seen.change(func(s *seen) { s.Began, s.Rollbacks = &began, rollbacks })
	var found [3]wallet.Landmark
	for i, from := range []wallet.Landmark{v.before, {Cursor: v.before.Cursor, Time: wallet.AnyTime}, {Cursor: protocol.Present, Time: wallet.AnyTime}} {
		if found[i], err = c.Rejoin(ctx, from); err != nil {
			return err
		}
	}
	shared, byCursor, latest := found[0], found[1], found[2]
	restored := shared != byCursor || max(present, latest.Cursor) < v.before.Cursor
	if restored {
		slog.Warn("the ledger no longer has all that this wallet has seen", "kept", shared.Cursor, "seen", v.before.Cursor)
	}
	v.seen.change(func(s *seen) {
		if s.reach(latest); !restored {
			s.reach(v.before)
		}
	})
	return nil
}

// A note is a value that is copied to a file in the background.
type note[T any] struct {
	disk    vfs.FS
	path    string
	clone   func(T) T
	changed node.Bell

	mu    sync.Mutex
	value T
}

func readNote[T any](disk vfs.FS, path string, clone func(T) T) *note[T] {
	n := &note[T]{disk: disk, path: path, clone: clone, changed: node.NewBell()}
	data, err := files.Read(disk, path)
	if err == nil {
		err = json.Unmarshal(data, &n.value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the wallet cannot tell whether its ledger was restored since its last start", "file", path, "error", err)
		n.value = *new(T)
	}
	return n
}

func (n *note[T]) get() T {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.clone(n.value)
}

func (n *note[T]) change(f func(*T)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f(&n.value)
	n.changed.Ring()
}

func (n *note[T]) write() error {
	data, _ := json.Marshal(n.get()) // Every field can be encoded.
	return files.Replace(n.disk, n.path, data)
}

// keep writes each change, until ctx has ended and none is left.
func (n *note[T]) keep(ctx context.Context) {
	for failing := false; ; node.Sleep(ctx, notePause) {
		select {
		case <-n.changed:
		case <-ctx.Done():
			if len(n.changed) == 0 {
				return
			}
			<-n.changed
		}
		last := ctx.Err() != nil
		err := n.write()
		if err != nil && !failing {
			slog.Warn("the wallet may not notice if its ledger is restored", "file", n.path, "error", err)
		}
		failing = err != nil
		if last {
			return
		} else if failing {
			n.changed.Ring()
		}
	}
}
