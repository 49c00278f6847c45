// Package space keeps a replica or a notary from filling its disk while it holds money.
// When free space runs short they refuse new work, and keep what is left for settling.
// docs/operations.md has the rules. Only Watch does I/O: the rest are parts for a core.
package space

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
)

const (
	// ReadEvery is how often a core gets a Reading. A node writes far less than its margin in that time.
	ReadEvery = 250 * time.Millisecond
	// maxFloor is the floor of any disk of 8 GiB or more. A smaller one keeps a part in floorPart.
	maxFloor  = 1 << 30
	floorPart = 8
)

// A Reading is an input: the bytes of the file system that holds a node's data. It is zero if they are not known.
type Reading struct{ Free, Total uint64 }

// Floor is what the disk keeps for settling alone.
func (r Reading) Floor() uint64 { return min(cmp.Or(r.Total/floorPart, maxFloor), maxFloor) }

// Low reports whether it is time to add space, though nothing is refused yet.
func (r Reading) Low() bool { return r.Total != 0 && r.Free < max(3*r.Floor(), r.Total/20) }

// lasts is how long a reading stands for the next ones. No node can write a floor's worth in ReadEvery.
func (r Reading) lasts() time.Duration {
	const spare, most = 4, 8
	return ReadEvery * time.Duration(min(max(r.Free/maxFloor, spare+1)-spare, most))
}

// Read takes a reading.
func Read(disk vfs.FS, dir string) Reading {
	usage, err := disk.GetDiskUsage(dir)
	if err != nil {
		return Reading{}
	}
	return Reading{usage.AvailBytes, usage.TotalBytes}
}

// Watch posts readings to a shell, until stop is called.
func Watch(ctx context.Context, shell *node.Shell, disk vfs.FS, dir string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	var latest atomic.Value
	latest.Store(Read(disk, dir))
	shell.Gauge, shell.GaugeEvery = latest.Load, ReadEvery
	running.Go(func() {
		for node.SleepInStep(ctx, latest.Load().(Reading).lasts()) {
			latest.Store(Read(disk, dir))
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// A Level says how far a disk has filled.
type Level uint8

// The levels, from the best.
const (
	Ample   Level = iota
	Short         // No new work. A margin of half the floor is left for what ends old work sooner.
	AtFloor       // Nothing but settling.
)

// A Gauge turns readings into a level, and tells the operator when that changes.
type Gauge struct {
	Level
	Last Reading
}

// Take takes a reading, and what the node may yet write for the work that it holds, which comes on top of the floor.
func (g *Gauge) Take(r Reading, owed uint64) {
	if r == (Reading{}) {
		return
	}
	was, floor, margin := g.Level, r.Floor()+owed, r.Floor()/2
	// A compaction borrows space for a moment, so each level is left a little later than it is entered.
	slack := margin / 4
	g.Last = r
	switch {
	case r.Free < floor, was == AtFloor && r.Free < floor+slack:
		g.Level = AtFloor
	case r.Free < floor+margin, was != Ample && r.Free < floor+margin+slack:
		g.Level = Short
	default:
		g.Level = Ample
	}
	if g.Level > was {
		slog.Error("the disk is nearly full: give it more space, or new work may be refused as disk_full",
			"free_mb", r.Free>>20, "needs_mb", (floor+margin+slack)>>20+1, "only_settling", g.Level == AtFloor)
	} else if g.Level == Ample && was != Ample {
		slog.Info("the disk has space again", "free_mb", r.Free>>20)
	}
}
