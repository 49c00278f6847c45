package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/storage/files"
)

// An empty folder may as well be the wrong one, or a disk that was not mounted. So a ledger is
// founded only on its operator's word: a mark in each replica's folder, which founding uses up.

// ErrNeverFounded refuses to start a ledger from genesis without that word.
var ErrNeverFounded = errors.New(`there is no ledger in the data folder, and nothing says that this is its first start: see "A replica finds no ledger" in the ledger's guide`)

// MarkFirstStart gives the word that a replica's ledger has never served. It refuses a folder that shows otherwise.
func MarkFirstStart(disks vfs.FS, folder string) error {
	d := disk{fs: disks, root: folder}
	if err := d.makeRoot(); err != nil {
		return err
	}
	names, err := disks.List(folder)
	if err != nil {
		return err
	}
	for _, name := range names {
		log, err := raftlog.Read(disks, d.path(name))
		switch ours := name == currentDir || strings.HasPrefix(name, asideDir); {
		case log.End().Index > 0:
			return fmt.Errorf("%s has a ledger's log, so this is not its first start", d.path(name))
		case ours && err != nil && !errors.Is(err, raftlog.ErrNoLog):
			return fmt.Errorf("%s has a log that cannot be read, so this may not be its first start: %w", d.path(name), err)
		}
	}
	return files.Touch(disks, d.path(config.FirstRunFile))
}

// firstStart reports whether the mark is there.
func (d *disk) firstStart() (bool, error) { return d.has(config.FirstRunFile) }

// checkFounded refuses a lone replica's empty folder, and leaves it so. Other replicas must first ask their peers.
func (d *disk) checkFounded() error {
	if first, err := d.firstStart(); first || err != nil {
		return err
	}
	if names, err := d.fs.List(d.path(currentDir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if len(names) == 0 {
		return ErrNeverFounded
	}
	// A start will say what is wrong with a log that cannot be read.
	if log, err := raftlog.Read(d.fs, d.path(currentDir)); err == nil && log.End().Index == 0 {
		return ErrNeverFounded
	}
	return nil
}

// useUpMark removes the mark once the ledger has been founded. After a crash, the next start does so.
func (r *Replica) useUpMark() {
	if r.markUsed || !r.book.History().Begun() {
		return
	}
	r.markUsed = true
	marked, err := r.firstStart()
	if r.founded = marked; marked || err != nil {
		r.out.Do(func() (any, error) { return nil, r.removeMark() })
	}
}

func (d *disk) removeMark() error {
	if err := d.fs.Remove(d.path(config.FirstRunFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return files.SyncDir(d.fs, d.root)
}
