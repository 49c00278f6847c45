package api

import (
	"slices"

	"example.com/relay/protocol"
)

// A reader whose cursor may be a lost change's resumes from where the eras part. Between there and the new era's first
// cursor may lie a tail: changes that the ledger has kept, though lost ones had the same cursors. A reader resumes by
// the highest cursor that it has seen, which those would never raise. So a stream tells them under the unused
// cursors just below the new era's, from which a reader can resume exactly.

// tailShift is how far up an era's tail is moved. It is zero if the unused cursors are too few.
func tailShift(e *protocol.Era) uint64 {
	if !e.Restored() || e.Last <= e.Kept.Cursor || e.Cursor <= e.Last || e.Last-e.Kept.Cursor > (e.Cursor-e.Last)/2 {
		return 0
	}
	return e.Cursor - e.Last
}

// toldAs returns the cursor under which a stream tells a change.
func toldAs(eras protocol.Lineage, cursor uint64) uint64 {
	for _, e := range slices.Backward(eras) {
		if e.Kept.Cursor < cursor && cursor <= e.Last {
			return cursor + tailShift(&e)
		}
	}
	return cursor
}

// resumeAfter returns the cursor in the ledger's history that a stream must go on from, given one that a stream has told.
func resumeAfter(eras protocol.Lineage, told uint64) uint64 {
	for i, e := range slices.Backward(eras) {
		if shift := tailShift(&e); shift > 0 && e.Kept.Cursor+shift < told && told <= e.Cursor {
			return told - shift
		}
		told = eras[i : i+1].Resume(told)
	}
	return told
}

// nearShare is how much of the unused cursors below an era, from the bottom, the era before may have given to lost changes.
// Those cursors number about the microseconds of that era's life, so this allows for 62,500 changes a second throughout.
const nearShare = 16

// abandonedAt is for a cursor that no era of the lineage can have given out. It is from an era that some restore gave up.
// By a wrong clock that may have been any of the restores so far, so its reader surely has only what all of those kept.
func abandonedAt(eras protocol.Lineage, told uint64) (kept uint64, abandoned bool) {
	kept = told
	for _, e := range eras {
		if !e.Restored() {
			continue
		}
		kept = min(kept, e.Kept.Cursor)
		if e.Last < told && told < e.Cursor {
			inTail := tailShift(&e) > 0 && e.Kept.Cursor+tailShift(&e) < told
			return kept, !inTail && told-e.Last > (e.Cursor-e.Last)/nearShare
		}
	}
	return kept, false
}
