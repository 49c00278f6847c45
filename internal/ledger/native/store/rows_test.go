package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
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
		if reader.Row([]byte("never")) != nil {
			t.Fatal("a row comes from nowhere")
		}
		if reader.Saved(mark); rows(reader) != fmt.Sprintf("kept=%d ", round) {
			t.Fatalf("in round %d the rows are %s", round, rows(reader))
		}
		if string(reader.Row([]byte("kept"))) != fmt.Sprint(round) || reader.Row([]byte("saved")) != nil {
			t.Fatalf("in round %d a row is looked up as it was before the snapshot", round)
		}
	}
}

// Their keys are known, given up when there are too many, and listed again once there are few.
func TestRowsAreFoundHoweverManyThereAre(t *testing.T) {
	disk, random, want := vfs.NewMem(), rand.New(rand.NewPCG(1, 2)), map[string]string{}
	s, err := Open(disk, "/state")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = s.Close() }()
	change := func(keys int, value string) {
		key := fmt.Sprint(random.IntN(keys))
		if got := string(s.Row([]byte(key))); got != want[key] {
			t.Fatalf("row %s is %q, and not %q", key, got, want[key])
		}
		want[key] = value
		s.SetRow([]byte(key), []byte(value))
	}
	save := func() {
		mark := Mark{Index: s.Mark().Index + 1}
		job := s.Checkpoint(mark)
		change(100, "during")
		if err := job(nil); err != nil {
			t.Fatal(err)
		}
		s.Saved(mark)
	}
	few := func(rounds int, known bool) {
		t.Helper()
		for range rounds {
			for i := range 100 {
				change(200, []string{"", "one", "two"}[i%3])
			}
			save()
		}
		if (s.rows.keys.all != nil) != known {
			t.Fatalf("that the keys are known is not %v", known)
		}
	}
	few(3, true)
	for range 2 * mostKnown {
		change(4*mostKnown, "many")
	}
	few(listEvery+1, false)
	for key := range want {
		s.SetRow([]byte(key), nil)
	}
	clear(want)
	few(listEvery+1, true)

	mark := Mark{Index: s.Mark().Index + 1}
	if err := errors.Join(s.Checkpoint(mark)(nil), s.Close()); err != nil {
		t.Fatal(err)
	}
	if s, err = Open(disk, "/state"); err != nil {
		t.Fatal(err)
	}
	few(1, true)
}
