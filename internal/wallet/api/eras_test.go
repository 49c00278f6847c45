package api

import (
	"slices"
	"testing"

	"example.com/relay/protocol"
)

// A reader takes one change at each call, and resumes by the highest cursor that it has seen.
func TestAReaderGetsEveryChangeThatItMayLackOnceFromAnyCursor(t *testing.T) {
	eras := protocol.Lineage{
		{},
		{Kept: protocol.Head{Cursor: 3}, Last: 6, Cursor: 1000, Began: 1},
		{Kept: protocol.Head{Cursor: 1002}, Last: 1002, Cursor: 2000, Began: 2},
		{Kept: protocol.Head{Cursor: 2001}, Last: 2003, Cursor: 3000, Began: 3},
	}
	history := []uint64{1, 2, 3, 4, 5, 6, 1001, 1002, 2001, 2002, 2003, 3001}
	for seen, first := range map[uint64]uint64{
		0: 1, 3: 4, 1001: 1002, 2001: 2002, // These are sure.
		5: 4, 6: 4, 2003: 2002, // A lost change may have had these too,
		7: 4, 500: 4, 1003: 2001, 2004: 2002, // and only lost ones these.
	} {
		var got []uint64
		for highest := seen; len(got) <= len(history); {
			next, _ := slices.BinarySearch(history, resumeAfter(eras, highest)+1)
			if next == len(history) {
				break
			}
			got, highest = append(got, history[next]), max(highest, toldAs(eras, history[next]))
		}
		if want := history[slices.Index(history, first):]; !slices.Equal(got, want) {
			t.Errorf("from %d it gets %v, want %v", seen, got, want)
		}
	}
}

func TestOnlyACursorOfAnAbandonedEraGoesBackOverEveryRestore(t *testing.T) {
	eras := protocol.Lineage{
		{},
		{Kept: protocol.Head{Cursor: 3}, Last: 6, Cursor: 1000, Began: 1},
		{Kept: protocol.Head{Cursor: 1002}, Last: 1004, Cursor: 2000, Began: 2},
	}
	for told, want := range map[uint64]bool{
		0: false, 5: false, 1000: false, 1001: false, 1004: false, 2000: false, 2001: false, // These are the lineage's own,
		1005: false, 1060: false, // these its lost changes',
		999: false, 1999: false, // and these its tails'.
		500: true, 1100: true, 1998: true,
	} {
		if kept, abandoned := abandonedAt(eras, told); abandoned != want || abandoned && kept != 3 {
			t.Errorf("%d is abandoned: %v, at %d", told, abandoned, kept)
		}
	}
}
