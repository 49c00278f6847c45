package migrate

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const stateDir = "/replica/state"

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// oldStore has three records under each seal, one held escrow, and a record that an unfinished copy left beyond its mark.
func oldStore(t *testing.T) (disk *memdisk.Disk, whole []protocol.Escrow) {
	disk = memdisk.New()
	db, err := files.OpenPebble(disk, stateDir, &pebble.Options{DisableWAL: true, Logger: quiet{pebble.DefaultLogger}})
	succeed(t, err)
	set := func(key []byte, v wire.Value) { succeed(t, db.Set(key, wire.Encode(v), pebble.NoSync)) }
	for i := range uint64(13) {
		e := protocol.Escrow{State: protocol.Executed, Cursor: i + 1, SettledAt: protocol.Instant(1 + i/3)}
		e.Slot, e.Note, e.Route = protocol.SlotOf("1", fmt.Sprint(i)), []byte{1}, protocol.Route{Origin: "w", Letters: [][]byte{{2}}}
		e.ID, e.Certificate = e.On("L"), &protocol.Certificate{Seal: protocol.Seal{Height: i / 3}, Path: []protocol.Hash{{byte(i)}}}
		r := oldRecord{Version: 1, Escrow: oldEscrow(e)}
		if i%3 > 0 {
			r.Escrow.Certificate, r.SealAt, r.Path = nil, i/3*3+1, e.Certificate.Path
		}
		set(binary.BigEndian.AppendUint64([]byte{oldHistoryKeys}, e.Cursor), &r)
		whole = append(whole, e)
	}
	set([]byte(oldHeldKeys+"1"), &oldHeld{1, oldEscrow(whole[0])})
	set([]byte(markKey), &oldMark{1, store.Mark{Index: 5, Cursor: 12}})
	succeed(t, errors.Join(db.Flush(), db.Close()))
	return disk, whole[:12]
}

func wantConverted(t *testing.T, disk vfs.FS, whole []protocol.Escrow) {
	t.Helper()
	succeed(t, convertHistoryIn(disk, stateDir, "L", sameGenesis))
	s, err := store.Open(disk, stateDir)
	succeed(t, err)
	var got []protocol.Escrow
	for r := range s.History("1", 0, false) {
		r.Certificate = s.Certificate(r)
		if got = append(got, r.Escrow); s.Used(r.ID) == 0 {
			t.Fatalf("the key of record %d would be forgotten with it", r.Cursor)
		}
	}
	var held protocol.Escrow
	for _, value := range s.Live {
		s.Decode(value, &held)
	}
	if !reflect.DeepEqual(got, whole) || !reflect.DeepEqual(held, whole[0]) || s.Mark().Index != 5 {
		t.Fatalf("it holds %+v, and has settled %+v", held, got)
	}
	succeed(t, s.Close())
}

func TestTheHistoryIsConvertedThoughThePowerIsCutAtAnyStep(t *testing.T) {
	defer func(n int) { recordsPerStep = n }(recordsPerStep)
	recordsPerStep = 4
	disk, whole := oldStore(t)
	var mu sync.Mutex
	var cuts []*memdisk.Disk
	random := rand.New(rand.NewPCG(1, 0))
	succeed(t, convertHistoryIn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(cuts) % 3 * 50, RNG: random}))
		}
		return nil
	})), stateDir, "L", sameGenesis))
	for _, cut := range append(cuts, disk) {
		wantConverted(t, cut, whole)
	}
}

// These are the golden vectors of the last release of format 3.
func TestTheOldLayoutsAreThoseThatWereReleased(t *testing.T) {
	for name, into := range map[string]wire.Value{"held": new(oldHeld), "record": new(oldRecord)} {
		text, err := os.ReadFile("testdata/" + name + ".hex")
		succeed(t, err)
		data, err := hex.DecodeString(strings.TrimSpace(string(text)))
		succeed(t, errors.Join(err, wire.Decode(data, into)))
	}
}

func TestADamagedHistoryIsLeftForItsOperatorToMend(t *testing.T) {
	disk, whole := oldStore(t)
	names, _ := disk.List(stateDir)
	path := stateDir + "/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	flip := func() {
		data, err := files.Read(disk, path)
		data[100] ^= 1
		succeed(t, errors.Join(err, files.Replace(disk, path, data)))
	}
	flip()
	succeed(t, convertHistoryIn(disk, stateDir, "L", sameGenesis))
	if _, err := store.Open(disk, stateDir); !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("opening it gives %v", err)
	}
	if flip(); !errors.Is(convertHistoryIn(disk, stateDir, "M", sameGenesis), errOtherLedger) {
		t.Error("it is converted as another ledger's")
	}
	wantConverted(t, disk, whole)
}

func sameGenesis(old protocol.Hash) (protocol.Hash, error) { return old, nil }
