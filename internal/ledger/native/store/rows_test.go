package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASnapshotReplacesEveryRow(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func() *Store {
		s, err := Open(vfs.NewMem(), "/state")
		check(err)
		t.Cleanup(func() { check(s.Close()) })
		return s
	}
	save := func(s *Store) {
		mark := Mark{Index: s.Mark().Index + 1}
		check(s.Checkpoint(mark)(nil))
		s.Saved(mark)
	}
	rows := func(s *Store) (all string) {
		for key, value := range s.RowsBeyond(nil) {
			all += fmt.Sprintf("%s=%s ", key, value)
		}
		backward := ""
		for key, value := range s.RowsBefore([]byte("z")) {
			backward = fmt.Sprintf("%s=%s ", key, value) + backward
		}
		if backward != all {
			t.Errorf("the rows are %s, and read backward %s", all, backward)
		}
		return all
	}
	source, reader := open(), open()
	receive := func() Mark {
		snapshot := source.Snapshot(reader.Reach())
		defer snapshot.Close()
		for {
			chunk := snapshot.Next(1)
			job, err := reader.Receive(&chunk)
			check(err)
			if check(job()); chunk.Last {
				return chunk.Mark
			}
		}
	}
	for round := range 3 { // Each bank takes its turn.
		source.SetRow([]byte("kept"), fmt.Append(nil, round))
		source.SetRow([]byte("deleted"), []byte("1"))
		save(source)
		reader.SetRow([]byte("saved"), []byte("1"))
		save(reader)
		reader.SetRow([]byte("unsaved"), []byte("1"))
		before := rows(reader)
		if receive(); rows(reader) != before {
			t.Fatalf("a snapshot that was given up has changed the rows to %s", rows(reader))
		}
		source.SetRow([]byte("deleted"), nil)
		save(source)
		mark := receive()
		check(reader.Install(mark)())
		if reader.Saved(mark); rows(reader) != fmt.Sprintf("kept=%d ", round) {
			t.Fatalf("in round %d the rows are %s", round, rows(reader))
		}
	}
}
