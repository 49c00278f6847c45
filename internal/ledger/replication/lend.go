package replication

import (
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
)

const (
	// resumeTicks is how long both ends keep a stream that has been interrupted.
	resumeTicks = 600
	// For lendTicks after a peer's last Fetch, up to lendBytes of log are kept
	// for it, or on a busy ledger it would need one snapshot after another.
	lendTicks = 50
	lendBytes = 64 << 20
	// Each snapshot has the whole book, and a large one takes long to send and to load. So more log is kept for each
	// of its accounts. That much is also kept for a peer that has just gone, so that a restart needs no snapshot.
	lendPerAccount = 32
	mostLendBytes  = 1 << 30
)

// A lending is the source's end of a stream: either a checkpoint, or the log up to some position.
type lending struct {
	stream       uint64
	snapshot     *store.Source
	after, until raftlog.Position

	buffer []byte // What the asker may still lack.
	start  uint64 // Its offset.
	ended  bool   // Nothing follows it.
}

func (g *Group) lend(p *peer, m *Fetch) {
	known := p.lending != nil && p.lending.stream == m.Stream
	// This disk may have been changed since the asker chose it.
	if estranged(g.block.Past.Founders, m.Founders) || !known && m.Offset > 0 {
		g.Out.Send(p.name, &Piece{Stream: m.Stream, Gone: true})
		return
	}
	if !known {
		p.stopLending()
		p.lending = &lending{stream: m.Stream, after: m.After, until: m.Until}
		if m.After.Index < g.Log.Base().Index {
			p.lending.snapshot = g.Store.Snapshot(m.Reach)
			if g.SoleCopy() {
				p.lending.snapshot.Expendable = g.Machine.Forgotten()
			}
		}
	}
	l := p.lending
	p.fetchTick = g.ticks
	if m.Received < l.start || m.Offset < m.Received || m.Offset-m.Received > maxWindow || m.Received > l.end() {
		return
	}
	l.buffer, l.start = l.buffer[m.Received-l.start:], m.Received
	end := m.Offset + min(m.Size, maxPiece)
	for !l.ended && l.end() < end {
		g.extend(l)
	}
	if end = min(end, l.end()); m.Offset > end || m.Size == 0 {
		return
	}
	piece := &Piece{Stream: m.Stream, Offset: m.Offset, Data: l.buffer[m.Offset-l.start : end-l.start], Last: l.ended && end == l.end()}
	g.afterSync(func() { g.Out.Send(p.name, piece) })
}

// SoleCopy reports whether no other voter has the history, so that damage here could not be mended from one.
func (g *Group) SoleCopy() bool { return g.Alone() || g.block.Past.Restored }

func (l *lending) end() uint64 { return l.start + uint64(len(l.buffer)) }

// extend adds an item to the stream, or ends it.
func (g *Group) extend(l *lending) {
	if l.snapshot != nil {
		chunk := l.snapshot.Next(g.ChunkBytes)
		l.buffer = appendItem(l.buffer, &Snapshot{Chunk: chunk, Incarnations: g.block.Incarnations, Roster: g.view.Settled})
		if l.ended = chunk.Last || g.Store.Err() != nil; l.ended {
			l.snapshot.Close()
		}
		return
	}
	if !g.Log.Has(l.after) || l.after == g.Log.End() {
		l.ended = true
		return
	}
	entries := g.Log.After(l.after.Index, g.ChunkBytes)
	l.buffer = appendItem(l.buffer, &Stretch{Term: g.Term(), End: g.Log.End(), Entries: entries, Incarnations: g.block.Incarnations})
	l.after = endOf(l.after, entries)
	l.ended = !l.after.Behind(l.until)
}

// endOf is the position of the last of some entries that follow another.
func endOf(after raftlog.Position, entries []raftlog.Entry) raftlog.Position {
	return raftlog.Position{Index: after.Index + uint64(len(entries)), Term: entries[len(entries)-1].Term}
}

func (p *peer) stopLending() {
	if p.lending != nil && p.lending.snapshot != nil {
		p.lending.snapshot.Close()
	}
	p.lending = nil
}

// retain is how much log to keep in memory, for followers that lag, after a
// checkpoint of so many bytes. On a quiet ledger that is the last minute's.
func (g *Group) retain(saved int) int {
	keep, forBook := min(saved, g.CheckpointBytes)/2, min(lendPerAccount*g.Machine.Accounts(), mostLendBytes)
	for _, p := range g.peers {
		if l := p.lending; g.ticks-p.fetchTick < lendTicks || l != nil && (!l.ended || l.snapshot != nil && p.spokeTick < p.fetchTick) {
			keep = max(keep, lendBytes+forBook)
		} else if g.ticks-p.startingTick < lendTicks {
			keep = max(keep, lendBytes, forBook) // It is copying from another, and will then need what has come since.
		} else if silent := g.ticks - p.spokeTick; g.leading && (p.lost || silent > heartbeatTicks) && silent < resumeTicks {
			keep = max(keep, forBook)
		}
	}
	return keep
}
