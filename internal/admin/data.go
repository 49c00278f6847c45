package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// DataFormat is the version of all that a node keeps in its data folder.
const DataFormat = 3

var formatMark = fmt.Sprint("format-", DataFormat)

// claimData marks a data folder with its format, or refuses one of another. A
// node would take what it cannot read for corruption, and set it aside. The mark
// is the name of an empty file, so that it cannot itself be torn.
func claimData(folder string) error {
	if err := checkFormat(folder); err != nil {
		return err
	}
	mark := filepath.Join(folder, formatMark)
	if _, err := os.Stat(mark); err == nil {
		return nil
	}
	return errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(mark, nil, 0o600))
}

// stateFolders is where systemd makes a node's folder just before its first start: see deploy/relay@.service.
const stateFolders = "/var/lib/relay"

// CheckData refuses a data folder that a start could not claim, and leaves nothing behind.
func CheckData(folder string) error {
	if err := checkFormat(folder); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(folder, formatMark)); err == nil {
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

// checkFormat refuses a data folder of another format.
func checkFormat(folder string) error {
	files, _ := os.ReadDir(folder) // If it cannot be read, the node will say so.
	for _, file := range files {
		if name := file.Name(); name == formatMark {
			return nil
		} else if strings.HasPrefix(name, "format-") {
			return fmt.Errorf("%s has %s, and this program reads only %s: %s", folder, name, formatMark, remedy(name))
		}
	}
	return nil
}

func remedy(mark string) string {
	if format, _ := strconv.Atoi(strings.TrimPrefix(mark, "format-")); format > DataFormat {
		return "upgrade it"
	}
	return "run the version that wrote it"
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
