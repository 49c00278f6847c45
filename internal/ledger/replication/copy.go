package replication

import (
	"fmt"
	"log/slog"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
)

// A replica that is behind copies from one peer, outside raft and with no need
// of a leader. It asks for each piece, so it is never sent more than it can take.

// stallTicks is how long a copy waits for its next piece before it looks for a source afresh. The source may be paused.
const stallTicks = 30

// copying is an attempt to catch up.
type copying struct {
	target     raftlog.Position // It is done when the log is as good as this.
	leaderless bool
	failed     bool // It ends once the store's job has.
	heardTick  int  // When anything last came from the source.
}

// progress is what has come from a source. It outlasts an attempt, so that the next can go on from it.
type progress struct {
	transfer
	source *peer
	tick   int              // When a piece last came, or the wait for one began.
	after  raftlog.Position // The log agrees with the source's up to here.
	useful bool             // The stream has had an item.

	inSnapshot bool
	// The log has grown while a snapshot came, and only its source has kept all that. So the copy goes on to the source's end, a few times.
	laps int
	end  raftlog.Position
}

func (g *Group) startCopy(source *peer, target raftlog.Position, leaderless bool) {
	g.leave()
	g.copy = &copying{target: target, leaderless: leaderless, heardTick: g.ticks}
	// Raft may have changed the log since the last attempt, or made its stream needless.
	if p := g.progress; p != nil && p.source == source && p.received > 0 && g.Log.Has(p.after) && p.after.Index >= g.applied.Index {
		p.rewind()
		p.tick = g.ticks
	} else {
		g.openStream(source, g.applied)
	}
	g.fetch()
}

func (g *Group) openStream(source *peer, after raftlog.Position) {
	stream := Fetch{Stream: g.nonce(), After: after, Until: g.copy.target, Reach: g.Store.Reach(), Founders: g.block.Past.Founders}
	g.progress = &progress{transfer: transfer{stream: stream}, source: source, tick: g.ticks, after: after}
}

// fetch takes in what has come, while the store is free, and asks for more.
func (g *Group) fetch() {
	for g.copy != nil && !g.storing && g.stepCopy() {
	}
	p := g.progress
	if g.copy == nil || g.copy.failed || g.storing && len(p.buffer) >= maxWindow {
		return
	}
	if len(p.flights) == 0 {
		p.tick = g.ticks
	}
	for m := p.ask(g.now); m != nil; m = p.ask(g.now) {
		g.Out.Send(p.source.name, m)
	}
}

// stepCopy does the next thing, and reports false if that is to wait.
func (g *Group) stepCopy() bool {
	c, p := g.copy, g.progress
	if c.failed {
		g.abandonCopy()
		return false
	}
	if end := g.Log.End(); p.laps > 0 && !end.Behind(c.target) && end.Behind(p.end) {
		c.target, p.laps = p.end, p.laps-1
	}
	if !p.inSnapshot && !g.Log.End().Behind(c.target) {
		g.progress = nil
		g.rejoin(c.leaderless)
		return false
	}
	item, err := p.next()
	sound := err == nil
	switch m := item.(type) {
	case *Stretch:
		sound = !p.inSnapshot && g.storeStretch(p, m)
	case *Snapshot:
		sound = g.storePart(p, m)
	case nil:
		if sound && !p.ended {
			return false
		}
		if sound = sound && p.useful && !p.inSnapshot; sound {
			g.openStream(p.source, p.after)
		}
	default:
		sound = false
	}
	p.useful = true
	if !sound {
		g.progress = nil
		g.abandonCopy()
	}
	return sound
}

// abandonCopy starts the survey again. A replica that had only fallen behind has
// forgotten nothing, and goes straight back into raft, which may need its vote.
func (g *Group) abandonCopy() {
	switch {
	case g.storing:
		g.copy.failed = true // The job may be replacing the state.
	case g.survey != nil && g.doubt != nil:
		g.copy, g.survey.spent = nil, true
	case g.survey != nil:
		g.startSurvey()
	default:
		g.rejoin(false)
	}
}

// watchSource gives up a copy from a leader that has fallen silent both to this replica and to one that stands.
// The election may need this vote. Either sign alone is too little: a piece can be slow to come, and a peer that is
// cut off from the leader stands again and again.
func (g *Group) watchSource(p *peer, input any) {
	m, _ := input.(*Raft)
	switch c := g.copy; {
	case c == nil:
	case g.progress.source == p:
		c.heardTick = g.ticks
	case g.survey == nil && m != nil && m.kind() == pb.MsgPreVote && g.ticks-c.heardTick >= silenceTicks+g.slack-1:
		g.abandonCopy()
	}
}

func (g *Group) tickCopies() {
	switch p := g.progress; {
	case p == nil:
	case g.copy == nil && g.ticks-p.tick >= resumeTicks:
		g.progress = nil
	case g.copy != nil && !p.ended && len(p.flights) > 0 && g.ticks-p.tick >= stallTicks:
		g.abandonCopy()
	}
	for _, p := range g.peers {
		if g.ticks-p.fetchTick >= resumeTicks {
			p.stopLending()
		}
	}
}

func (g *Group) hearPiece(from *peer, m *Piece) {
	switch p := g.progress; {
	case p == nil || p.source != from || p.stream.Stream != m.Stream:
	case m.Gone:
		p.ended = true // What it had is used, and then the copy begins another stream, or fails.
		g.fetch()
	case p.take(g.now, m):
		p.tick = g.ticks
		g.fetch()
	}
}

func (g *Group) storeStretch(p *progress, m *Stretch) bool {
	if len(m.Entries) == 0 || !ordered(p.after, m.Entries, m.Term) {
		return false
	}
	for i, e := range m.Entries {
		after := p.after.Index + uint64(i)
		if g.Log.Has(raftlog.Position{Index: after + 1, Term: e.Term}) {
			continue
		}
		// Only a better log may displace entries. The source may have lost its disk since it was chosen, or the stream be an earlier attempt's.
		if after < g.commit && g.survey != nil {
			g.hesitate(fmt.Errorf("%s lacks what it committed, so %w", p.source.name, ErrOtherHistory))
		}
		if after < g.commit || after < g.Log.End().Index && m.End.Behind(g.copy.target) {
			return false
		}
		g.adopt(m.Term)
		g.raisePeers(m.Incarnations)
		g.append(raftlog.Raft(after, m.Entries[i:]))
		break
	}
	p.after, p.end = endOf(p.after, m.Entries), m.End
	return true
}

func (g *Group) storePart(p *progress, m *Snapshot) bool {
	at := position(m.Chunk.Mark)
	if m.Chunk.Mark.Genesis != g.Genesis || !g.readable(m.Roster.Roster) || !p.after.Behind(at) || at.Index <= g.applied.Index || at.Index <= g.commit && !g.Log.Has(at) {
		return false
	}
	receive, err := g.Store.Receive(&m.Chunk)
	if err != nil {
		return false
	}
	p.inSnapshot, g.storing = true, true
	g.do(receive, func() {
		if !m.Chunk.Last {
			g.storing = false
			g.fetch()
			return
		}
		g.adopt(at.Term)
		g.raisePeers(m.Incarnations)
		g.view.Settle(m.Roster)
		g.keepRoster()
		g.afterSync(func() { g.install(p, m.Chunk.Mark) })
	})
	return true
}

func (g *Group) install(p *progress, mark store.Mark) {
	g.do(g.Store.Install(mark), func() {
		slog.Info("installed a snapshot", "from", p.source.name, "index", mark.Index)
		g.applied, g.unsaved, g.spilled, g.storing = position(mark), 0, 0, false
		if !g.Log.Has(g.applied) {
			g.view.Truncate(0)
		}
		g.commit = max(g.commit, mark.Index)
		g.Store.Saved(mark)
		g.Log.Checkpointed(g.applied)
		g.Machine.Load()
		if p.inSnapshot, p.after = false, g.applied; g.survey != nil {
			p.laps = 2
		}
		g.fetch()
	})
}
