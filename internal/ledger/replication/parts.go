package replication

import "slices"

// A snapshot must come faster than the ledger grows, or its copier only ever needs another. One part
// for each round trip is too slow for that at a distance, so several are asked for ahead.
const (
	// maxParts is 16 MB: as much as a leader lets ordinary commands put in the log for each round trip of its own.
	maxParts = 32
	// No more are asked for than were stored in paceTicks, so that on a slow line nothing waits long behind them.
	paceTicks = 10
)

// A part is one that has been asked for, and not yet stored.
type part struct {
	nonce  uint64
	answer *Snapshot // Nil until it comes.
}

// fetchParts keeps a snapshot coming, and stores its next part when it can.
func (g *Group) fetchParts(c *copying) {
	c.stored = slices.DeleteFunc(c.stored, func(tick int) bool { return g.ticks-tick >= paceTicks })
	for !c.ended && len(c.parts) < min(1+len(c.stored), maxParts) {
		m := c.next
		m.Nonce, m.Halvings, c.tick = g.nonce(), c.source.halvings, g.ticks
		c.parts, c.next.Part = append(c.parts, part{nonce: m.Nonce}), m.Part+1
		g.Out.Send(c.source.name, &m)
	}
	if !g.storing && len(c.parts) > 0 && c.parts[0].answer != nil {
		m := c.parts[0].answer
		c.parts = slices.Delete(c.parts, 0, 1)
		g.storePart(c, m)
	}
}

// awaitedPart returns the place of the part that a message answers, or -1.
func (g *Group) awaitedPart(p *peer, nonce uint64) int {
	if g.copy == nil || g.copy.source != p {
		return -1
	}
	return slices.IndexFunc(g.copy.parts, func(asked part) bool { return asked.nonce == nonce && asked.answer == nil })
}

func (g *Group) hearSnapshot(p *peer, m *Snapshot) {
	c := g.copy
	if g.awaited(p, m.Nonce, promptTicks) {
		c.parts, c.next.Part = []part{{nonce: m.Nonce}}, 1
	}
	i := g.awaitedPart(p, m.Nonce)
	if i < 0 {
		return
	}
	c.parts[i].answer, c.tick = m, g.ticks
	if m.Last {
		c.parts, c.ended = c.parts[:i+1], true
	}
	g.fetch()
}

// failParts gives the awaited parts an answer that storePart will refuse.
func (c *copying) failParts() {
	for i := range c.parts {
		if c.parts[i].answer == nil {
			c.parts[i].answer = new(Snapshot)
		}
	}
}

func (g *Group) storePart(c *copying, m *Snapshot) {
	at := position(m.Mark)
	receive, err := g.Store.Receive(&m.Chunk)
	if err != nil || m.Mark.Genesis != g.Genesis || !c.next.After.Behind(at) || at.Index <= g.applied.Index {
		g.abandonCopy()
		return
	}
	c.live = append(append(c.live, m.Live...), m.Optional...)
	g.storing = true
	g.do(receive, func() {
		if m.Last {
			g.adopt(at.Term)
			g.afterSync(func() { g.install(c, m.Mark) })
		} else {
			g.storing, c.stored = false, append(c.stored, g.ticks)
			g.fetch()
		}
	})
}
