package localcopy

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
)

// run is a process that adds some records, and returns all that it then reads.
func run(disk vfs.FS, records ...string) (all string) {
	var j Jotter
	var out node.Outbox
	j.Open(disk, "notes", 35)
	for _, r := range records {
		j.Add([]byte(r))
	}
	j.Read(func([]byte) bool { return true }, func(found [][]byte) { all = fmt.Sprintf("%s", found) })
	j.Ready(1, &out)
	done, _ := out.Take().Jobs[0]()
	done.(Done)()
	return all
}

func TestTheLatestRecordsOutlastRestarts(t *testing.T) {
	disk, all := vfs.NewMem(), ""
	for i := range 9 {
		all = run(disk, fmt.Sprint(i))
	}
	if all != "[4 5 6 7 8]" {
		t.Error(all)
	}
}

func TestATornRecordHidesNoOther(t *testing.T) {
	for torn := 1; torn < headerSize+3; torn++ {
		disk := vfs.NewMem()
		run(disk, "one", "two")
		data, _ := files.Read(disk, "notes")
		if err := files.Replace(disk, "notes", data[:len(data)-torn]); err != nil {
			t.Fatal(err)
		}
		if all := run(disk, "three"); all != "[one three]" {
			t.Errorf("with %d bytes gone, it reads %s", torn, all)
		}
	}
}
