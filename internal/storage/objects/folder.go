package objects

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
)

// A folder is a store on a file system with hard links. Its operator makes it, so if it is missing, so is its disk.
type folder struct {
	disk vfs.FS
	dir  string
}

// partSuffix ends the name of a file that is not yet an object.
const partSuffix = ".part"

func (f *folder) URL() string { return "file://" + f.dir }

func (f *folder) path(key string) string { return f.disk.PathJoin(f.dir, key) }

func (f *folder) present() error {
	if _, err := f.disk.Stat(f.dir); err != nil {
		return fmt.Errorf("the store's folder must be made, or its disk mounted: %v", err) // Not fs.ErrNotExist.
	}
	return nil
}

func (f *folder) Put(key string, from io.ReaderAt, size int64) error {
	path := f.path(key)
	if err := f.present(); err != nil {
		return err
	}
	if err := files.MakeDir(f.disk, f.disk.PathDir(path)); err != nil {
		return err
	}
	part := path + "." + rand.Text() + partSuffix
	file, err := f.disk.Create(part, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = bufio.NewReaderSize(io.NewSectionReader(from, 0, size), 1<<20).WriteTo(file)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = f.disk.Link(part, path) // Unlike a rename, it replaces nothing.
	}
	return cmp.Or(f.disk.Remove(part), files.SyncDir(f.disk, f.disk.PathDir(path)), err)
}

func (f *folder) ReadAt(key string, into []byte, at int64) error {
	file, err := f.disk.Open(f.path(key))
	if err != nil {
		return cmp.Or(f.present(), err)
	}
	defer file.Close()
	n, err := file.ReadAt(into, at)
	if n == len(into) {
		return nil
	} else if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (f *folder) List(dir string) (entries []Entry, _ error) {
	names, err := files.List(f.disk, f.path(dir))
	for _, name := range names {
		switch info, err := f.disk.Stat(f.disk.PathJoin(f.dir, dir, name)); {
		case strings.HasSuffix(name, partSuffix), errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case info.IsDir():
			entries = append(entries, Entry{Name: name, Folder: true})
		default:
			entries = append(entries, Entry{Name: name, Size: info.Size()})
		}
	}
	return entries, cmp.Or(err, f.present())
}

func (f *folder) ListAfter(dir, name string) ([]Entry, error) {
	entries, err := f.List(dir)
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.Name <= name }), err
}

func (f *folder) Remove(key string) error {
	if err := f.disk.Remove(f.path(key)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.present()
}

func (f *folder) Safe() error { return fmt.Errorf("%s is a folder, which keeps no versions", f.URL()) }
