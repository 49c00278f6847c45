package files

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"example.com/relay/protocol/wire"
)

// PebbleFormat is the format of every store. It is named here so that a later Pebble does
// not raise it unasked. Earlier releases cannot read a higher one: raise migrate.Format with it.
const PebbleFormat = pebble.FormatValueSeparation

// OpenPebble opens or creates a store, and sets the disk and the format in its options. It changes
// nothing in a store that is too new, or whose manifest is damaged. Damaged tells the errors apart.
func OpenPebble(disk vfs.FS, dir string, options *pebble.Options) (*pebble.DB, error) {
	if err := inspectPebble(disk, dir); err != nil {
		return nil, err
	}
	options.FS, options.FormatMajorVersion = pebbleDisk{disk, dir}, PebbleFormat
	// Pebble's own scheduler wakes ten times a second, in case more compactions may now run at once. We never allow more than one.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	return openUnlessDiskFails(dir, options)
}

// openUnlessDiskFails gives up when the disk does. Pebble's Open waits for a flush, which on a full disk it would try
// for ever. That cannot be stopped, and keeps the folder locked, so after an error that is not Damaged the process should end.
func openUnlessDiskFails(dir string, options *pebble.Options) (*pebble.DB, error) {
	failed := make(chan error, 1)
	options.EventListener = cmp.Or(options.EventListener, new(pebble.EventListener))
	options.EventListener.EnsureDefaults(options.Logger) // Or adding another would silence them.
	options.AddEventListener(pebble.EventListener{BackgroundError: func(err error) {
		if _, ofDisk := errors.AsType[syscall.Errno](err); !ofDisk || Damaged(err) {
			return
		}
		select {
		case failed <- err:
		default:
		}
	}})
	var db *pebble.DB
	opened, panicked := make(chan error, 1), make(chan any, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				panicked <- cause
			}
		}()
		var err error
		db, err = pebble.Open(dir, options)
		opened <- err
	}()
	select {
	case cause := <-panicked:
		panic(cause) // That is how Pebble reports some failed writes, and the caller may expect it.
	case err := <-opened:
		return db, err
	case err := <-failed:
		go func() {
			if <-opened == nil {
				_ = db.Close() // Nothing was written to it.
			}
		}()
		return nil, err
	}
}

// inspectPebble finds what Pebble would not. That takes a store with no marker for a new one, and a
// damaged manifest for a torn one. It then opens with less than it had, and deletes the rest.
func inspectPebble(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	format, err := atomicfs.ReadMarker(disk, dir, "format-version")
	if err != nil {
		return err
	}
	if n, _ := strconv.ParseUint(format, 10, 64); n > uint64(PebbleFormat) {
		return fmt.Errorf("%w (the store has Pebble's format %d, and it knows only %d)", wire.ErrTooNew, n, PebbleFormat)
	}
	manifest, err := atomicfs.ReadMarker(disk, dir, "manifest")
	if err != nil {
		return err
	}
	if manifest != "" {
		return checkManifest(disk, dir, manifest, names)
	}
	// A new store marks its manifest before it makes any of these.
	holdsData := func(name string) bool { return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") }
	if format != "" || slices.ContainsFunc(names, holdsData) {
		return errors.New("the marker of the store's manifest is missing")
	}
	return nil
}

// A pebbleDisk is the disk as Pebble sees it. It gives each manifest a witness, and keeps changes to markers in order.
//
// Pebble finds its manifest by the name of a marker file. At each start it creates
// a manifest, creates a marker, removes the old marker, and only then syncs the
// folder. A file system that keeps those changes out of order could leave a marker
// with no manifest, or no marker, and both look like corruption. So the folder is
// synced before each change to a marker.
type pebbleDisk struct {
	vfs.FS
	dir string
}

func (d pebbleDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.syncBeforeMarker(path); err != nil {
		return nil, err
	}
	file, err := d.FS.Create(path, category)
	if err != nil || !d.isManifest(path) {
		return file, err
	}
	// A crash may have left the witness of a manifest that had this name.
	if err := d.removeWitnesses(d.PathBase(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &manifestFile{File: file, disk: d.FS, dir: d.dir, name: d.PathBase(path)}, nil
}

func (d pebbleDisk) Remove(path string) error {
	if err := d.syncBeforeMarker(path); err != nil {
		return err
	}
	if d.isManifest(path) {
		if err := d.removeWitnesses(d.PathBase(path)); err != nil {
			return err
		}
	}
	return d.FS.Remove(path)
}

func (d pebbleDisk) Unwrap() vfs.FS { return d.FS }

func (d pebbleDisk) isManifest(path string) bool {
	return strings.HasPrefix(d.PathBase(path), "MANIFEST-")
}

func (d pebbleDisk) syncBeforeMarker(path string) error {
	if !strings.HasPrefix(d.PathBase(path), "marker.") {
		return nil
	}
	return SyncDir(d.FS, d.dir)
}
