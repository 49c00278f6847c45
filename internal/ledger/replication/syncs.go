package replication

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// This file finds how long a replica's syncs take. One sync serves all the commands that wait, so no queue of theirs is part of that.

const (
	// A disk that takes more than longestSync has stalled, and is not merely slow.
	longestSync = 200 * time.Millisecond
	// So many waits for a CPU lie between the start of a sync's job and the round that learns of its end.
	waitsPerSync = 4
)

type syncTimes struct {
	began   protocol.Instant // Of the sync under way, or the last.
	longest time.Duration    // Of those that have ended since the last tick.
	lately  time.Duration
}

// SyncTime is about what a sync has lately taken, beyond the waits for a CPU.
func (g *Group) SyncTime() time.Duration { return g.syncTimes.lately }

func (g *Group) timeSync() {
	t := &g.syncTimes
	t.longest = max(t.longest, g.now.Sub(t.began))
}

// tickSyncTimes averages over time and not over syncs, since a slow one holds up more commands than a quick one.
// It rises quickly and falls slowly, because a busy disk is slow in bursts.
func (g *Group) tickSyncTimes() {
	if g.syncing {
		g.timeSync()
	}
	t := &g.syncTimes
	took := min(max(t.longest-g.late-node.Strain(g.strain).Period()-waitsPerSync*g.strain, 0), longestSync)
	if t.longest = 0; took > t.lately {
		t.lately += (took - t.lately) / 2
	} else {
		t.lately += (took - t.lately) / 8
	}
}
