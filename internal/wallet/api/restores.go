package api

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
)

// A ledger that is restored from a backup cannot tell what it has lost. So the wallet notes on its own disk how
// far it has seen the ledger go, and what its customers have chosen. No call waits for these notes to be written,
// and they count only where the ledger has lost something. To lose them, or go back to older ones, does no other harm.

const (
	skipsFile = "skips.json"
	notePause = time.Second // Between two writes.
)

// A witness keeps that note.
type witness struct{ skips *note[wallet.SkipsSeen] }

// newWitness must be called before the wallet's first step.
func newWitness(disk vfs.FS, dir string, w *wallet.Wallet) *witness {
	v := &witness{readNote(disk, disk.PathJoin(dir, skipsFile), slices.Clone[wallet.SkipsSeen])}
	w.RememberSkips(v.skips.value, 0)
	return v
}

func (v *witness) notify(news []any) {
	for _, item := range news {
		if item, ok := item.(wallet.SkipsSeen); ok {
			v.skips.change(func(s *wallet.SkipsSeen) { *s = item })
		}
	}
}

func (v *witness) run(ctx context.Context, _ core) { v.skips.keep(ctx) }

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
