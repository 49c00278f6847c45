package archive

import (
	"example.com/relay/internal/storage/segment"
)

// mostChanges is far more than one volume can have. A restore passes over a cursor for each microsecond,
// so this shows an era's beginning where a seal of format 4.2 does not name it.
const mostChanges = 1 << 32

// clip ends each volume before what one era may have given up.
//
// The end of a backup's log may never have been committed. The lost history then gave the same cursors to other changes.
// The backup had all that end at hand, so the restored ledger seals it anew, and a volume from before counts only up to it.
func (v *View) clip(shelf *segment.Archive, volumes []segment.Volume, era int) error {
	e := v.Eras[era]
	if !e.Restored() {
		return nil
	}
	sure, recorded := v.sure(era)
	var vouched []*segment.Volume
	superseded := e.Last // Beyond this, a volume that was sealed since the restore has that end.
	for i := range volumes {
		one := &volumes[i]
		if e.Last < one.Last && one.Last <= e.Cursor {
			if era > 0 && one.Last > max(one.After, v.Eras[era-1].Cursor)+mostChanges {
				one.Last = one.After // It leaps to the cursors of an abandoned era, which may have branched off long before ours.
			} else {
				one.Last = sure
			}
		}
		if one.Last <= sure || one.After >= e.Last {
			continue
		}
		switch p, err := v.proofOf(shelf, *one); {
		case err != nil:
			return err
		case p.era >= era:
			superseded = min(superseded, max(one.After, sure))
		case p.vouched >= era && !recorded:
			vouched = append(vouched, one)
		default:
			one.Last = sure
		}
	}
	for _, one := range vouched {
		one.Last = min(one.Last, superseded)
	}
	return nil
}

// sure is the cursor up to which an era's backup was surely committed. An earlier release's restore did not record that.
// Its Kept then stands in, which is too low if the lost window was widened.
func (v *View) sure(era int) (cursor uint64, recorded bool) {
	if cursor, recorded = v.Committed[v.Eras[era].ID]; recorded {
		return cursor, true
	}
	return v.Eras[era].Kept.Cursor, false
}
