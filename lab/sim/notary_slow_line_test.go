package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A notary lacks a few pieces of pages, and each link to it carries 600 kbit/s.
// It is given twice the time that one link needs for them.
func TestANotarysSnapshotCrossesASlowLine(t *testing.T) {
	slow.Medium(t)
	snapshotLine{bytesPerSecond: 75_000, pieces: 3}.restore(t, 2)
}

// The first tries are given up before any piece has come.
func TestANotarysSnapshotCrossesAModem(t *testing.T) {
	slow.Medium(t)
	snapshotLine{bytesPerSecond: 7_000, pieces: 8}.restore(t, 2)
}

func TestANotarysSnapshotOutlivesLostPieces(t *testing.T) {
	slow.Medium(t)
	sent := 0
	snapshotLine{bytesPerSecond: 75_000, pieces: 8, meddle: func(_ int, p *statesync.Piece) time.Duration {
		if len(p.Data) > 0 && p.Page != 0 {
			if sent++; sent%4 != 0 && sent < 8 {
				p.Fetch = statesync.Fetch{Height: 1} // It answers nothing that was asked.
			}
		}
		return 0
	}}.restore(t, 2)
}

// Each member in turn is the liar, on lines that carry a piece in two seconds.
func TestALiarCannotHoldANotarysSnapshotWithATrickle(t *testing.T) {
	slow.Heavy(t)
	for liar := range 3 {
		var late time.Duration
		for name, trick := range map[string]func(*statesync.Piece) time.Duration{
			"a page at a time":     func(p *statesync.Piece) time.Duration { p.Data = p.Data[:1]; return 0 },
			"a page, just in time": func(p *statesync.Piece) time.Duration { p.Data = p.Data[:1]; return 400 * time.Millisecond },
			"ever later":           func(*statesync.Piece) time.Duration { late += late/2 + 100*time.Millisecond; return late },
		} {
			t.Run(name, func(t *testing.T) {
				snapshotLine{bytesPerSecond: 500_000, pieces: 16, meddle: func(from int, p *statesync.Piece) time.Duration {
					if from != liar || len(p.Data) == 0 {
						return 0
					}
					return trick(p)
				}}.restore(t, 2)
			})
		}
	}
}

// A snapshotLine is the links from three members to one that lacks some pieces of pages.
type snapshotLine struct {
	bytesPerSecond, pieces int
	// meddle may change a piece, and returns for how long its sender holds it back.
	meddle func(from int, p *statesync.Piece) time.Duration
}

// restore fails unless that takes less than some multiple of the time that one link needs.
func (line snapshotLine) restore(t *testing.T, times time.Duration) {
	const behind = 3
	crossing := func(size int) time.Duration {
		return time.Duration(size) * time.Second / time.Duration(line.bytesPerSecond)
	}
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
	for size < line.pieces*statesync.MaxPiece {
		reach.Pages++
		p := &archive.Page{Number: reach.Pages, Previous: reach.Last, Lines: make([]archive.Line, 200)}
		reach.Last, size = p.Digest(), size+len(wire.Encode(p))
		for _, disk := range disks[:behind] {
			archive.Open(disk, committee.ID()).File(p)
		}
	}
	for _, s := range syncs[:behind] {
		s.Save(1, reach, []byte("the count"))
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
	for now := start; now.Sub(start) < times*crossing(size); now = now.Add(10 * time.Millisecond) {
		syncs[behind].Start(now) // As the log does, whenever a restore has been given up.
		syncs[behind].Ready(now, statesync.Position{})
		for _, e := range outs[behind].Take().Send {
			syncs[slices.Index(names, e.To)].Fetched(behind, e.Message.(*statesync.Fetch))
		}
		for i := range lines {
			syncs[i].Ready(now, reach)
			for _, e := range outs[i].Take().Send {
				var held time.Duration
				if line.meddle != nil {
					held = line.meddle(i, e.Message.(*statesync.Piece))
				}
				busy[i] = max(busy[i], now.Add(held)).Add(crossing(len(wire.EncodeMessage(e.Message))))
				lines[i] = append(lines[i], parcel{busy[i], e.Message.(*statesync.Piece)})
			}
			for ; len(lines[i]) > 0 && lines[i][0].due <= now; lines[i] = lines[i][1:] {
				if syncs[behind].Piece(now, statesync.Position{}, i, lines[i][0].piece).Restored != nil {
					t.Logf("it took %v, and one link needs %v", now.Sub(start), crossing(size))
					return
				}
			}
		}
	}
	t.Errorf("a snapshot that one link carries in %v is not whole after %d times that", crossing(size), times)
}
