package replication

import (
	"fmt"
	"log/slog"

	"example.com/relay/internal/ledger/replication/roster"
)

// A replica that starts in another place than it last ran in may have left a process or a disk behind. That holds
// for a copy of its disk, and just as well for the disk that stayed in an old machine, of which only its peers can tell.
//
// So every replica keeps the latest stay of each: a count in the upper half of a number, and the place in the lower.
// The count is odd from a start in a new place, and even once that move has been allowed. The higher stay is the later.

const oneMove = 1 << 32

// LostStay is that of a replica which cannot tell where it last ran.
const LostStay = oneMove

func placeOf(stay uint64) uint32 { return uint32(stay) }

func pending(stay uint64) bool { return stay&oneMove != 0 }

// allowed returns a stay as it is once its move has been allowed. A count of zero is a new disk's guess, which any other overrides.
func allowed(stay uint64) uint64 {
	count := stay / oneMove
	return max(count+count%2, 2)*oneMove | uint64(placeOf(stay))
}

// movedTo returns the stay that a start in some place leads to.
func movedTo(stay uint64, place uint32) uint64 {
	switch {
	case stay == 0:
		return uint64(place)
	case placeOf(stay) == place:
		return stay
	}
	return (allowed(stay)/oneMove+1)*oneMove | uint64(place)
}

func (g *Group) stay() uint64 { return roster.Number(g.block.Stays, g.id) }

func (g *Group) raiseStay(id, stay uint64) {
	if stay > roster.Number(g.block.Stays, id) {
		g.block.Stays, g.blockDirty = roster.WithNumber(g.block.Stays, id, stay), true
	}
}

// hearStays learns what another replica of this history knows of the peers.
func (g *Group) hearStays(stays []uint64) {
	for _, p := range g.peers {
		g.raiseStay(p.id, roster.Number(stays, p.id))
	}
}

// arrive puts this replica's stay here, and no earlier than one that is known. It reports whether the peers must be told of a move.
func (g *Group) arrive(known uint64) (moved bool) {
	known = max(known, g.stay())
	g.raiseStay(g.id, movedTo(known, g.Place))
	if moved = known != 0 && placeOf(known) != g.Place; moved {
		slog.Warn("this replica last ran on another machine, or in another folder")
	}
	return moved
}

// stay is that of a replica which has answered, by all that the census shows.
func (c *census) stay(id uint64) (latest uint64) {
	for _, m := range c.disks {
		latest = max(latest, roster.Number(m.Stays, id))
	}
	return movedTo(latest, placeOf(roster.Number(c.disk(id).Stays, id)))
}

// rivals says why there may be machines that the survey has not reached, or is nil. No survey rests on a moved replica's
// answer, unless a majority that have stayed are running. So each disk that is left behind knows of all the moves before its own,
// and of a majority of such disks the last exposes the others.
func (g *Group) rivals(c *census) error {
	if c.view.Quorum(c.those(func(id uint64, m *Standing) bool { return m.Sure && c.view.Counts(id) && !pending(c.stay(id)) })) {
		return nil
	}
	if pending(c.stay(g.id)) {
		return ErrMoved
	}
	for _, p := range g.answered() {
		if pending(c.stay(p.id)) && !c.view.Skips(p.id) {
			return fmt.Errorf("comparing with %s: %w", p.name, ErrMoved)
		}
	}
	return nil
}

// allowMoves ends a survey. The operator's word is for every replica that has answered.
func (g *Group) allowMoves(c *census) {
	if g.stay() < oneMove { // A disk that is away may know of an earlier replica of this name, whose stays must not seem later.
		const latest = 1 << 30
		g.raiseStay(g.id, 2*min(uint64(max(g.Started, 0).Time().Unix())/4, latest)*oneMove|g.stay())
	}
	g.raiseStay(g.id, allowed(g.stay()))
	if g.OldMachinesOff {
		for _, p := range g.answered() {
			g.raiseStay(p.id, allowed(c.stay(p.id)))
		}
	}
}
