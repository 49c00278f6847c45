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
