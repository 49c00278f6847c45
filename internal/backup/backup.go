// Package backup copies a replica's data folder while the replica runs, and without its help.
//
// The order makes the copy whole. The log comes first, so the checkpoint is no older than the log's start.
// The history comes last, and only grows, so it has all that the checkpoint speaks of.
package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/files"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/ledger/settled"
	"example.com/relay/internal/ledger/store"
	"example.com/relay/internal/migrate"
	"example.com/relay/internal/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The names in a backup's folder, which is laid out as a data folder is.
const (
	currentDir  = "replica"
	nextDir     = "next"     // The backup that is being made.
	previousDir = "previous" // The one that it is replacing.
	lockFile    = "backup-lock"
	headFile    = "backup-head" // In currentDir: how far the backup is known to be committed, and its files' checksums.

	stateDir   = "state"
	historyDir = stateDir + "/" + store.HistoryDir
	keysDir    = historyDir + "/" + settled.KeysDir
)

// A Result says what a backup holds, and what it took.
type Result struct {
	Head         protocol.Head
	Copied, Kept int64    // Bytes that were read from the replica, and that the last backup had already.
	Damaged      []string // Files of the last backup that had rotted, and were not kept.
}

type savedHead struct {
	Head  protocol.Head
	Files []file
}

func (h *savedHead) Code(c *wire.Coder) { c.Fields(&h.Head, wire.List(&h.Files)) }

func init() { wire.Stored[savedHead]("head of a backup", 1) }

// Take brings the backup in a folder up to date. It then has all that the replica had synced when Take began.
// The earlier backup stays until the new one has been opened, and is found to have all that it had.
func Take(c *config.Node, folder string) (r Result, err error) {
	from, current, next := c.Resolve(c.Data), filepath.Join(folder, currentDir), filepath.Join(folder, nextDir)
	if old, err := migrate.Check(vfs.Default, from); err != nil || old {
		return r, errors.Join(err, fmt.Errorf("%s is of another release: use the program that runs the replica", from))
	}
	if _, err := os.Stat(filepath.Join(from, currentDir, historyDir)); err != nil {
		return r, fmt.Errorf("%s has no ledger to back up: %w", from, err)
	}
	release, err := claim(folder)
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(next), release()) }()
	var last savedHead
	if data, err := os.ReadFile(filepath.Join(current, headFile)); !errors.Is(err, fs.ErrNotExist) {
		if err = errors.Join(err, wire.Decode(data, &last)); err != nil {
			return r, fmt.Errorf("reading how far the last backup goes: %w", err)
		}
	}
	copied := &copier{from: filepath.Join(from, currentDir), to: filepath.Join(next, currentDir), earlier: current, sums: map[string]file{}, linked: map[string]bool{}}
	copied.had, r.Damaged = scrub(current, last.Files)
	for _, f := range copied.had {
		copied.number = max(copied.number, f.Read)
	}
	if err := errors.Join(os.RemoveAll(next), copied.copyWhole()); err != nil {
		return r, err
	}
	if _, err := verifyHistory(filepath.Join(copied.to, historyDir), copied.hadAlready); err != nil {
		return r, fmt.Errorf("checking the copy: %w", err)
	}
	r.Copied, r.Kept, last.Files = copied.copied, copied.kept, slices.Collect(maps.Values(copied.sums))
	if r.Head, last.Head, err = ledger.CheckBackup(c, vfs.Default, next, last.Head); err != nil {
		return r, fmt.Errorf("checking the copy: %w", err)
	}
	if err := files.Replace(vfs.Default, filepath.Join(copied.to, headFile), wire.Encode(&last)); err != nil {
		return r, err
	}
	return r, replace(folder, copied.to)
}

// claim locks a folder that is new, empty or a backup's, and tidies up after a backup that was cut short.
func claim(folder string) (release func() error, err error) {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	if names, _ := os.ReadDir(folder); len(names) > 0 && !exists(filepath.Join(folder, lockFile)) {
		return nil, fmt.Errorf("%s is not empty, and this command did not make it: name a new folder", folder)
	}
	lock, err := vfs.Default.Lock(filepath.Join(folder, lockFile))
	if err != nil {
		return nil, fmt.Errorf("is another backup being made in %s? %w", folder, err)
	}
	current, previous := filepath.Join(folder, currentDir), filepath.Join(folder, previousDir)
	if exists(previous) && !exists(current) {
		err = errors.Join(os.Rename(previous, current), files.SyncDir(vfs.Default, folder))
	}
	if err == nil {
		err = errors.Join(os.RemoveAll(previous), files.SyncDir(vfs.Default, filepath.Dir(folder)))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock.Close, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// copyWhole tries until the replica has not changed a file at just the wrong moment.
func (c *copier) copyWhole() (err error) {
	const tries, pause = 100, 20 * time.Millisecond
	for range tries {
		if err = c.run(); !errors.Is(err, errChanged) {
			break
		}
		time.Sleep(pause)
	}
	return err
}

func replace(folder, with string) error {
	current, previous := filepath.Join(folder, currentDir), filepath.Join(folder, previousDir)
	if err := os.Rename(current, previous); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(os.Rename(with, current), files.SyncDir(vfs.Default, folder)); err != nil {
		return err
	}
	return os.RemoveAll(previous)
}

// Verify checks the closed segments in a backup, in a data folder, or in a folder that has only them.
func Verify(folder string) (segment.Report, error) {
	for _, within := range []string{filepath.Join(currentDir, historyDir), historyDir} {
		if dir := filepath.Join(folder, within); exists(dir) {
			return verifyHistory(dir, nothing)
		}
	}
	r, err := verifyHistory(folder, nothing)
	if err == nil && r.Segments == 0 {
		err = fmt.Errorf("%s has no ledger's history", folder)
	}
	return r, err
}

func nothing(string) bool { return false }

// verifyHistory checks the records that have not left for the archive, and the digests of keys.
func verifyHistory(dir string, known func(name string) bool) (segment.Report, error) {
	if keys := filepath.Join(dir, settled.KeysDir); exists(keys) {
		knownKeys := func(name string) bool { return known(filepath.Join(settled.KeysDir, name)) }
		if _, err := segment.Verify(vfs.Default, keys, settled.KeysOfDigests, knownKeys); err != nil {
			return segment.Report{}, err
		}
	}
	return segment.VerifyRest(vfs.Default, dir, settled.KeysOf(), known)
}
