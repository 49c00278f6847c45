package replication

import (
	"log/slog"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/relay/internal/ledger/raftlog"
	"example.com/relay/internal/ledger/store"
)

// A replica that is behind copies from one peer, outside raft and with no need
// of a leader. It asks for each part, so it is never sent more than it
// can take, and a late answer is known by its nonce.

const (
	// copyTicks is how long to wait for one part. The source may be paused.
	copyTicks = 30
	// The line may instead be too slow for a whole part, so each such wait halves the parts that the source
	// is asked for, down to 16 KB. An answer within promptTicks doubles them again: there is ample time for that.
	maxHalvings = 5
	promptTicks = copyTicks / 4
	// A stretch of log needs less margin, since a copy goes on from the one that failed. A snapshot starts again.
	promptStretchTicks = copyTicks * 2 / 5
	// For lendTicks after a peer's last Fetch, up to lendBytes of log are kept
	// for it, or on a busy ledger it would need one snapshot after another.
	lendTicks = 50
	lendBytes = 64 << 20
)

type copying struct {
	source     *peer
	target     raftlog.Position // It is done when the log is as good as this.
	leaderless bool
	next       Fetch // Its nonce is zero unless its answer is awaited. Its part is zero unless a snapshot has begun.
	tick       int   // When a part was last asked for, or came.
	heardTick  int   // When anything last came from the source.

	// Of the snapshot under way.
	parts  []part
	ended  bool  // Its last part has come.
	stored []int // The ticks at which parts were lately stored.
	live   []store.Pair
}

type lending struct {
	*store.Source
	part int // The next.
}

func (g *Group) startCopy(source *peer, target raftlog.Position) {
	g.leave()
	after := g.applied
	if source.stalled.Index > after.Index && g.Log.Has(source.stalled) {
		after = source.stalled
	}
	source.stalled = raftlog.Position{} // If the source no longer has it, the next copy must start further back.
	g.copy = &copying{source: source, target: target, heardTick: g.ticks, next: Fetch{After: after, Cursor: g.Store.Mark().Cursor}}
	g.fetch()
}

// fetch asks for the next part, once the store is free to take it.
func (g *Group) fetch() {
	switch c := g.copy; {
	case c == nil:
	case c.next.Part > 0:
		g.fetchParts(c)
	case g.storing || c.next.Nonce != 0:
	case !g.Log.End().Behind(c.target):
		c.source.halvings = 0
		g.rejoin(c.leaderless)
	default:
		c.next.Nonce, c.next.Founders, c.tick = g.nonce(), g.Founders, g.ticks
		c.next.Halvings = c.source.halvings
		g.Out.Send(c.source.name, new(c.next))
	}
}

// abandonCopy starts the survey again. A replica that had only fallen behind has
// forgotten nothing, and goes straight back into raft, which may need its vote.
func (g *Group) abandonCopy() {
	switch {
	case g.storing:
		// The job may be replacing the state. The next part will fail in its turn.
		g.copy.failParts()
	case g.survey != nil:
		g.startSurvey()
	default:
		g.rejoin(false)
	}
}

// watchSource gives up a copy from a leader that has fallen silent both to this replica and to one that stands.
// The election may need this vote. Either sign alone is too little: a part can be slow to come, and a peer that is
// cut off from the leader stands again and again.
func (g *Group) watchSource(p *peer, input any) {
	m, _ := input.(*Raft)
	switch c := g.copy; {
	case c == nil:
	case c.source == p:
		c.heardTick = g.ticks
	case g.survey == nil && m != nil && m.kind() == pb.MsgPreVote && g.ticks-c.heardTick >= silenceTicks+g.slack-1:
		g.abandonCopy()
	}
}

func (g *Group) tickCopies() {
	if g.copy != nil && g.ticks-g.copy.tick >= copyTicks {
		if !g.storing {
			g.copy.source.halvings = min(g.copy.source.halvings+1, maxHalvings)
			g.copy.source.stalled = g.copy.next.After
		}
		g.abandonCopy()
	}
	for _, p := range g.peers {
		if g.ticks-p.fetchTick >= lendTicks {
			p.stopLending()
		}
	}
}

// awaited reports whether an answer is the one that the copy waits for, and if so stops waiting.
func (g *Group) awaited(p *peer, nonce uint64, prompt int) bool {
	if g.copy == nil || g.copy.source != p || nonce != g.copy.next.Nonce || nonce == 0 {
		return false
	}
	g.copy.next.Nonce = 0
	if p.halvings > 0 && g.ticks-g.copy.tick < prompt {
		p.halvings--
	}
	return true
}

func (g *Group) hearStretch(p *peer, m *Stretch) {
	if g.awaitedPart(p, m.Nonce) >= 0 {
		g.abandonCopy() // The source has let go of the snapshot.
		return
	}
	if !g.awaited(p, m.Nonce, promptStretchTicks) {
		return
	}
	after := g.copy.next.After
	// The source may have lost its own disk since it was chosen.
	if len(m.Entries) == 0 || m.End.Behind(g.copy.target) || !ordered(after, m.Entries, m.Term) {
		g.abandonCopy()
		return
	}
	for i, e := range m.Entries {
		if !g.Log.Has(raftlog.Position{Index: after.Index + 1 + uint64(i), Term: e.Term}) {
			if after.Index+uint64(i) < g.commit {
				g.abandonCopy() // No log better than ours lacks what we know to be committed.
				return
			}
			g.adopt(m.Term)
			g.Log.Append(raftlog.Raft(after.Index+uint64(i), m.Entries[i:]))
			break
		}
	}
	last := len(m.Entries) - 1
	g.copy.next.After = raftlog.Position{Index: after.Index + 1 + uint64(last), Term: m.Entries[last].Term}
	g.fetch()
}

func (g *Group) install(c *copying, mark store.Mark) {
	g.do(g.Store.Install(mark, c.live), func() {
		slog.Info("installed a snapshot", "from", c.source.name, "index", mark.Index)
		g.applied, g.commit, g.unsaved, g.storing = position(mark), max(g.commit, mark.Index), 0, false
		g.Store.Saved(mark)
		g.Log.Checkpointed(g.applied)
		g.Machine.Load()
		c.live, c.ended, c.next = nil, false, Fetch{After: g.applied, Cursor: mark.Cursor}
		g.fetch()
	})
}

func (g *Group) lend(p *peer, m *Fetch) {
	if estranged(g.Founders, m.Founders) {
		g.Out.Send(p.name, &Stretch{Nonce: m.Nonce}) // This disk has been changed since the asker chose it.
		return
	}
	p.fetchTick = g.ticks
	size := max(g.ChunkBytes>>m.Halvings, 1)
	if m.Part == 0 {
		p.stopLending()
		if m.After.Index < g.Log.Base().Index {
			p.lending = &lending{Source: g.Store.Snapshot(m.Cursor)}
		}
	}
	if l := p.lending; l != nil && l.part == m.Part {
		chunk := l.Next(size)
		l.part++
		if chunk.Last {
			p.stopLending()
		}
		g.Out.Send(p.name, &Snapshot{m.Nonce, chunk})
		return
	}
	stretch := &Stretch{Nonce: m.Nonce, Term: g.Term(), End: g.Log.End()}
	if m.Part == 0 && g.Log.Has(m.After) {
		stretch.Entries = g.Log.After(m.After.Index, size)
	}
	g.afterSync(func() { g.Out.Send(p.name, stretch) })
}

func (p *peer) stopLending() {
	if p.lending != nil {
		p.lending.Close()
		p.lending = nil
	}
}

// retain is how much log to keep in memory, for followers that lag, after a
// checkpoint of so many bytes. On a quiet ledger that is the last minute's.
func (g *Group) retain(saved int) int {
	for _, p := range g.peers {
		if g.ticks-p.fetchTick < lendTicks {
			return lendBytes
		}
	}
	return min(saved, g.CheckpointBytes) / 2
}
