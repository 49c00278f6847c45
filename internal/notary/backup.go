package notary

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A notary's backup is its closings and its seats' files. Those never change, so it is taken while the notary runs, and without its help.
//
// It leaves out the store, which holds only the last minutes. An old store does not know that it is old. A member that has
// its seats and no store knows that it has lost something (unfilled.go), and signs nothing until the others have made that good.

const (
	// backupMark names the notary whose backup a folder is.
	backupMark = "notary-backup"
	backupDir  = "archive"
)

func shelfOf(c *config.Node, disk vfs.FS) closing.Shelf {
	return closing.Shelf{Disk: disk, Hand: disk.PathJoin(c.Resolve(c.Data), closing.Dir), Archive: c.ArchiveFolder(), Mounted: c.NamesArchiveFolder()}
}

// Check says why a notary could not list its closings, without which it does not start.
func Check(c *config.Node, disk vfs.FS) error {
	if _, err := shelfOf(c, disk).Committees(); err != nil {
		return fmt.Errorf("%s: listing its closings: %w", c.Path, err)
	}
	return nil
}

// MoveArchive takes the closings in a folder to a notary's store, and counts them.
func MoveArchive(c *config.Node, disk vfs.FS, folder string, store objects.Store) (int, error) {
	return shelfOf(c, disk).WithStore(store).MoveFrom(folder, c.StoreSettings().OnlyCopy)
}

func shelfOfBackup(disk vfs.FS, folder string) closing.Shelf {
	kept := disk.PathJoin(folder, backupDir)
	return closing.Shelf{Disk: disk, Hand: kept, Archive: kept}
}

// Backup claims a folder that is new, empty or this notary's backup. Each call of pass then brings it up to date,
// and checks so many bytes of the closings that it had already, or with zero all of them.
// The store is that of its archive, or nil.
func Backup(c *config.Node, disk vfs.FS, store objects.Store, folder string, reread int) (pass func() (closing.Mirrored, error), err error) {
	data := c.Resolve(c.Data)
	if _, err := disk.Stat(disk.PathJoin(data, storeDir)); err != nil {
		return nil, fmt.Errorf("%s has no notary to back up: %w", data, err)
	}
	names, err := files.List(disk, folder)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 || slices.Equal(names, []string{backupMark + ".new"}) {
		err = errors.Join(files.MakeDir(disk, folder), files.Replace(disk, disk.PathJoin(folder, backupMark), []byte(c.Self().Identity().String())))
	} else {
		err = ownBackup(c, disk, folder)
	}
	mirror := &closing.Mirror{To: shelfOfBackup(disk, folder), Reread: reread}
	return func() (closing.Mirrored, error) {
		if mount, ok := disk.(*objects.Mount); ok {
			mount.Forget()
		}
		mirror.From = shelfOf(c, disk).WithStore(store)
		seats := copySeats(disk, data, folder)
		r, err := mirror.Pass()
		if err == nil {
			if err = mirror.To.Unbroken(c.Notary.MovedUntil()); err != nil {
				err = fmt.Errorf("%s has all that the notary has, but is not whole: %w", folder, err)
			}
		}
		return r, errors.Join(seats, err)
	}, err
}

func ownBackup(c *config.Node, disk vfs.FS, folder string) error {
	switch owner, err := files.Read(disk, disk.PathJoin(folder, backupMark)); {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf(`%s is not a folder that "relay notary backup" has made`, folder)
	case err == nil && string(owner) != c.Self().Identity().String():
		return fmt.Errorf("%s is the backup of another notary", folder)
	default:
		return err
	}
}

// copySeats copies the seats' files that are missing or damaged in one folder from another.
func copySeats(disk vfs.FS, from, to string) error {
	names, failures := disk.List(from)
	for _, name := range names {
		if !isSeatFile(name) {
			continue
		}
		if _, flaw := readSeatFile(disk, disk.PathJoin(to, name)); flaw != nil {
			charter, err := readSeatFile(disk, disk.PathJoin(from, name))
			if err == nil {
				err = files.Replace(disk, disk.PathJoin(to, name), wire.Encode(&charter))
			}
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func readSeatFile(disk vfs.FS, path string) (charter protocol.Charter, err error) {
	data, err := files.Read(disk, path)
	if err == nil && (wire.Decode(data, &charter) != nil || !charter.Genuine()) {
		err = fmt.Errorf("%s is damaged", path)
	}
	return charter, err
}

// isSeatFile leaves out half of a new one, which a crash may leave.
func isSeatFile(name string) bool {
	return strings.HasPrefix(name, seatFile) && !strings.Contains(name, ".")
}

// Restore gives a notary that has no store what a backup holds, and counts the closings that it lacked. It can be run again if it is cut short.
func Restore(c *config.Node, disk vfs.FS, store objects.Store, folder string) (closings int, err error) {
	data, shelf := c.Resolve(c.Data), shelfOf(c, disk).WithStore(store)
	if err := ownBackup(c, disk, folder); err != nil {
		return 0, err
	}
	if has, err := files.Exists(disk, disk.PathJoin(data, storeDir)); err != nil {
		return 0, err
	} else if has {
		return 0, fmt.Errorf("%s has a store, so it needs no restore: to give it closings that it lacks, copy what is in %s into %s",
			data, disk.PathJoin(folder, backupDir), shelf.Archive)
	}
	if err := files.MakeDir(disk, data); err != nil {
		return 0, err
	}
	seats := copySeats(disk, folder, data)
	mirror := closing.Mirror{From: shelfOfBackup(disk, folder), To: shelf}
	r, err := mirror.Pass()
	return r.Copied + r.Mended, errors.Join(seats, err)
}
