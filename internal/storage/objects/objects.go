// Package objects keeps files that never change in a store: a bucket of an S3-compatible server, or a folder.
//
// A Store has the few calls that a store must answer. A Mount shows one as a part of a disk, so that whatever reads a folder can read it.
// Every call may wait for the network, so none is for a core.
package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
)

// A Store is safe for concurrent use. Its keys are paths with slashes.
//
// An error is fs.ErrNotExist only if the store has answered that it has no such object. A store that cannot say gives another.
type Store interface {
	// URL has no slash at its end.
	URL() string
	// Put makes an object, whole and durable, or none. If the key has one already, that stays, and the error is fs.ErrExist.
	// After any other error the object may have been made.
	Put(key string, from io.ReaderAt, size int64) error
	// ReadAt fills a slice from an object. If that ends sooner, the error is io.ErrUnexpectedEOF.
	ReadAt(key string, into []byte, at int64) error
	// List returns what is directly within a folder, which is empty for the top. One with nothing in it is no error.
	List(folder string) ([]Entry, error)
	// ListAfter is List without the names up to one, and costs only as much as the rest.
	ListAfter(folder, name string) ([]Entry, error)
	// Remove succeeds if there is no such object, too.
	Remove(key string) error
	// Safe returns nil if the store is seen, now, to keep what is deleted and to refuse a write that would replace an object.
	Safe() error
}

// An Entry is an object, or a folder of them.
type Entry struct {
	Name   string
	Size   int64
	Folder bool
}

// Open contacts nothing. Once ctx has ended, calls to a server fail with its error.
func Open(ctx context.Context, url string, settings config.Store, disk vfs.FS) (Store, error) {
	bucket, prefix, ok := config.ParseStore(url)
	switch url = strings.TrimSuffix(url, "/"); {
	case !ok:
		return nil, fmt.Errorf("%s is not a store's URL: write s3://BUCKET/PREFIX or file:///FOLDER", url)
	case bucket == "":
		return &folder{disk, prefix}, nil
	}
	return openBucket(ctx, url, bucket, prefix, settings)
}

// OpenArchive returns the store that has a node's archive, or nil if that is an ordinary folder.
func OpenArchive(ctx context.Context, c *config.Node, disk vfs.FS) (Store, error) {
	if !config.IsStore(c.Archive) {
		return nil, nil
	}
	return Open(ctx, c.Archive, c.StoreSettings(), disk)
}

// ErrDiffers means that the store has other bytes under a key.
var ErrDiffers = errors.New("it differs from what was to be stored")

// chunk is the most that one request reads.
const chunk = 4 << 20

// Keep stores an object unless it is there, and then reads all of it back and compares it. It is safe to repeat.
func Keep(s Store, key string, from io.ReaderAt, size int64) error {
	if err := s.Put(key, from, size); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return Compare(s, key, from, size)
}

// KeepFile is Keep for a file.
func KeepFile(s Store, key string, disk vfs.FS, path string) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return Keep(s, key, file, info.Size())
}

// Compare returns nil if an object has just these bytes.
func Compare(s Store, key string, with io.ReaderAt, size int64) error {
	differs := fmt.Errorf("%s/%s: %w", s.URL(), key, ErrDiffers)
	ours, theirs := make([]byte, min(size, chunk)), make([]byte, min(size, chunk)+1)
	for at := int64(0); at < size; at += chunk {
		n := min(size-at, chunk)
		if _, err := io.ReadFull(io.NewSectionReader(with, at, n), ours[:n]); err != nil {
			return err
		}
		if err := s.ReadAt(key, theirs[:n], at); errors.Is(err, io.ErrUnexpectedEOF) || err == nil && !bytes.Equal(ours[:n], theirs[:n]) {
			return differs
		} else if err != nil {
			return err
		}
	}
	switch err := s.ReadAt(key, theirs[:1], size); {
	case err == nil:
		return differs
	case !errors.Is(err, io.ErrUnexpectedEOF):
		return err
	}
	return nil
}
