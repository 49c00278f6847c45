package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/storage/files"
)

var errChanged = errors.New("the replica's files changed each time that they were read, or are damaged")

// A copier makes a copy. It links the files that an earlier copy has already. Each try keeps the immutable files
// of the last, or a long copy of a busy replica would never end.
type copier struct {
	from, to, earlier string
	had, sums         map[string]file // Of the earlier copy, less those that have rotted, and of this one.
	linked            map[string]bool
	number            uint64          // Of this backup, among those made in its folder.
	wanted            map[string]bool // By this try.
	copied, kept      int64
	borrows           bool // It makes only symbolic links to immutable files.
	links             bool // It makes hard links to those that have stopped growing.
	storeOnly         bool // The replica is of format 3, whose history is in its store.
}

// newCopier returns one that copies a replica's folder into a data folder.
func newCopier(from, data string) *copier {
	return &copier{from: from, to: filepath.Join(data, currentDir), sums: map[string]file{}, linked: map[string]bool{}}
}

// borrow makes a data folder in which a stopped replica's can be opened, and stay as it is.
func borrow(from, data string) error {
	from, err := filepath.Abs(from)
	if err != nil {
		return err
	}
	c := newCopier(from, data)
	c.borrows = true
	return c.run()
}

// Borrow has read look at a temporary copy of a data folder, whose replica may be running. That may remove a file
// before it has been read, which looks like damage. So read is then given a new copy.
func Borrow(from string, read func(data string) error) error {
	from, err := filepath.Abs(filepath.Join(from, currentDir))
	if err != nil {
		return err
	}
	const tries = 20
	for range tries {
		if removed, err := borrowOnce(from, read); !removed {
			return err
		}
	}
	return errors.New("the replica removed some file each time before it was read: try again, or stop the replica first")
}

func borrowOnce(from string, read func(data string) error) (removed bool, err error) {
	data, err := os.MkdirTemp("", "relay-borrowed-")
	if err != nil {
		return false, fmt.Errorf("making room for a copy: %w", err)
	}
	defer os.RemoveAll(data)
	c := newCopier(from, data)
	hasHistory, err := files.Exists(vfs.Default, filepath.Join(from, historyDir))
	if c.borrows, c.storeOnly = true, !hasHistory; err == nil {
		err = c.copyWhole()
	}
	if err == nil && c.storeOnly {
		err = os.RemoveAll(filepath.Join(c.to, historyDir))
	}
	if err != nil {
		return false, err
	}
	if err = read(data); err != nil {
		for name := range c.wanted {
			if there, failure := files.Exists(vfs.Default, filepath.Join(from, name)); immutable(name) && !there && failure == nil {
				return true, err
			}
		}
	}
	return false, err
}

func (c *copier) hadAlready(name string) bool { return c.linked[filepath.Join(historyDir, name)] }

func (c *copier) run() error {
	c.wanted, c.kept = map[string]bool{}, 0
	if err := errors.Join(os.MkdirAll(filepath.Join(c.to, keysDir), 0o700), c.tidy(func(name string) bool { return c.sums[name] != file{} })); err != nil {
		return err
	}
	for _, step := range []func() error{c.copyLog, c.copyStore} {
		if err := step(); errors.Is(err, fs.ErrNotExist) || errors.Is(err, raftlog.ErrDamaged) {
			return fmt.Errorf("%w: %w", errChanged, err)
		} else if err != nil {
			return err
		}
	}
	if err := c.tidy(func(name string) bool { return c.wanted[name] }); err != nil {
		return err
	}
	for _, dir := range folders {
		if err := files.SyncDir(vfs.Default, filepath.Join(c.to, dir)); err != nil {
			return err
		}
	}
	return nil
}

var folders = []string{keysDir, historyDir, stateDir, "."}

// tidy removes from the copy all but some files.
func (c *copier) tidy(keep func(name string) bool) (err error) {
	for _, dir := range folders {
		entries, failure := os.ReadDir(filepath.Join(c.to, dir))
		err = errors.Join(err, failure)
		for _, e := range entries {
			if name := filepath.Join(dir, e.Name()); !e.IsDir() && !keep(name) {
				delete(c.sums, name)
				err = errors.Join(err, os.Remove(filepath.Join(c.to, name)))
			}
		}
	}
	return err
}

// list returns the paths, within a replica's folder, of the files in one part of it.
func list(replica, dir string) (names []string, err error) {
	entries, err := os.ReadDir(filepath.Join(replica, dir))
	for _, e := range entries {
		if !e.IsDir() && e.Name() != "LOCK" && !strings.HasSuffix(e.Name(), ".new") {
			names = append(names, filepath.Join(dir, e.Name()))
		}
	}
	return names, err
}

func (c *copier) copyLog() error {
	names, err := list(c.from, ".")
	// The witness comes before the log, so that it says no more than that has.
	for _, name := range names {
		if err == nil && !strings.HasPrefix(name, "log-") {
			err = c.copyFile(name)
		}
	}
	if err != nil {
		return err
	}
	name, records, err := raftlog.InUse(vfs.Default, c.from)
	if err == nil {
		_, err = c.write(name, bytes.NewReader(records))
	}
	if err == nil {
		err = ledger.CheckLog(vfs.Default, c.to)
	}
	return err
}

// copyStore opens all Pebble's files at a moment when none is made or removed. An open table can be read even after it is removed.
// So the tables wait for the history, from which retention may soon remove evidence that this checkpoint needs.
func (c *copier) copyStore() error {
	names, err := list(c.from, stateDir)
	if err != nil {
		return err
	}
	opened, contents := make([]*os.File, len(names)), make([]io.Reader, len(names))
	for i, name := range names {
		if opened[i], err = os.Open(filepath.Join(c.from, name)); err != nil {
			return err
		}
		defer opened[i].Close()
		if contents[i] = opened[i]; !immutable(name) {
			data, err := io.ReadAll(opened[i])
			if contents[i] = bytes.NewReader(data); err != nil {
				return err
			}
		}
	}
	if again, err := list(c.from, stateDir); err != nil || !slices.Equal(names, again) {
		return errors.Join(err, errChanged)
	}
	if !c.storeOnly {
		if err := errors.Join(c.copyHistory(historyDir), c.copyHistory(keysDir)); err != nil {
			return err
		}
	}
	for i, name := range names {
		if err := c.put(name, opened[i], contents[i]); err != nil {
			return err
		}
	}
	return nil
}

// copyHistory takes the files that there are now. A segment that is open is copied as that, though it is closed meanwhile.
func (c *copier) copyHistory(dir string) error {
	names, err := list(c.from, dir)
	again, failure := list(c.from, dir)
	if err = cmp.Or(err, failure); err != nil || !slices.Equal(names, again) {
		return errors.Join(err, errChanged)
	}
	for _, name := range names {
		source, err := os.Open(filepath.Join(c.from, name))
		if stem, open := strings.CutSuffix(name, ".open"); open && errors.Is(err, fs.ErrNotExist) {
			source, err = os.Open(filepath.Join(c.from, stem+".seg"))
		} else if filepath.Ext(name) == ".index" && errors.Is(err, fs.ErrNotExist) {
			continue // It has been merged again, and nothing needs it.
		}
		if err == nil {
			err = errors.Join(c.put(name, source, source), source.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// immutable reports whether nothing that opens a backup writes to a file.
func immutable(name string) bool {
	return slices.Contains([]string{".sst", ".seg", ".extra", ".entries", ".index"}, filepath.Ext(name))
}

func (c *copier) copyFile(name string) error {
	source, err := os.Open(filepath.Join(c.from, name))
	if err != nil {
		return err
	}
	defer source.Close()
	return c.put(name, source, source)
}

// sameEnds reports whether a file begins and ends as another of its size does. Two replicas' files can be alike in name,
// size and time, but a segment's ends say which disk's history it is of, and a table ends in its index.
func sameEnds(source *os.File, path string, size int64) bool {
	had, err := os.Open(path)
	if err != nil {
		return false // It is copied afresh.
	}
	defer had.Close()
	n := min(size, 4<<10)
	ours, theirs := make([]byte, n), make([]byte, n)
	for _, at := range []int64{0, size - n} {
		_, unread := source.ReadAt(ours, at)
		if _, err := had.ReadAt(theirs, at); unread != nil || err != nil || !bytes.Equal(ours, theirs) {
			return false
		}
	}
	return true
}

// growing reports whether a file may belong to the segment that is open.
func (c *copier) growing(name string) bool {
	_, err := os.Stat(filepath.Join(c.from, strings.TrimSuffix(name, filepath.Ext(name))+".seg"))
	return filepath.Dir(name) != stateDir && filepath.Ext(name) != ".index" && err != nil
}

// put takes a file with the same name, size, time of change and ends for the same.
func (c *copier) put(name string, source *os.File, contents io.Reader) error {
	info, err := source.Stat()
	if err != nil {
		return err
	}
	path, earlier := filepath.Join(c.to, name), filepath.Join(c.earlier, name)
	if c.borrows && immutable(name) {
		c.wanted[name] = true
		return os.Symlink(source.Name(), path)
	}
	if c.links && immutable(name) && !c.growing(name) && os.Link(source.Name(), path) == nil {
		c.wanted[name] = true
		return nil
	}
	same := func(path string) bool {
		had, err := os.Stat(path)
		return err == nil && had.Size() == info.Size() && had.ModTime().Equal(info.ModTime()) && sameEnds(source, path, info.Size())
	}
	if c.sums[name] == (file{}) || !same(path) {
		_ = os.Remove(path) // If it stays, it cannot be written.
		delete(c.sums, name)
		if c.linked[name] = c.had[name] != (file{}) && same(earlier) && os.Link(earlier, path) == nil; c.linked[name] {
			c.sums[name] = c.had[name]
		}
	}
	if c.wanted[name] = true; c.linked[name] {
		c.kept += info.Size()
	}
	if c.sums[name] != (file{}) {
		return nil
	}
	sum, err := c.write(name, contents)
	if err = errors.Join(err, os.Chtimes(path, info.ModTime(), info.ModTime())); err == nil && immutable(name) {
		c.sums[name] = file{Name: name, Sum: sum, Read: c.number}
	}
	return err
}

// syncEvery keeps a replica's own syncs from waiting behind a whole file, if the two share a disk.
const syncEvery = 2 << 20

// write makes a new file, and returns its checksum.
func (c *copier) write(name string, contents io.Reader) (uint64, error) {
	c.wanted[name] = true
	target, err := os.OpenFile(filepath.Join(c.to, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return 0, err
	}
	sum := xxhash.New()
	for n := int64(syncEvery); n == syncEvery && err == nil; c.copied += n {
		n, err = io.Copy(io.MultiWriter(target, sum), io.LimitReader(contents, syncEvery))
		err = errors.Join(err, target.Sync())
	}
	return sum.Sum64(), errors.Join(err, target.Close())
}
