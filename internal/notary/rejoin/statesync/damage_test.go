package statesync

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Each of the three sources has one flipped bit, in a different old page.
func TestASnapshotIsPiecedTogetherFromDamagedStores(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var (
		pages []*archive.Page
		reach = Position{Height: Every}
	)
	for reach.Pages < 20 {
		reach.Pages++
		p := &archive.Page{Number: reach.Pages, Previous: reach.Last, Lines: make([]archive.Line, 200)}
		pages, reach.Last = append(pages, p), p.Digest()
	}
	committee, names := &protocol.Committee{Members: make([]protocol.Member, 4)}, []string{"n0", "n1", "n2", "n3"}
	var (
		stores [4]*store.Pebble
		syncs  [4]*Sync
		outs   [4]node.Outbox
	)
	for i := range names {
		disk := vfs.NewMem()
		open := func() *store.Pebble {
			s, err := store.Open(disk, "store", func(err error) { t.Errorf("the store of n%d fails: %v", i, err) })
			check(err)
			return s
		}
		if i < 3 {
			s := open()
			for _, p := range pages {
				archive.Open(s, committee.ID()).File(p)
			}
			check(s.Sync())
			s.Close()
			open().Close() // Which moves them into a table.
			tables, _ := disk.List("store")
			for _, name := range tables {
				data, _ := files.Read(disk, "store/"+name)
				if at := bytes.Index(data, wire.Encode(pages[5*i+3])); at >= 0 && strings.HasSuffix(name, ".sst") {
					data[at] ^= 1
					check(files.Replace(disk, "store/"+name, data))
				}
			}
		}
		stores[i] = open()
		defer stores[i].Close()
		member := Member{committee, names, i, func([]byte) (Position, error) { return reach, nil }}
		syncs[i], _ = Open(member, stores[i], &flow.Limit{PerSecond: 1 << 30, Burst: 1 << 30}, &outs[i])
		if i < 3 {
			syncs[i].Save(1, reach, []byte("the count"))
		}
	}

	now, restored := protocol.Instant(1), false
	syncs[3].Start(now)
	for ; !restored && !t.Failed(); now = now.Add(time.Millisecond) {
		if now.Sub(1) > time.Minute {
			t.Fatal("the snapshot is never whole")
		}
		restored = exchange(now, names, syncs[:], outs[:])
	}
	for i, s := range stores {
		missing := 0
		for _, p := range pages { // As ledgers may ask for any.
			if archive.Open(s, committee.ID()).Load(p.Number) == nil {
				missing++
			}
		}
		if damaged := i < 3; s.Damaged() != damaged || (missing > 0) != damaged {
			t.Errorf("n%d lacks %d pages, and says that it is damaged: %v", i, missing, s.Damaged())
		}
	}
}

// Every source lacks every third page, so no piece is whole.
func TestARestoreGoesOnWhileShortPiecesBringPages(t *testing.T) {
	committee, names := &protocol.Committee{Members: make([]protocol.Member, 4)}, []string{"n0", "n1", "n2", "n3"}
	var (
		reach = Position{Height: Every}
		disks [4]*memstore.Store
		syncs [4]*Sync
		outs  [4]node.Outbox
	)
	for i := range names {
		disks[i] = memstore.New()
		member := Member{committee, names, i, func([]byte) (Position, error) { return reach, nil }}
		syncs[i], _ = Open(member, disks[i], &flow.Limit{PerSecond: 1 << 30, Burst: 1 << 30}, &outs[i])
	}
	for reach.Pages < 60 {
		reach.Pages++
		p := &archive.Page{Number: reach.Pages, Previous: reach.Last}
		reach.Last = p.Digest()
		for i, disk := range disks[:3] {
			if int(p.Number)%3 != i {
				archive.Open(disk, committee.ID()).File(p)
			}
		}
	}
	for _, source := range syncs[:3] {
		source.Save(1, reach, []byte("the count"))
	}
	for now := protocol.Instant(1); now.Sub(1) < time.Minute; now = now.Add(time.Millisecond) {
		syncs[3].Start(now) // As the log has it do, whenever it has given up.
		if exchange(now, names, syncs[:], outs[:]) {
			return
		}
	}
	t.Fatal("the snapshot is never whole")
}

// exchange runs a round of each member, and reports whether the last has restored a snapshot.
func exchange(now protocol.Instant, names []string, syncs []*Sync, outs []node.Outbox) (restored bool) {
	for from := range syncs {
		syncs[from].Ready(now, Position{})
		for _, e := range outs[from].Take().Send {
			switch m := e.Message.(type) {
			case *Fetch:
				syncs[slices.Index(names, e.To)].Fetched(from, m)
			case *Piece:
				restored = restored || syncs[3].Piece(now, Position{}, from, m).Restored != nil
			}
		}
	}
	return restored
}
