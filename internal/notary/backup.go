package notary

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/files"
	"example.com/relay/internal/notary/closing"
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
	return closing.Shelf{Disk: disk, Hand: disk.PathJoin(c.Resolve(c.Data), closing.Dir), Archive: c.ArchiveFolder()}
}

// Backup claims a folder that is new, empty or this notary's backup. Each call of pass then brings it up to date, and counts the closings that were new.
func Backup(c *config.Node, disk vfs.FS, folder string) (pass func() (int, error), err error) {
	data := c.Resolve(c.Data)
	if _, err := disk.Stat(disk.PathJoin(data, storeDir)); err != nil {
		return nil, fmt.Errorf("%s has no notary to back up: %w", data, err)
	}
	mark := disk.PathJoin(folder, backupMark)
	if names, _ := disk.List(folder); len(names) == 0 || slices.Equal(names, []string{backupMark + ".new"}) {
		err = errors.Join(disk.MkdirAll(folder, 0o700), files.Replace(disk, mark, []byte(c.Self().Identity().String())))
	} else {
		err = ownBackup(c, disk, folder)
	}
	mirror := &closing.Mirror{From: shelfOf(c, disk), To: disk.PathJoin(folder, backupDir)}
	return func() (int, error) {
		if err := copySeats(disk, data, folder); err != nil {
			return 0, err
		}
		return mirror.Pass()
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

func copySeats(disk vfs.FS, from, to string) error {
	names, err := disk.List(from)
	for _, name := range names {
		if _, missing := disk.Stat(disk.PathJoin(to, name)); err == nil && missing != nil && isSeatFile(name) {
			var charter []byte
			if charter, err = files.Read(disk, disk.PathJoin(from, name)); err == nil {
				err = files.Replace(disk, disk.PathJoin(to, name), charter)
			}
		}
	}
	return err
}

// isSeatFile leaves out half of a new one, which a crash may leave.
func isSeatFile(name string) bool {
	return strings.HasPrefix(name, seatFile) && !strings.Contains(name, ".")
}

// Restore gives a notary that has no store what a backup holds, and counts the closings that it lacked. It can be run again if it is cut short.
func Restore(c *config.Node, disk vfs.FS, folder string) (closings int, err error) {
	data, shelf := c.Resolve(c.Data), shelfOf(c, disk)
	if err := ownBackup(c, disk, folder); err != nil {
		return 0, err
	}
	if _, missing := disk.Stat(disk.PathJoin(data, storeDir)); !errors.Is(missing, fs.ErrNotExist) {
		return 0, fmt.Errorf("%s has a store, so it needs no restore: to give it closings that it lacks, copy what is in %s into %s",
			data, disk.PathJoin(folder, backupDir), shelf.Archive)
	}
	if err := errors.Join(disk.MkdirAll(data, 0o700), copySeats(disk, folder, data)); err != nil {
		return 0, err
	}
	kept := disk.PathJoin(folder, backupDir)
	mirror := closing.Mirror{From: closing.Shelf{Disk: disk, Hand: kept, Archive: kept}, To: shelf.Archive}
	return mirror.Pass()
}
