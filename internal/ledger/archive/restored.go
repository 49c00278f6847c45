package archive

import (
	"errors"
	"io/fs"
	"slices"

	"example.com/relay/internal/segment"
	"example.com/relay/protocol"
)

// clipVolumes ends each volume before what the first of some eras may have given up. The others are those that followed.
//
// The end of a backup's log may never have been committed. The lost history then gave the same cursors to other changes.
func clipVolumes(shelf *segment.Archive, volumes []segment.Volume, eras protocol.Lineage, exact bool) error {
	e := eras[0]
	if !e.Restored() {
		return nil
	}
	var older []*segment.Volume
	superseded := e.Last // Beyond this, a volume that was sealed since the restore has that end.
	for i := range volumes {
		v := &volumes[i]
		if e.Last < v.Last && v.Last <= e.Cursor {
			v.Last = e.Kept.Cursor
		}
		if v.Last <= e.Kept.Cursor || v.After >= e.Last {
			continue
		}
		sealedIn, told, err := shelf.EraOf(*v)
		switch {
		case v.Last > e.Cursor, slices.ContainsFunc(eras, func(since protocol.Era) bool { return since.ID.String() == sealedIn }):
			superseded = min(superseded, max(v.After, e.Kept.Cursor))
		case told && exact: // The backup had the rest in its log, so that is sealed anew.
			v.Last = e.Kept.Cursor
		case err == nil, errors.Is(err, segment.ErrDamaged), errors.Is(err, fs.ErrNotExist):
			older = append(older, v)
		default:
			return err
		}
	}
	// They are not simply left out: a lost window may have been widened over history that only they have.
	for _, v := range older {
		v.Last = min(v.Last, superseded)
	}
	return nil
}
