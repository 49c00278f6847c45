package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"example.com/relay/internal/files"
)

// A seal from before format 4.2 names no history. All that ties its volume to this ledger is the store that it was
// found beside, or the peer or the operator that brought it. An archive that has outlasted its store has none of those.

// disown sets such volumes aside, in a job, so that they are fetched from the peers. It is given Options.Inherited, and removes that file.
func (k *Keeper) disown(v *View, mark string) error {
	had, err := k.readSpans(throughFile)
	if named := len(had) > 1; err == nil && (named && had[1] != historyLine(v.Eras) || !named && mark != "") {
		err = k.setAsideNameless(v, had)
	}
	if err != nil || mark == "" {
		return err
	}
	if err := k.Disk.Remove(mark); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return files.SyncDir(k.Disk, k.Disk.PathDir(mark))
}

func (k *Keeper) setAsideNameless(v *View, had []span) error {
	folder := fmt.Sprint("unproven-", v.From)
	moved, err := k.shelf.SetAsideNameless(folder)
	if moved > 0 {
		slog.Warn("some volumes may be of another history, so they are set aside and asked of the other replicas: move back any that are surely this ledger's, and delete none while the status says archive_lacks, since they may be the only copies",
			"volumes", moved, "folder", k.Disk.PathJoin(k.Folder, folder))
	}
	if err != nil {
		return err
	}
	return k.writeSpans(throughFile, had, []span{{}, historyLine(v.Eras)})
}
