package localcopy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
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

func TestAWriteWakesTheCoreOnlyIfAnotherWaits(t *testing.T) {
	var j Jotter
	var out node.Outbox
	disk := vfs.NewCrashableMem()
	j.Open(disk, "notes", 1000)
	round := func(now protocol.Instant, records ...string) (jobs []node.Job) {
		for _, r := range records {
			j.Add([]byte(r))
		}
		j.Ready(now, &out)
		return slices.Clone(out.Take().Jobs)
	}
	if result, _ := round(1, "one")[0](); result != nil {
		t.Error("the core was woken for nothing")
	}
	second := round(2, "two")
	if len(round(3, "three")) > 0 {
		t.Fatal("two jobs write at once")
	}
	result, _ := second[0]()
	result.(Done)()
	_, _ = round(4)[0]()
	if all := run(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})); all != "[one two three]" {
		t.Errorf("after a kill it has %s", all)
	}
	_, _ = round(protocol.Instant(5).Add(syncEvery))[0]()
	if all := run(disk.CrashClone(vfs.CrashCloneCfg{})); all != "[one two three]" || j.file != nil {
		t.Errorf("a second later, a power cut leaves %s", all)
	}
}
