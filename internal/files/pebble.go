package files

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ForPebble returns the disk that a Pebble store should be opened on.
//
// Pebble finds its manifest by the name of a marker file. At each start it creates
// a manifest, creates a marker, removes the old marker, and only then syncs the
// folder. A file system that keeps those changes out of order could leave a marker
// with no manifest, which looks like corruption, or no marker, which looks like a
// new store. So the folder is synced before each change to a marker.
func ForPebble(disk vfs.FS) vfs.FS { return ordered{disk} }

type ordered struct{ vfs.FS }

func (o ordered) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := o.syncBeforeMarker(path); err != nil {
		return nil, err
	}
	return o.FS.Create(path, category)
}

func (o ordered) Remove(path string) error {
	if err := o.syncBeforeMarker(path); err != nil {
		return err
	}
	return o.FS.Remove(path)
}

func (o ordered) Unwrap() vfs.FS { return o.FS }

func (o ordered) syncBeforeMarker(path string) error {
	if !strings.HasPrefix(o.PathBase(path), "marker.") {
		return nil
	}
	return SyncDir(o.FS, o.PathDir(path))
}
