package objects

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// A request costs as much time as some hundreds of kilobytes do, so a read takes whole blocks, and a run of reads takes ever more.
	blockSize     = 64 << 10
	cachedBlocks  = 256
	cachedFolders = 64
)

// A Mount is a disk on which the paths that begin with a store's URL are that store's. It remembers what it has lately read there.
//
// Of the ways to write, the store's part has only that of files.Replace, and refuses it for a file that has other bytes.
type Mount struct {
	vfs.FS
	store   Store
	blocks  *lru.Cache[block, []byte]
	folders *lru.Cache[string, []Entry]
	drafts  sync.Map // Files that have been created and not yet renamed, by path.
}

type block struct {
	key    string
	number int64
}

// NewMount contacts nothing.
func NewMount(disk vfs.FS, store Store) *Mount {
	m := &Mount{FS: disk, store: store}
	m.blocks, _ = lru.New[block, []byte](cachedBlocks) // It fails only for a size below one.
	m.folders, _ = lru.New[string, []Entry](cachedFolders)
	return m
}

// Forget has later reads ask the store again.
func (m *Mount) Forget() {
	m.blocks.Purge()
	m.folders.Purge()
}

// key is empty for the top of the store.
func (m *Mount) key(name string) (key string, stored bool) {
	rest, stored := strings.CutPrefix(name, m.store.URL())
	return strings.Trim(rest, "/"), stored && (rest == "" || rest[0] == '/')
}

// PathJoin keeps the two slashes of a URL.
func (m *Mount) PathJoin(parts ...string) string {
	if len(parts) > 0 {
		if key, stored := m.key(parts[0]); stored {
			return m.store.URL() + strings.TrimSuffix(path.Join("/", key, path.Join(parts[1:]...)), "/")
		}
	}
	return m.FS.PathJoin(parts...)
}

// PathDir of the store's top is that itself.
func (m *Mount) PathDir(name string) string {
	if _, stored := m.key(name); stored {
		return m.PathJoin(name, "..")
	}
	return m.FS.PathDir(name)
}

func (m *Mount) entries(folder string) (entries []Entry, err error) {
	entries, known := m.folders.Get(folder)
	if !known {
		if entries, err = m.store.List(folder); err == nil {
			m.folders.Add(folder, entries)
		}
	}
	return entries, err
}

func folderOf(key string) string { return strings.TrimPrefix(path.Dir("/"+key), "/") }

// List finds no folder that has nothing in it, but the top.
func (m *Mount) List(dir string) (names []string, _ error) {
	key, stored := m.key(dir)
	if !stored {
		return m.FS.List(dir)
	}
	entries, err := m.entries(key)
	for _, e := range entries {
		names = append(names, e.Name)
	}
	if err == nil && names == nil && key != "" {
		err = &fs.PathError{Op: "list", Path: dir, Err: fs.ErrNotExist}
	}
	return names, err
}

// Stat lists the folder, whose other files are likely to be wanted too.
func (m *Mount) Stat(name string) (vfs.FileInfo, error) {
	key, stored := m.key(name)
	if !stored {
		return m.FS.Stat(name)
	}
	named := func(e Entry) bool { return e.Name == path.Base(key) }
	if entries, _ := m.folders.Peek(folderOf(key)); key != "" && !slices.ContainsFunc(entries, named) {
		m.folders.Remove(folderOf(key)) // It may have come since.
	}
	entries, err := m.entries(folderOf(key))
	switch i := slices.IndexFunc(entries, named); {
	case err != nil:
		return nil, err
	case key == "":
		return info{Entry{Folder: true}}, nil
	case i < 0:
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	default:
		return info{entries[i]}, nil
	}
}

// Open reads nothing yet.
func (m *Mount) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	key, stored := m.key(name)
	if !stored {
		return m.FS.Open(name, options...)
	}
	found, err := m.Stat(name)
	if err != nil {
		return nil, err
	}
	return &object{mount: m, key: key, info: found}, nil
}

// OpenDir is only for a sync, which a store does not need.
func (m *Mount) OpenDir(name string) (vfs.File, error) {
	if _, stored := m.key(name); stored {
		return new(draft), nil
	}
	return m.FS.OpenDir(name)
}

// MkdirAll has nothing to do in a store.
func (m *Mount) MkdirAll(dir string, mode os.FileMode) error {
	if _, stored := m.key(dir); stored {
		return nil
	}
	return m.FS.MkdirAll(dir, mode)
}

// Create begins a file in memory.
func (m *Mount) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if _, stored := m.key(name); !stored {
		return m.FS.Create(name, category)
	}
	d := new(draft)
	m.drafts.Store(name, d)
	return d, nil
}

// Rename stores such a file, and reads it back.
func (m *Mount) Rename(from, to string) error {
	key, stored := m.key(to)
	if !stored {
		return m.FS.Rename(from, to)
	}
	made, ok := m.drafts.LoadAndDelete(from)
	if !ok {
		return fmt.Errorf("%s: nothing in a store can be renamed", from)
	}
	defer m.folders.Purge()
	data := made.(*draft).data
	err := Keep(m.store, key, bytes.NewReader(data), int64(len(data)))
	if errors.Is(err, ErrDiffers) {
		err = fmt.Errorf("%w, and is never replaced: delete it, if it is damaged", err)
	}
	return err
}

// Remove deletes no object.
func (m *Mount) Remove(name string) error {
	if _, stored := m.key(name); !stored {
		return m.FS.Remove(name)
	}
	m.drafts.Delete(name)
	return nil
}

type info struct{ entry Entry }

func (i info) Name() string           { return i.entry.Name }
func (i info) Size() int64            { return i.entry.Size }
func (i info) IsDir() bool            { return i.entry.Folder }
func (i info) Mode() fs.FileMode      { return 0o400 }
func (i info) ModTime() time.Time     { return time.Time{} }
func (i info) Sys() any               { return nil }
func (i info) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

// A draft has only the methods that files.Replace calls.
type draft struct {
	vfs.File
	data []byte
}

func (d *draft) Write(p []byte) (int, error) { d.data = append(d.data, p...); return len(p), nil }
func (d *draft) Sync() error                 { return nil }
func (d *draft) Close() error                { return nil }

// An object has only the methods that read, and is for one goroutine at a time.
type object struct {
	vfs.File
	mount *Mount
	key   string
	info  vfs.FileInfo
	at    int64

	first, end int64 // The blocks that the last request read.
}

func (o *object) Stat() (vfs.FileInfo, error) { return o.info, nil }
func (o *object) Close() error                { return nil }

func (o *object) Read(into []byte) (int, error) {
	n, err := o.ReadAt(into, o.at)
	o.at += int64(n)
	return n, err
}

func (o *object) ReadAt(into []byte, at int64) (n int, _ error) {
	for n < len(into) {
		if at < 0 || at >= o.info.Size() {
			return n, io.EOF
		}
		data, err := o.block(at / blockSize)
		if err != nil {
			return n, err
		} else if int(at%blockSize) >= len(data) { // It was cached from an object that has been replaced since.
			return n, io.EOF
		}
		copied := copy(into[n:], data[at%blockSize:])
		n, at = n+copied, at+int64(copied)
	}
	return n, nil
}

// block doubles its request while the reads follow each other, forward or backward.
func (o *object) block(number int64) ([]byte, error) {
	if data, cached := o.mount.blocks.Get(block{o.key, number}); cached {
		return data, nil
	}
	switch run := min(2*(o.end-o.first), chunk/blockSize); {
	case run > 0 && number == o.end:
		o.first, o.end = number, number+run
	case run > 0 && number == o.first-1:
		o.first, o.end = max(number+1-run, 0), number+1
	default:
		o.first, o.end = number, number+1
	}
	data := make([]byte, min(o.end*blockSize, o.info.Size())-o.first*blockSize)
	if err := o.mount.store.ReadAt(o.key, data, o.first*blockSize); err != nil {
		return nil, err
	}
	blocks := slices.Collect(slices.Chunk(data, blockSize))
	for i, b := range blocks {
		o.mount.blocks.Add(block{o.key, o.first + int64(i)}, bytes.Clone(b)) // Or one block would keep the whole request's memory.
	}
	return blocks[number-o.first], nil
}
