package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
)

// A Report describes the closed segments in a folder that is sound.
type Report struct {
	segment.Report
	Whole bool // The folder has a whole replica, and not only its history.
}

// Verify reads all of a backup, of a stopped replica's data folder, or of a folder that has only closed segments. It changes nothing there.
func Verify(folder string) (r Report, err error) {
	if folder, err = Find(folder); err != nil {
		return r, err
	}
	for _, dir := range []string{filepath.Join(folder, currentDir), folder} {
		names, err := files.List(vfs.Default, dir)
		if hasHead := slices.Contains(names, headFile); hasHead || slices.Contains(names, stateDir) {
			r.Report, err = verifyReplica(dir, hasHead)
			r.Whole = true
		}
		if err != nil || r.Whole {
			return r, err
		}
	}
	if r.Report, err = ledger.VerifyHistory(vfs.Default, folder, nil); err == nil && r.Segments == 0 {
		err = fmt.Errorf("%s has no ledger's history", folder)
	}
	return r, err
}

func verifyReplica(dir string, hasHead bool) (r segment.Report, err error) {
	if hasHead {
		head, err := readHead(dir)
		if err == nil {
			err = head.check(dir)
		}
		if err != nil {
			return r, err
		} else if head.complete { // Each byte is as it was when the backup opened it.
			return ledger.VerifyHistory(vfs.Default, filepath.Join(dir, historyDir), nil)
		}
	}
	scratch, err := os.MkdirTemp("", "relay-verify-")
	if err != nil {
		return r, err
	}
	if err = borrow(dir, scratch); err == nil {
		r, err = ledger.CheckCopy(vfs.Default, scratch)
	}
	if err != nil {
		err = errors.New(strings.ReplaceAll(err.Error(), filepath.Join(scratch, currentDir), dir))
	}
	return r, errors.Join(err, os.RemoveAll(scratch))
}
