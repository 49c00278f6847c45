package ledger

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/storage/files"
)

// The names in a replica's data folder.
const (
	currentDir   = "replica"         // The log's files, the superblock, and:
	stateDir     = "state"           // the store.
	corruptFile  = "corrupt"         // Left in currentDir when the store is found corrupt while running.
	restoredFile = "restored"        // In currentDir, from an operator who means to restore it, and goes by an old guide.
	asideDir     = "replica.corrupt" // A currentDir that was corrupt, kept for the operator. Later ones add a number.
	outdatedFile = "aside-outdated"  // Only an asideDir that it names may have the last log with which the replica took part.
)

// LockFile is in a data folder, and is locked while a replica runs there.
const LockFile = "lock"

// BackupHeadFile is in a backup's currentDir, with the checksums of its files. To open a folder changes those, and so removes it.
const BackupHeadFile = "backup-head"

// disk is a replica's data folder, opened.
type disk struct {
	fs    vfs.FS
	root  string
	lock  io.Closer
	store *store.Store
	log   *raftlog.Log
}

func (d *disk) path(names ...string) string {
	return d.fs.PathJoin(append([]string{d.root}, names...)...)
}

func (d *disk) has(names ...string) (bool, error) {
	return files.Exists(d.fs, d.path(names...))
}

func (d *disk) makeRoot() error {
	if err := d.fs.MkdirAll(d.root, 0o700); err != nil {
		return err
	}
	// MkdirAll may have made any of these. One that we may not read is not ours.
	for dir := d.root; dir != d.fs.PathDir(dir); dir = d.fs.PathDir(dir) {
		if err := files.SyncDir(d.fs, d.fs.PathDir(dir)); err != nil && dir == d.root {
			return err
		}
	}
	return nil
}

func (d *disk) acquire() (err error) {
	if err := d.makeRoot(); err != nil {
		return err
	}
	if d.lock, err = d.fs.Lock(d.path(LockFile)); err != nil {
		d.lock = nil
		return fmt.Errorf("is another replica using it? %w", err)
	}
	return nil
}

func (d *disk) checkUnmarked() error {
	marked, err := d.has(currentDir, corruptFile)
	if marked {
		return fmt.Errorf("%w: a read found that before this start, and left the file %s", store.ErrCorrupt, corruptFile)
	}
	return err
}

// pastMending tells a lone replica's operator what to do about an error, if that is corruption.
func pastMending(err error) error {
	if !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	return fmt.Errorf(`%w: a lone replica cannot mend that: see "Restore a ledger from a backup" in the ledger's guide`, err)
}

func (d *disk) open() (err error) {
	if err := d.checkUnmarked(); err != nil {
		return err
	}
	copied, err := d.has(currentDir, BackupHeadFile)
	if copied {
		err = d.fs.Remove(d.path(currentDir, BackupHeadFile))
	}
	if err != nil {
		return err
	}
	if err := d.fs.MkdirAll(d.path(currentDir, stateDir), 0o700); err != nil {
		return err
	}
	if err := files.SyncDir(d.fs, d.root); err != nil {
		return err
	}
	if d.store, err = store.Open(d.fs, d.path(currentDir, stateDir)); err != nil {
		return err
	}
	err = d.openLog(d.store.Mark())
	if errors.Is(err, raftlog.ErrDamaged) {
		return fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	return err
}

func (d *disk) openLog(mark store.Mark) (err error) {
	// The log is made before the store's first mark, so a store with a mark must not be given a new log.
	if mark != (store.Mark{}) {
		if _, err := raftlog.Read(d.fs, d.path(currentDir)); err != nil {
			return fmt.Errorf("reading the log: %w", err)
		}
	}
	d.log, err = raftlog.Open(d.fs, d.path(currentDir), raftlog.Position{Index: mark.Index, Term: mark.Term})
	return err
}

// setAside makes way for an empty disk. It removes nothing that was set aside before, which may be the best copy left.
func (d *disk) setAside(cause error) error {
	names, err := d.fs.List(d.root)
	if err != nil {
		return err
	}
	aside := asideDir
	for n := 2; slices.Contains(names, aside); n++ {
		aside = fmt.Sprint(asideDir, ".", n)
	}
	slog.Error("setting the data aside, to copy it afresh from the other replicas", "to", d.path(aside), "cause", cause)
	_ = d.closeFiles() // It would only report the corruption again.
	block, err := d.readBlock()
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, superblock.ErrDamaged) {
		return err
	}
	partial := err == nil && block.Past.Unfilled
	recent, err := d.recentAside(names)
	if err != nil {
		return err
	}
	recent = slices.DeleteFunc(recent, func(name string) bool { return name == aside }) // That one was moved away.
	if !partial {
		recent = append(recent, aside)
	}
	if err := files.Replace(d.fs, d.path(outdatedFile), []byte(strings.Join(recent, "\n"))); err != nil {
		return err
	}
	return errors.Join(d.fs.Rename(d.path(currentDir), d.path(aside)), files.SyncDir(d.fs, d.root))
}

func isAside(name string) bool { return strings.HasPrefix(name, asideDir) }

// recentAside names what was set aside and is not outdated, given the names in the data folder.
func (d *disk) recentAside(names []string) ([]string, error) {
	if !slices.Contains(names, outdatedFile) {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isAside(name) }), nil
	}
	data, err := files.Read(d.fs, d.path(outdatedFile))
	return strings.FieldsFunc(string(data), func(r rune) bool { return r == '\n' }), err
}

// outdateSetAside is for a replica that has caught up. If it loses that log too, an earlier one must not stand for it.
func (d *disk) outdateSetAside() error {
	names, err := d.fs.List(d.root)
	if err != nil {
		return err
	}
	if recent, err := d.recentAside(names); err != nil || len(recent) == 0 {
		return err
	}
	return files.Replace(d.fs, d.path(outdatedFile), nil)
}

// markIfCorrupt has the next start set the data aside, if a read has found it corrupt.
func (d *disk) markIfCorrupt() error {
	if d.store == nil || !errors.Is(d.store.Err(), store.ErrCorrupt) {
		return nil
	}
	return files.Touch(d.fs, d.path(currentDir, corruptFile))
}

func (d *disk) closeFiles() (err error) {
	if d.log != nil {
		err = d.log.Close()
	}
	if d.store != nil {
		err = errors.Join(err, d.store.Close())
	}
	d.log, d.store = nil, nil
	return err
}

// Close releases the replica's files, once none of its jobs is running. It saves
// nothing, so to stop is the same as to crash.
func (d *disk) Close() error {
	err := d.markIfCorrupt()
	err = errors.Join(err, d.closeFiles())
	if d.lock != nil {
		err = errors.Join(err, d.lock.Close())
	}
	return err
}
