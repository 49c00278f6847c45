// Package backup copies a replica's data folder while the replica runs, and without its help.
//
// The order makes the copy whole. The log comes first, so the checkpoint is no older than the log's start.
// The history comes last, and only grows, so it has all that the checkpoint speaks of.
package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/migrate"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// The names in a backup's folder, which is laid out as a data folder is.
const (
	currentDir  = "replica"
	nextDir     = "next"     // The backup that is being made.
	previousDir = "previous" // The one that it is replacing.
	lockFile    = "backup-lock"
	headFile    = ledger.BackupHeadFile // In currentDir: how far the backup is known to be committed, and its files' checksums.

	stateDir   = "state"
	historyDir = stateDir + "/" + store.HistoryDir
	keysDir    = historyDir + "/" + settled.KeysDir
)

// A Result says what a backup holds, and what it took.
type Result struct {
	Head         protocol.Head
	Copied, Kept int64    // Bytes that were read from the replica, and that the last backup had already.
	Unread       int64    // Of those that were kept, the bytes that this run did not check again.
	Damaged      []string // Files of the last backup that had rotted, and were not kept.
	Unpruned     error    // Why a store still has older backups.
}

// Take brings the backup in a folder up to date. It then has all that the replica had synced when Take began.
// The earlier backup stays until the new one has been opened, and is found to have all that it had.
func Take(c *config.Node, folder string) (r Result, err error) {
	current, next := filepath.Join(folder, currentDir), filepath.Join(folder, nextDir)
	from, err := replicaOf(c)
	if err != nil {
		return r, err
	}
	release, err := claim(folder)
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(next), release()) }()
	last, err := readLast(c, folder)
	if err != nil {
		return r, fmt.Errorf("it cannot tell how far the last backup goes, so that is kept: name a new folder: %w", err)
	}
	copied := newCopier(filepath.Join(from, currentDir), next)
	earlier := ledger.EarlierBackup{Shares: copied.hadAlready}
	var unread map[string]int64
	if last != nil {
		earlier.Folder, earlier.Head, copied.earlier = folder, last.Head, current
		copied.had, unread, r.Damaged = scrub(current, last.Files)
	}
	for _, f := range copied.had {
		copied.number = max(copied.number, f.Read)
	}
	if err := errors.Join(os.RemoveAll(next), copied.copyWhole()); err != nil {
		return r, err
	}
	r.Copied, r.Kept = copied.copied, copied.kept
	for name, size := range unread {
		if copied.linked[name] && copied.wanted[name] {
			r.Unread += size
		}
	}
	var sure protocol.Head
	if r.Head, sure, _, err = ledger.CheckBackup(c, vfs.Default, next, earlier); err != nil {
		return r, fmt.Errorf("checking the copy: %w", err)
	}
	if err := writeHead(copied.to, sure, copied.sums, copied.number); err != nil {
		return r, err
	}
	return r, replace(folder, copied.to)
}

// replicaOf returns the data folder of a replica that this program can back up.
func replicaOf(c *config.Node) (string, error) {
	from := c.Resolve(c.Data)
	if old, err := migrate.Check(vfs.Default, from); err != nil || old {
		return "", errors.Join(err, fmt.Errorf("%s is of another release: use the program that runs the replica", from))
	}
	if _, err := os.Stat(filepath.Join(from, currentDir, historyDir)); err != nil {
		return "", fmt.Errorf("%s has no ledger to back up: %w", from, err)
	}
	return from, nil
}

// readLast returns the head of the backup in a folder, or nil if there is none. If that file is lost, the backup itself must say.
func readLast(c *config.Node, folder string) (*savedHead, error) {
	current, next := filepath.Join(folder, currentDir), filepath.Join(folder, nextDir)
	if has, err := files.Exists(vfs.Default, current); !has {
		return nil, err
	}
	last, err := readHead(current)
	if !files.Damaged(err) {
		return &last, err
	}
	last = savedHead{}
	if err = errors.Join(os.RemoveAll(next), borrow(current, next)); err == nil {
		_, last.Head, _, err = ledger.CheckBackup(c, vfs.Default, next, ledger.EarlierBackup{})
	}
	return &last, err
}

// claim locks a folder that is new, empty or a backup's, and tidies up after a backup that was cut short.
func claim(folder string) (release func() error, err error) {
	if err := files.MakeDir(vfs.Default, folder); err != nil {
		return nil, err
	}
	if names, err := vfs.Default.List(folder); err != nil {
		return nil, err
	} else if len(names) > 0 && !slices.Contains(names, lockFile) {
		return nil, fmt.Errorf("%s is not empty, and this command did not make it: name a new folder", folder)
	}
	lock, err := vfs.Default.Lock(filepath.Join(folder, lockFile))
	if err != nil {
		return nil, fmt.Errorf("is another backup being made in %s? %w", folder, err)
	}
	current, previous := filepath.Join(folder, currentDir), filepath.Join(folder, previousDir)
	found, err := Find(folder)
	if found == previous {
		err = errors.Join(os.Rename(previous, current), files.SyncDir(vfs.Default, folder))
	}
	if err == nil {
		err = os.RemoveAll(previous)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock.Close, nil
}

// Find returns where a backup is. That is its folder, unless the next was cut short just as it had moved this one aside.
func Find(folder string) (string, error) {
	names, err := files.List(vfs.Default, folder)
	if slices.Contains(names, previousDir) && slices.Contains(names, lockFile) && !slices.Contains(names, currentDir) {
		return filepath.Join(folder, previousDir), nil
	}
	return folder, err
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
