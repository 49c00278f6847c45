package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/migrate"
)

// claimData makes a node's data folder, or brings it up to date. It refuses one of a format
// that it cannot read, since the node would take that for corruption, and set it aside.
func claimData(c *config.Node) error {
	folder := c.Resolve(c.Data)
	if old, _ := migrate.Check(vfs.Default, folder); old && occupied(folder) {
		return fmt.Errorf("a node of an earlier release is running in %s: stop it first", folder)
	}
	return migrate.Folder(c, vfs.Default, folder)
}

// stateFolders is where systemd makes a node's folder just before its first start: see deploy/relay@.service.
const stateFolders = "/var/lib/relay"

// CheckData refuses a data folder that a start could not claim, and leaves nothing behind.
func CheckData(folder string) error {
	old, err := migrate.Check(vfs.Default, folder)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(folder, migrate.Mark)); err == nil || old {
		return checkWritable(folder)
	}
	nearest := folder
	for _, err := os.Lstat(nearest); errors.Is(err, fs.ErrNotExist) && nearest != filepath.Dir(nearest); _, err = os.Lstat(nearest) {
		nearest = filepath.Dir(nearest)
	}
	// Permissions do not tell: root seems to be allowed in /proc.
	trial, err := os.MkdirTemp(nearest, ".relay-check")
	if errors.Is(err, fs.ErrPermission) && nearest != folder && strings.HasSuffix(filepath.Dir(folder), stateFolders) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%s cannot be a data folder: %w", folder, cmp.Or(errors.Unwrap(err), err))
	}
	return os.Remove(trial)
}

// checkWritable refuses a folder that a start or a restore as another user has left. It writes nothing, since a node may be running there.
func checkWritable(folder string) error {
	const readWrite = 0o6
	locks, _ := fs.Glob(os.DirFS(folder), "*/LOCK") // Each store has one. A replica's is a level further down.
	for _, name := range append([]string{".", "replica/state/LOCK"}, locks...) {
		path := filepath.Join(folder, name)
		if err := syscall.Access(path, readWrite); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s cannot be a data folder: %s: %w", folder, path, err)
		}
	}
	return nil
}

// occupy shows that a node runs in a data folder, until release is called or its process ends. The lock is shared, and keeps nobody out.
func occupy(folder string) (release func()) {
	dir, err := os.Open(folder)
	if err != nil {
		return func() {}
	}
	_ = syscall.Flock(int(dir.Fd()), syscall.LOCK_SH) // A disk without locks is no reason not to run.
	return func() { dir.Close() }
}

func occupied(folder string) bool {
	dir, err := os.Open(folder)
	if err != nil {
		return false
	}
	defer dir.Close()
	return errors.Is(syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}
