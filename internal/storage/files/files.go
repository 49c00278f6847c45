// Package files reads and replaces small files on a node's disk, and says what a crash leaves of them.
package files

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node/counts"
	"example.com/relay/protocol/wire"
)

// Read returns all of a file.
func Read(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
	_, err = data.ReadFrom(file)
	return data.Bytes(), err
}

// Exists reports whether a name is there. A disk that cannot say gives an error, and never "no".
func Exists(disk vfs.FS, path string) (bool, error) {
	_, err := disk.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// List returns a folder's names in order. One that does not exist has none, and one that cannot be read gives an error.
func List(disk vfs.FS, dir string) ([]string, error) {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	slices.Sort(names)
	return names, nil
}

// Replace writes a file durably. A crash leaves all of the old data, or all of the new.
func Replace(disk vfs.FS, path string, data []byte) error {
	return ReplaceFrom(disk, path, bytes.NewReader(data))
}

// ReplaceFrom is Replace for data that need not fit in memory.
func ReplaceFrom(disk vfs.FS, path string, data io.WriterTo) error {
	if err := replace(disk, path, data, vfs.File.Sync); err != nil {
		return err
	}
	return SyncDir(disk, disk.PathDir(path))
}

// ReplaceUnsynced is for data that can be done without: a power cut may leave the file torn.
func ReplaceUnsynced(disk vfs.FS, path string, data []byte) error {
	return replace(disk, path, bytes.NewReader(data), func(vfs.File) error { return nil })
}

func replace(disk vfs.FS, path string, data io.WriterTo, sync func(vfs.File) error) error {
	file, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = data.WriteTo(file)
	if err := errors.Join(err, sync(file), file.Close()); err != nil {
		return err
	}
	return disk.Rename(path+".new", path)
}

// Touch makes an empty file durably, for a mark whose name says all.
func Touch(disk vfs.FS, path string) error {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), SyncDir(disk, disk.PathDir(path)))
}

// MakeDir makes a private folder durably, with any above it that are missing.
func MakeDir(disk vfs.FS, dir string) error {
	parent := disk.PathDir(disk.PathJoin(dir))
	if has, err := Exists(disk, dir); has || err != nil || parent == dir {
		return err
	}
	if err := MakeDir(disk, parent); err != nil {
		return err
	}
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(disk, parent)
}

// SyncDir makes the names in a folder durable.
func SyncDir(disk vfs.FS, dir string) error {
	folder, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	counts.Syncs.Add(1)
	return errors.Join(folder.Sync(), folder.Close())
}

// Damaged reports whether a store failed to open because of what is in its
// files, or is missing from them. Pebble does not label all the ways in which
// they can be wrong, but the system labels all the ways in which a disk can fail.
// What a later release wrote is not damaged.
func Damaged(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return err != nil && !errors.Is(err, wire.ErrTooNew) && (!ok || errno == syscall.ENOENT)
}

// SetAside moves a damaged file or folder out of the way, so that the node can
// carry on as if it were lost. It is kept, for whoever can make something of it.
func SetAside(disk vfs.FS, path string, cause error) error {
	aside := fmt.Sprintf("%s.corrupt.%d", path, time.Now().UnixMicro())
	slog.Error("carrying on without "+disk.PathBase(path), "cause", cause, "kept", aside)
	if err := disk.Rename(path, aside); err != nil {
		return errors.Join(cause, err)
	}
	return SyncDir(disk, disk.PathDir(path))
}
