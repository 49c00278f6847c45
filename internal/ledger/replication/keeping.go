package replication

import (
	"log/slog"
	"time"

	"example.com/relay/internal/ledger/replication/raftlog"
)

// A busy replica keeps its log's files, and its history refers to them. A quiet one writes over them, which makes its syncs
// cheaper, and keeps no bytes that made no record. Each replica chooses for itself, at a checkpoint. See journal/write-once.md.

// busyTicks is the time in which a busy replica applies a quarter of CheckpointBytes, and busySyncs how many syncs that takes it at most.
// A sync that lengthens its file writes the inode too, which costs a disk as much as 16 KB do.
const busyTicks, busySyncs = int(10 * time.Second / TickEvery), 64

type keeping struct {
	file     *raftlog.File // That the history was last offered.
	recorded int           // What the store had, when the last checkpoint began.
	syncs    int           // Since then.
	tried    bool          // To give a file a second name,
	able     bool          // and whether the disk could.
}

// thrift is how many times more seldom the history and the checkpoints are written. While the log is kept, the history is a tenth of
// its size, no checkpoint frees any disk, and the entries stay in memory for the history's readers anyway. See journal/fewer-bytes-again.md.
func (g *Group) thrift() int {
	if g.Log.Keeping() {
		return 4
	}
	return 1
}

// place offers the history the file that has the next entry, and returns where.
func (g *Group) place(index uint64) uint64 {
	file, offset := g.Log.Place(index)
	g.offer(file)
	return offset
}

func (g *Group) offer(file *raftlog.File) {
	if file == g.keeping.file {
		return
	}
	if g.keeping.file = file; file == nil {
		g.Store.Borrow("")
	} else {
		g.Store.Borrow(file.Path)
	}
}

// worthKeeping reports whether the log since the last checkpoint was busy, and mostly made records.
func (g *Group) worthKeeping() bool {
	least := g.CheckpointBytes / 4
	if g.Log.Keeping() {
		least /= 2 // Each change ends a segment.
	}
	return g.unsaved*busyTicks >= least*(g.ticks-g.checkpointTick) && g.unsaved*busySyncs >= least*g.keeping.syncs &&
		2*(g.Store.Recorded()-g.keeping.recorded) >= g.unsaved &&
		(g.keeping.able || !g.keeping.tried) && g.Machine.MayKeepLog()
}

// wantsFile reports whether a checkpoint should come early, so that the log can go on to another file.
func (g *Group) wantsFile() bool {
	switch {
	case g.unsaved < g.CheckpointBytes/4:
		return false
	case g.Log.Keeping():
		return g.Store.Outgrown() || !g.Machine.MayKeepLog()
	}
	return g.worthKeeping()
}

// chooseFile is called as a checkpoint begins. It returns a part for its job, and what tells the log that it has ended.
func (g *Group) chooseFile() (job func(), ended func(raftlog.Position)) {
	keep, k := g.worthKeeping(), &g.keeping
	try, able, log := keep && !k.tried, k.able, g.Store.Log()
	k.recorded, k.syncs = g.Store.Recorded(), 0
	job = func() {
		if try {
			if able = log.CanBorrow(g.Log.WitnessPath()); !able {
				slog.Warn("the data folder takes no hard links, so each payment is written twice")
			}
		}
	}
	return job, func(at raftlog.Position) {
		k.tried, k.able = k.tried || try, able
		switch {
		case keep && g.Store.Borrowing() && !g.Store.Outgrown():
			g.Log.Passed(at)
			g.rewritten = 0
			return
		case keep && able:
			g.Log.Keep(at)
		default:
			g.Log.Checkpointed(at)
		}
		g.offer(nil)
		g.rewritten = g.Log.SizeAfter(at.Index)
	}
}
