package replication

// A replica that starts in another place than it last ran in may have left a process behind. That holds for a copy
// of its disk, and just as well for the disk that stayed in an old machine, of which only its peers can tell.

// several stands for a replica's place from its start in another, until it is heard in raft. A real place is odd.
const several = 2

// hearStart notes that a peer is starting somewhere else. It may go on without our ever hearing from it again.
func (g *Group) hearStart(from *peer, m *Survey) {
	if was := of(g.block.Places, from.id); m.Place != 0 && was != 0 && was != m.Place && was != several {
		g.block.Places, g.blockDirty = with(g.block.Places, from.id, several), true
	}
}

// hearPlaces notes where the sender runs, and what a leader knows of the other followers.
func (g *Group) hearPlaces(from *peer, m *Raft) {
	for _, p := range g.peers {
		place := m.Place
		if p != from {
			place = of(m.Places, p.id)
		}
		current := p == from || m.Term >= g.Term() && !g.superseded(p, of(m.Incarnations, p.id))
		if place != 0 && place != of(g.block.Places, p.id) && current {
			g.block.Places, g.blockDirty = with(g.block.Places, p.id, place), true
		}
	}
}

// moved reports whether an earlier process of a replica may still run in another place.
func (c *census) moved(id uint64, m *Standing) bool {
	witnesses := func(here bool, believed func(*Standing) bool) int {
		return c.count(func(peer uint64, w *Standing) bool {
			ranAt := of(w.Places, id)
			return peer != id && c.view.Counts(peer) && ranAt != 0 && (ranAt == of(m.Places, id)) == here && believed(w)
		})
	}
	if m.Past.Moved {
		anybody := func(*Standing) bool { return true }
		return witnesses(true, anybody) == 0 || witnesses(false, anybody) > 0 // Otherwise its earlier process held the same lock.
	}
	// A peer whose log is behind this disk's may only have missed a move to here.
	return !m.Sure && witnesses(false, func(w *Standing) bool { return !w.End.Behind(m.End) }) > 0
}

// mayHaveRivals reports whether this replica has moved, and too few of the peers that vote have stayed to keep the old
// machines out. Those may only be cut off, and would then go on, or answer the survey of a peer that has lost its disk.
func (g *Group) mayHaveRivals(c *census) bool {
	stayed := c.count(func(id uint64, m *Standing) bool { return !m.Past.Moved && !c.moved(id, m) && c.view.Counts(id) })
	return c.moved(g.id, c.disks[g.id-1]) && g.majority(len(g.Replicas)-stayed)
}
