package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/archive"
	"example.com/relay/internal/notary/statesync"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A notary lacks a few pieces of pages, and each link to it carries 600 kbit/s.
// It is given twice the time that one link needs for them.
func TestANotarysSnapshotCrossesASlowLine(t *testing.T) {
	bugs.Open(t, 937, bugs.Always)
	const bytesPerSecond, behind = 75_000, 3
	crossing := func(size int) time.Duration { return time.Duration(size) * time.Second / bytesPerSecond }
	committee, names := &protocol.Committee{Members: make([]protocol.Member, 4)}, []string{"n0", "n1", "n2", "n3"}
	var (
		reach = statesync.Position{Height: statesync.Every}
		disks [4]*memstore.Store
		syncs [4]*statesync.Sync
		outs  [4]node.Outbox
	)
	for i := range names {
		disks[i] = memstore.New()
		member := statesync.Member{Committee: committee, Names: names, Place: i, Read: func([]byte) (statesync.Position, error) { return reach, nil }}
		syncs[i], _ = statesync.Open(member, disks[i], &flow.Limit{PerSecond: 1 << 30, Burst: 1 << 30}, &outs[i])
	}
	size := 0
	for size < 3*statesync.MaxPiece {
		reach.Pages++
		p := &archive.Page{Number: reach.Pages, Previous: reach.Last, Lines: make([]archive.Line, 200)}
		reach.Last, size = p.Digest(), size+len(wire.Encode(p))
		for _, disk := range disks[:behind] {
			archive.Open(disk, committee.ID()).File(p)
		}
	}
	for _, s := range syncs[:behind] {
		s.Save(1, reach.Height, []byte("the count"))
	}

	type parcel struct {
		due   protocol.Instant
		piece *statesync.Piece
	}
	var (
		lines [behind][]parcel
		busy  [behind]protocol.Instant
	)
	const start = protocol.Instant(1)
	for now := start; now.Sub(start) < 2*crossing(size); now = now.Add(10 * time.Millisecond) {
		syncs[behind].Start(now) // As the log does, whenever a restore has been given up.
		syncs[behind].Ready(now, statesync.Position{})
		for _, e := range outs[behind].Take().Send {
			syncs[slices.Index(names, e.To)].Fetched(behind, e.Message.(*statesync.Fetch))
		}
		for i := range lines {
			syncs[i].Ready(now, reach)
			for _, e := range outs[i].Take().Send {
				busy[i] = max(busy[i], now).Add(crossing(len(wire.EncodeMessage(e.Message))))
				lines[i] = append(lines[i], parcel{busy[i], e.Message.(*statesync.Piece)})
			}
			for ; len(lines[i]) > 0 && lines[i][0].due <= now; lines[i] = lines[i][1:] {
				if syncs[behind].Piece(now, statesync.Position{}, i, lines[i][0].piece).Restored != nil {
					return
				}
			}
		}
	}
	t.Errorf("a snapshot that one link carries in %v is not whole after twice that", crossing(size))
}
