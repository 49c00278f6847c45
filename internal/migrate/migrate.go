// Package migrate brings a node's data folder up to date before the node joins, so that cores need not know
// what an earlier release wrote. What cannot be converted is read elsewhere, in files named *_v3.go and *_v4.go.
package migrate

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
)

const (
	// Format is the version of all that a node keeps in its data folder.
	Format = 4
	oldest = 3

	markPrefix = "format-"
	// drainedMark joins Mark in a replica's folder when a release of relay/5 first takes that. Earlier ones then refuse it.
	drainedMark = markPrefix + "4.4"
	// lastDrainedMark is the same for relay/4. It stays, and means nothing more.
	lastDrainedMark = markPrefix + "4.3"
)

// Mark names a folder's format. It is the name of an empty file, so that it cannot itself be torn.
var Mark = markPrefix + strconv.Itoa(Format)

// A step converts one kind of old data in a role's folder.
//
// It runs at every start, and finds its work by looking at the data, so an old backup that is put into
// a new folder is converted too. It must be quick when there is nothing to do. It makes the new form
// durable before it removes the old, so that after a crash at any point it can simply run again.
type step struct {
	role config.Role
	what string
	run  func(c *config.Node, disk vfs.FS, folder string) error
}

// steps run in this order.
var steps = []step{
	{config.Replica, "the history", convertHistory},
	{config.Replica, "the log's entries", convertEntries}, // It finds its work by the superblock that the next step makes.
	{config.Replica, "the marker files", foldMarkers},
	{config.Connector, "the copies of its latest payments", dropTakings},
	{config.Wallet, "its note of its ledger's skips", dropSkips},
}

// Folder makes a node's data folder, or brings it up to date. No process may be running in it.
func Folder(c *config.Node, disk vfs.FS, folder string) error {
	// The mark comes first, so that the release which wrote the folder refuses it before any of it has changed.
	if err := mark(disk, folder); err != nil {
		return err
	}
	if c.Self().Role == config.Replica {
		if err := touch(disk, disk.PathJoin(folder, drainedMark)); err != nil {
			return err
		}
	}
	for _, s := range steps {
		if s.role != c.Self().Role {
			continue
		}
		if err := s.run(c, disk, folder); err != nil {
			return fmt.Errorf("converting %s in %s: %w", s.what, folder, err)
		}
	}
	return nil
}

// Check refuses a folder that Folder would, for its format. It reports whether that is an older one, and writes nothing.
func Check(disk vfs.FS, folder string) (old bool, err error) {
	marks, err := oldMarks(disk, folder)
	return len(marks) > 0, err
}

// NeedsDrain reports whether a folder has a replica that an earlier release ran last. Ask it before Folder: see package drain.
func NeedsDrain(c *config.Node, disk vfs.FS, folder string) (bool, error) {
	if c.Self().Role != config.Replica {
		return false, nil
	}
	old, err := oldMarks(disk, folder)
	if err != nil {
		return false, err
	}
	names, err := files.List(disk, folder)
	marked := len(old) > 0 || slices.Contains(names, Mark)
	return marked && slices.Contains(names, "replica") && !slices.Contains(names, drainedMark), err
}

// oldMarks may find one beside the present mark, if an old backup was copied over the folder.
func oldMarks(disk vfs.FS, folder string) (old []string, err error) {
	names, err := files.List(disk, folder)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be a data folder: %w", folder, err)
	}
	for _, name := range names {
		number, isMark := strings.CutPrefix(name, markPrefix)
		switch format, _ := strconv.Atoi(number); {
		case !isMark, format == Format, name == drainedMark, name == lastDrainedMark:
		case format > Format:
			return nil, fmt.Errorf("%s has %s, and this program reads only up to %s: upgrade it", folder, name, Mark)
		case format < oldest:
			return nil, fmt.Errorf("%s has %s, which this program cannot convert: run the version that wrote it", folder, name)
		default:
			old = append(old, name)
		}
	}
	return old, nil
}

func mark(disk vfs.FS, folder string) error {
	old, err := oldMarks(disk, folder)
	if err != nil {
		return err
	}
	path := disk.PathJoin(folder, Mark)
	for _, name := range old {
		slog.Info("upgrading the data folder, which earlier releases will then refuse", "folder", folder, "from", name, "to", Mark)
		if err := disk.Rename(disk.PathJoin(folder, name), path); err != nil {
			return err
		}
	}
	if len(old) > 0 {
		return files.SyncDir(disk, folder)
	}
	return touch(disk, path)
}

// touch makes an empty file and its folder, and writes nothing if they are there.
func touch(disk vfs.FS, path string) error {
	if has, err := files.Exists(disk, path); has || err != nil {
		return err
	}
	if err := disk.MkdirAll(disk.PathDir(path), 0o700); err != nil {
		return err
	}
	return files.Touch(disk, path)
}
