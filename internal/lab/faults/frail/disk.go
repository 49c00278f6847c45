// Package frail is a disk that really loses what was not synced.
//
// SIGKILL alone loses nothing, since the kernel still has every write. So
// before each change a Disk notes how to take it back, and a sync throws the
// notes away. After the kill, Crash takes back whatever is still noted.
package frail

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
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
	// A name note holds a path. If it has no link, nothing was there.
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
	notes string

	mu       sync.Mutex
	count    int
	names    map[string]map[string]string // The note for each unsynced path, by folder.
	contents map[uint64]*content          // By inode.
}

// New returns a disk that keeps its notes in a new folder on the same file system.
func New(notes string) (*Disk, error) {
	d := &Disk{FS: vfs.Default, notes: notes, names: map[string]map[string]string{}, contents: map[uint64]*content{}}
	return d, errors.Join(os.RemoveAll(notes), os.MkdirAll(notes, 0o700), appendTo(filepath.Join(notes, bornFile), nil))
}

func (d *Disk) newNote() string {
	d.count++
	return filepath.Join(d.notes, strconv.Itoa(d.count))
}

// rename makes a change to what some paths name, once it is noted.
func (d *Disk) rename(change func() error, paths ...string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, path := range paths {
		if err := d.noteName(absolute(path)); err != nil {
			return err
		}
	}
	return change()
}

func (d *Disk) noteName(path string) error {
	if info, err := os.Lstat(path); err == nil && info.IsDir() {
		for folder := range d.names {
			if strings.HasPrefix(folder+"/", path+"/") {
				d.forgetNames(folder)
			}
		}
		return nil
	}
	folder := filepath.Dir(path)
	if d.names[folder] == nil {
		d.names[folder] = map[string]string{}
		if err := appendTo(filepath.Join(d.notes, seenFile), []byte(folder+"\n")); err != nil {
			return err
		}
	}
	if d.names[folder][path] != "" {
		return nil
	}
	note := d.newNote()
	if err := os.Link(path, note+link); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.names[folder][path] = note
	return appendTo(note+nameNote, []byte(path))
}

func (d *Disk) forgetNames(folder string) {
	for _, note := range d.names[folder] {
		os.Remove(note + nameNote)
		os.Remove(note + link)
	}
	clear(d.names[folder])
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
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	err := f.File.Sync()
	if err == nil {
		f.disk.forgetNames(f.path)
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
