package frail

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	ledgerstore "example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
	notarystore "example.com/relay/internal/notary/store"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A keeper opens a node's files and checks the numbered values in them. It
// returns how many there are, and a way to add the next one durably.
type keeper func(disk vfs.FS, dir string) (count uint64, add func(n uint64))

var keepers = map[string]keeper{"replica": openReplica, "notary": openNotary, "segments": segments(400, 1), "spills": segments(200<<10, 4)}

// value is from a few bytes to many of Pebble's blocks long.
func value(n uint64) []byte {
	random := rand.New(rand.NewPCG(n, 0))
	return bytes.Repeat(key(n), 1+random.IntN(1<<random.IntN(16)))
}

func key(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func expect(n uint64, found []byte) {
	if !bytes.Equal(found, value(n)) {
		panic(fmt.Sprintf("value %d has changed", n))
	}
}

// openReplica keeps values in the log, and moves every three of them to a checkpoint.
func openReplica(disk vfs.FS, dir string) (count uint64, add func(uint64)) {
	state := must(ledgerstore.Open(disk, filepath.Join(dir, "state")))
	for _, found := range state.Live {
		count++
		expect(count, found)
	}
	if check(state.Err()); count != state.Mark().Index {
		panic(fmt.Sprintf("a checkpoint at %d has %d values", state.Mark().Index, count))
	}
	log := must(raftlog.Open(disk, dir, raftlog.Position{Index: count, Term: state.Mark().Term}))
	for count < log.End().Index {
		count++
		expect(count, log.Entry(count).Data)
	}
	return count, func(n uint64) {
		if saved := state.Mark().Index; n-saved > 3 {
			var changes []ledgerstore.Pair
			for i := saved + 1; i < n; i++ {
				changes = append(changes, ledgerstore.Pair{Key: key(i), Value: value(i)})
			}
			mark := ledgerstore.Mark{Index: n - 1, Term: 1}
			check(state.Checkpoint(mark)(changes))
			state.Saved(mark)
			log.Checkpointed(raftlog.Position{Index: n - 1, Term: 1})
		}
		log.Append(raftlog.Raft(n-1, []raftlog.Entry{{Term: 1, Data: value(n)}}))
		check(log.Sync()())
		log.Done()
	}
}

// segments keeps each value in some records, with a checkpoint of their own. All but the last of them are followed by a spill.
func segments(size, copies uint64) keeper {
	return func(disk vfs.FS, dir string) (uint64, func(uint64)) {
		count, add := openSegments(disk, dir, size, copies)
		return count / copies, func(n uint64) {
			for i := range copies {
				add((n-1)*copies + i + 1)
			}
		}
	}
}

func openSegments(disk vfs.FS, dir string, size, copies uint64) (count uint64, add func(uint64)) {
	state := must(ledgerstore.Open(disk, filepath.Join(dir, "state")))
	state.SetLimits(segment.Limits{Bytes: size, Span: time.Hour})
	slot := func(n uint64) protocol.Slot { return protocol.SlotOf("1", fmt.Sprint(n)) }
	for r := range state.History("1", 0, false) {
		count++
		expect(count, r.Note)
		expect(count, state.Find(slot(count).On("")).Route.Stub)
	}
	if check(state.Err()); count != state.Mark().Cursor {
		panic(fmt.Sprintf("a checkpoint at %d has %d records", state.Mark().Cursor, count))
	}
	return count, func(n uint64) {
		at := protocol.Instant(0).Add(time.Duration(n%copies) * time.Minute) // So that it ends the block before.
		state.Add(&protocol.Escrow{ID: slot(n).On(""), Cursor: n, SettledAt: at, Prepare: protocol.Prepare{Slot: slot(n), Note: value(n), Route: protocol.Route{Stub: value(n)}}})
		if n%copies != 0 {
			if spill, _ := state.Spill(); spill != nil {
				check(spill())
			}
			return
		}
		check(state.Checkpoint(ledgerstore.Mark{Cursor: n})(nil))
		state.Saved(ledgerstore.Mark{Cursor: n})
	}
}

func openNotary(disk vfs.FS, dir string) (count uint64, add func(uint64)) {
	s := must(notarystore.Open(disk, filepath.Join(dir, "store"), func(err error) { panic(err) }))
	s.Scan([]byte{0}, func(found []byte) {
		count++
		expect(count, found)
	})
	return count, func(n uint64) {
		s.Write(notarystore.Change{Key: key(n), Value: value(n)})
		s.Write(notarystore.Change{Key: []byte("scratch"), Value: value(n + 1)})
		check(s.Sync())
	}
}

// live is a process's whole life. It prints how many values it found, and then
// the number of each that it confirms, until the power fails before some write or sync.
func live(kind, dir string, writes int64) {
	var done atomic.Int64
	disk := errorfs.Wrap(must(New(filepath.Join(dir, "notes"))), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && done.Add(1) > writes {
			check(syscall.Kill(os.Getpid(), syscall.SIGKILL))
			select {}
		}
		return nil
	}))
	for n, add := keepers[kind](disk, dir); ; add(n) {
		fmt.Println(n)
		n++
	}
}

func TestMain(m *testing.M) {
	if len(os.Args) == 5 && os.Args[1] == "live" {
		live(os.Args[2], os.Args[3], must(strconv.ParseInt(os.Args[4], 10, 64)))
	}
	os.Exit(m.Run())
}

// Each seed cuts the power again and again, during recovery too. A store that
// calls itself corrupt fails the test, since its node would throw it away.
func TestStoresSurviveTornWrites(t *testing.T) {
	slow.Test(t)
	seeds := uint64(10)
	if slow.Wanted() {
		seeds = 100
	}
	for kind := range keepers {
		for seed := range seeds {
			t.Run(fmt.Sprint(kind, "/", seed), func(t *testing.T) {
				t.Parallel()
				dir, random, confirmed := t.TempDir(), rand.New(rand.NewPCG(seed, 0)), 0
				for life := range 12 {
					writes := random.IntN(40 << random.IntN(4))
					child := exec.Command(os.Args[0], "live", kind, dir, strconv.Itoa(writes))
					child.Stderr = t.Output()
					out, err := child.Output()
					if child.ProcessState == nil || child.ProcessState.Exited() {
						t.Fatalf("life %d ended by itself: %v", life, err)
					}
					for _, line := range strings.Fields(string(out)) {
						n := must(strconv.Atoi(line))
						if n < confirmed {
							t.Fatalf("life %d found %d values, and %d were confirmed", life, n, confirmed)
						}
						confirmed = n
					}
					t.Logf("after %d writes: %+v", writes, must(Crash(filepath.Join(dir, "notes"), random)))
				}
			})
		}
	}
}
