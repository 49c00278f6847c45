package archive

import (
	"fmt"
	"log/slog"
)

// A seal from before format 4.2 names no history. All that ties its volume to this ledger is the store that it was
// found beside, or the peer or the operator that brought it. An archive that has outlasted its store has none of those.

// disown sets such volumes aside, in a job, so that they are fetched from the peers. It is given the lines of throughFile, and returns those that still hold.
func (k *Keeper) disown(v *View, had []span) ([]span, error) {
	if foreign := len(had) > 1 && had[1] != historyLine(v.Eras); !foreign && (len(had) != 1 || !k.Inherited) {
		return had, nil
	}
	folder := fmt.Sprint("unproven-", v.From)
	moved, err := k.shelf.SetAsideNameless(folder)
	if moved > 0 {
		slog.Warn("some volumes may be of another history, so they are set aside and fetched again: delete them afterwards, or move back any that are surely this ledger's",
			"volumes", moved, "folder", k.Disk.PathJoin(k.Folder, folder))
	}
	return nil, err
}
