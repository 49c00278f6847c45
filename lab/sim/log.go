package sim

import (
	"bytes"
	"slices"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/protocol"
)

// A chain stands in for a committee's Byzantine agreement. It keeps the
// promises of notary.Log and no more: it needs a quorum that can talk, and in a
// rough world it loses, repeats and reorders entries, and sits on them for a time.
type chain struct {
	*world
	notary.Within
	quorum  int
	members []*machine
	blocks  [][][]byte
	due     bool // A turn is on the agenda.
	turn    int
}

// A logEnd is one process's notary.Log.
type logEnd struct {
	*chain
	owner     *process
	pool      [][]byte
	delivered uint64
	keep      uint64
	fetching  bool
	stopped   bool
}

func (p *process) openLog(committee protocol.Committee, _ protocol.PrivateKey, applied uint64) notary.Log {
	id := committee.ID()
	c := p.world.logs[id]
	if c == nil {
		c = &chain{world: p.world, Within: notary.Within{Committee: id}, quorum: committee.Quorum()}
		for _, key := range committee.Identities() {
			c.members = append(c.members, p.named[p.directory.Identified(key).Name])
		}
		p.world.logs[id] = c
		p.counts["committees"]++
		p.audit.committees[id] = &committee
	}
	end := &logEnd{chain: c, owner: p, delivered: applied}
	p.logs = append(p.logs, end)
	end.heartbeat()
	return end
}

// Offer implements notary.Log.
func (e *logEnd) Offer(_ int, entry []byte) {
	e.pool = append(e.pool, entry)
	e.schedule()
}

// Receive implements notary.Log.
func (e *logEnd) Receive(int, []byte) {}

// Lost implements notary.Log.
func (e *logEnd) Lost(int) {}

// Checkpoint implements notary.Log.
func (e *logEnd) Checkpoint(applied, keep uint64) {
	e.delivered, e.keep = max(e.delivered, applied), keep
}

// Kept implements notary.Log.
func (e *logEnd) Kept() (first, last uint64) { return max(e.keep, 1), e.delivered }

// Entries implements notary.Log.
func (e *logEnd) Entries(height uint64) [][]byte { return e.blocks[height-1] }

// Stop implements notary.Log.
func (e *logEnd) Stop() (wait func()) {
	e.owner.logs, e.stopped = slices.DeleteFunc(e.owner.logs, func(other *logEnd) bool { return other == e }), true
	return func() {}
}

// heartbeat calls to the members that have no log, which is how one that lost its disk finds its seats.
func (e *logEnd) heartbeat() {
	if !e.owner.alive() || e.stopped {
		return
	}
	for i, m := range e.members {
		if e.endOf(m) == nil {
			e.owner.post(&notary.Outgoing{Packet: notary.Packet{Within: e.Within}, To: i})
		}
	}
	e.fetch()
	e.schedule()
	e.after(time.Second, e.heartbeat)
}

func (c *chain) endOf(m *machine) *logEnd {
	if m.process != nil {
		for _, e := range m.process.logs {
			if e.chain == c {
				return e
			}
		}
	}
	return nil
}

// around lists the ends that a member can talk to, its own among them.
func (c *chain) around(m *machine) (ends []*logEnd) {
	for _, other := range c.members {
		if e := c.endOf(other); e != nil && c.reaches(m, other) {
			ends = append(ends, e)
		}
	}
	return ends
}

func (c *chain) schedule() {
	waiting := func(m *machine) bool { e := c.endOf(m); return e != nil && len(e.pool) > 0 }
	if !c.due && slices.ContainsFunc(c.members, waiting) {
		c.due = true
		c.after(c.between(c.spec.block/4, c.spec.block), c.propose)
	}
}

// propose gives the next member its turn.
func (c *chain) propose() {
	c.turn++
	proposer := c.members[c.turn%len(c.members)]
	own := c.endOf(proposer)
	voters := slices.DeleteFunc(c.around(proposer), func(e *logEnd) bool { return e.delivered < uint64(len(c.blocks)) })
	if own == nil || len(voters) < c.quorum {
		c.after(c.spec.block, func() { c.due = false; c.schedule() })
		return
	}
	block := slices.Clone(own.pool)
	if len(proposer.cheats) > 0 || c.spec.fickleLog && c.oneIn(4) {
		block = c.meddle(block)
	}
	c.blocks = append(c.blocks, block)
	c.blocks = append(c.blocks, make([][][]byte, c.rand.IntN(max(c.spec.idleBlocks, 1)))...)
	c.say("log %.8s: block %d has %d entries", c.Committee, len(c.blocks), len(block))
	c.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	for _, e := range voters[:c.quorum] {
		_ = e.owner.disk.(*notaryDisk).Sync() // As the real log does before it votes.
	}
	for _, m := range c.members {
		if e := c.endOf(m); e != nil {
			e.pool = slices.DeleteFunc(e.pool, func(entry []byte) bool {
				return slices.ContainsFunc(block, func(in []byte) bool { return bytes.Equal(in, entry) })
			})
			e.fetch()
		}
	}
	c.due = false
	c.schedule()
}

// meddle does to a block what a faulty proposer could.
func (c *chain) meddle(block [][]byte) [][]byte {
	block = slices.DeleteFunc(block, func([]byte) bool { return c.oneIn(2) })
	if len(c.blocks) > 0 {
		block = append(block, pick(c.world, c.blocks)...)
	}
	if len(block) > 0 && c.oneIn(4) {
		damaged := bytes.Clone(pick(c.world, block))
		damaged[c.rand.IntN(len(damaged))] ^= 1
		block = append(block, damaged)
	}
	c.rand.Shuffle(len(block), func(i, j int) { block[i], block[j] = block[j], block[i] })
	return block
}

// fetch delivers the blocks that the member lacks, if it can reach a quorum.
func (e *logEnd) fetch() {
	if e.fetching || e.delivered >= uint64(len(e.blocks)) {
		return
	}
	e.fetching = true
	e.after(e.latency(pick(e.world, e.members), e.owner.machine), func() {
		e.fetching = false
		ends := e.around(e.owner.machine)
		has := func(other *logEnd) bool { return other.keep <= e.delivered+1 && (other != e || len(e.members) == 1) }
		switch {
		case !e.owner.alive() || len(ends) < e.quorum:
		case !slices.ContainsFunc(ends, has):
			e.counts["notaries sent for a snapshot"]++
			e.owner.post(&notary.Pruned{Within: e.Within})
		default:
			// A few at a time, so that a member can be caught half-way.
			for n := 1 + e.rand.IntN(8+e.spec.idleBlocks); n > 0 && e.delivered < uint64(len(e.blocks)); n-- {
				e.delivered++
				e.owner.post(&notary.Block{Within: e.Within, Height: e.delivered, Entries: e.blocks[e.delivered-1]})
			}
			e.fetch()
		}
	})
}
