// Package frail is a disk that really loses, or tears, what was not synced.
//
// SIGKILL alone loses nothing, since the kernel still has every write. So
// before each change a Disk notes how to take it back, and a sync throws the
// notes away. After the kill, Crash takes back some of what is still noted.
package frail

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each note is a file, beside a hard link that finds what it is about whatever
// that is called by now.
const (
	// A bytes note holds its own length; the synced size; and then the offset, length
	// and old bytes of each stretch that was overwritten. It is written over in place,
	// since making and removing a file for each sync costs more than the sync.
	bytesNote = ".bytes"
	// A name note holds the paths of one change, a line each. Each path has a
	// numbered link to what it named before, unless that was nothing.
	nameNote = ".name"
	link     = ".link"
	// seenFile lists the folders that were written through the Disk.
	seenFile = "seen"
	// bornFile is as old as the Disk.
	bornFile = "born"
)

// A Disk is the machine's own, with notes. A file's bytes are safe once it is
// synced, and its name once its folder is. Changes to whole folders are safe at once.
type Disk struct {
	vfs.FS
	notes   string
	stalled atomic.Bool

	mu       sync.Mutex
	count    int
	renames  []rename            // Those that are unsynced, in order.
	seen     map[string]bool     // The folders in seenFile.
	contents map[uint64]*content // By inode.
}

// New returns a disk that keeps its notes in a new folder on the same file system.
func New(notes string) (*Disk, error) {
	d := &Disk{FS: vfs.Default, notes: notes, seen: map[string]bool{}, contents: map[uint64]*content{}}
	return d, errors.Join(os.RemoveAll(notes), os.MkdirAll(notes, 0o700), appendTo(filepath.Join(notes, bornFile), nil))
}

// Stall makes every later sync wait for ever, as if the power were about to fail.
// Otherwise a kill would seldom find a quick disk between a write and its sync.
func (d *Disk) Stall() { d.stalled.Store(true) }

func (d *Disk) waitIfStalled() {
	if d.stalled.Load() {
		select {}
	}
}

// newNote names notes so that they sort in the order in which they were made.
func (d *Disk) newNote() string {
	d.count++
	return filepath.Join(d.notes, fmt.Sprintf("%012d", d.count))
}

// A rename is one change to what some paths name. A crash keeps all of it or none.
type rename struct {
	note  string
	paths []string
}

func linkOf(note string, path int) string { return fmt.Sprint(note, ".", path, link) }

// rename makes a change to what some paths name, once it is noted.
func (d *Disk) rename(change func() error, paths ...string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := rename{note: d.newNote()}
	for _, path := range paths {
		path = absolute(path)
		if info, err := os.Lstat(path); err == nil && info.IsDir() {
			d.forget(func(other string) bool { return strings.HasPrefix(other, path+"/") })
			return change()
		}
		r.paths = append(r.paths, path)
	}
	if err := d.noteRename(r); err != nil {
		return err
	}
	return change()
}

func (d *Disk) noteRename(r rename) error {
	for i, path := range r.paths {
		if folder := filepath.Dir(path); !d.seen[folder] {
			d.seen[folder] = true
			if err := appendTo(filepath.Join(d.notes, seenFile), []byte(folder+"\n")); err != nil {
				return err
			}
		}
		if err := os.Link(path, linkOf(r.note, i)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	d.renames = append(d.renames, r)
	return appendTo(r.note+nameNote, []byte(strings.Join(r.paths, "\n")))
}

// forget throws away the notes of the renames that have made some path safe.
func (d *Disk) forget(safe func(path string) bool) {
	d.renames = slices.DeleteFunc(d.renames, func(r rename) bool {
		if !slices.ContainsFunc(r.paths, safe) {
			return false
		}
		os.Remove(r.note + nameNote)
		for i := range r.paths {
			os.Remove(linkOf(r.note, i))
		}
		return true
	})
}

func (d *Disk) Link(oldname, newname string) error {
	return d.rename(func() error { return d.FS.Link(oldname, newname) }, newname)
}

func (d *Disk) Remove(name string) error {
	return d.rename(func() error { return d.FS.Remove(name) }, name)
}

func (d *Disk) RemoveAll(name string) error {
	return d.rename(func() error { return d.FS.RemoveAll(name) }, name)
}

func (d *Disk) Rename(oldname, newname string) error {
	return d.rename(func() error { return d.FS.Rename(oldname, newname) }, oldname, newname)
}

func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.Create(name, category) }, name)
}

func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) }, name)
}

func (d *Disk) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.ReuseForWrite(oldname, newname, category) }, newname, oldname)
}

// open opens the first of the paths for writing.
func (d *Disk) open(open func() (vfs.File, error), paths ...string) (vfs.File, error) {
	f := &file{disk: d}
	err := d.rename(func() (err error) {
		if f.File, err = open(); err == nil {
			if f.content, err = d.contentOf(paths[0]); err != nil {
				f.File.Close()
			}
		}
		return err
	}, paths...)
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (d *Disk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &folder{f, d, absolute(name)}, nil
}

type folder struct {
	vfs.File
	disk *Disk
	path string
}

func (f *folder) Sync() error {
	f.disk.waitIfStalled()
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	err := f.File.Sync()
	if err == nil {
		f.disk.forget(func(path string) bool { return filepath.Dir(path) == f.path })
	}
	return err
}

// A content is the bytes of a file that is open for writing, or was closed unsynced.
type content struct {
	inode uint64
	note  string
	users int // Guarded by the disk.

	mu       sync.Mutex
	dirty    bool
	synced   int64    // Its size before it was dirty.
	noted    int64    // The length of its bytes note.
	noteFile *os.File // Of that note, once there has been one.
}

// add lengthens the bytes note. What it adds counts only once it is all there.
func (c *content) add(note []byte) (err error) {
	if c.noteFile == nil {
		if c.noteFile, err = os.OpenFile(c.note+bytesNote, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	if _, err := c.noteFile.WriteAt(note, 8+c.noted); err != nil {
		return err
	}
	return c.setNoted(c.noted + int64(len(note)))
}

func (c *content) setNoted(length int64) error {
	c.noted = length
	_, err := c.noteFile.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(length)), 0)
	return err
}

func (d *Disk) contentOf(path string) (*content, error) {
	var stat syscall.Stat_t
	if err := syscall.Stat(path, &stat); err != nil {
		return nil, err
	}
	c := d.contents[stat.Ino]
	if c == nil {
		c = &content{inode: stat.Ino, note: d.newNote()}
		if err := os.Link(path, c.note+link); err != nil {
			return nil, err
		}
		d.contents[c.inode] = c
	}
	c.users++
	return c, nil
}

type file struct {
	vfs.File
	*content
	disk   *Disk
	offset int64
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.File.ReadAt(p, f.offset)
	f.offset += int64(n)
	if n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var note []byte
	if !f.dirty {
		info, err := f.Stat()
		if err != nil {
			return 0, err
		}
		f.dirty, f.synced = true, info.Size()
		note = binary.BigEndian.AppendUint64(note, uint64(f.synced))
	}
	if length := min(int64(len(p)), f.synced-offset); length > 0 {
		old := make([]byte, length)
		if _, err := f.ReadAt(old, offset); err != nil {
			return 0, err
		}
		note = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(note, uint64(offset)), uint64(length))
		note = append(note, old...)
	}
	if len(note) > 0 {
		if err := f.add(note); err != nil {
			return 0, err
		}
	}
	return f.File.WriteAt(p, offset)
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo only ever promises that writing has begun.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *file) sync(sync func() error) error {
	f.disk.waitIfStalled()
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := sync(); err != nil || !f.dirty {
		return err
	}
	f.dirty = false
	return f.setNoted(0)
}

func (f *file) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.users--
	if f.users == 0 && !f.dirty {
		delete(f.disk.contents, f.inode)
		f.noteFile.Close()
		os.Remove(f.note + bytesNote)
		os.Remove(f.note + link)
	}
	return f.File.Close()
}

func appendTo(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

func absolute(path string) string {
	if abs, err := filepath.Abs(path); err == nil {
		return abs
	}
	return path
}
