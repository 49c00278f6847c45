package sim

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is link.Mesh, rule for rule, over a model of TCP.

const (
	minBackoff  = 20 * ms
	maxBackoff  = 500 * ms
	dialTimeout = 2 * time.Second
	keepAlive   = 10 * time.Second // How long an end takes to find that the other has vanished.
	stall       = 400 * ms         // How long it takes to see that something has not been acknowledged, on average.
	silence     = 800 * ms         // The same, if it has written something: see link/silence.go.
)

// The network is what lies between the machines.
type network struct {
	troubles []*trouble
	blocked  []*conn // Those with packets that a partition or a pause is holding back.
	scratch  []byte
}

// A trouble cuts or delays what some machines send to some others.
type trouble struct {
	from, to []*machine
	cut      bool
	delay    time.Duration
}

// path says how the network treats what one machine sends to another just now.
func (w *world) path(from, to *machine) (delay time.Duration, cut bool) {
	for _, t := range w.network.troubles {
		if slices.Contains(t.from, from) && slices.Contains(t.to, to) {
			delay, cut = delay+t.delay, cut || t.cut
		}
	}
	return delay, cut
}

// reaches reports whether two machines can hold a conversation.
func (w *world) reaches(a, b *machine) bool {
	_, there := w.path(a, b)
	_, back := w.path(b, a)
	return a.running() && b.running() && !there && !back
}

func (w *world) latency(from, to *machine) time.Duration {
	delay, _ := w.path(from, to)
	return delay + w.between(w.spec.latency/4, w.spec.latency)
}

// disturb starts some troubles, and returns what ends them.
func (w *world) disturb(troubles ...*trouble) (undo func()) {
	w.network.troubles = append(w.network.troubles, troubles...)
	return func() {
		w.network.troubles = slices.DeleteFunc(w.network.troubles, func(t *trouble) bool { return slices.Contains(troubles, t) })
		w.unblock()
	}
}

func (w *world) unblock() {
	blocked := w.network.blocked
	w.network.blocked = nil
	for _, c := range blocked {
		c.blocked = false
		w.after(w.between(0, w.spec.latency), c.pump)
	}
}

type peer struct {
	*machine
	conns   []*conn
	batch   []frame
	bytes   int // Of that.
	due     protocol.Instant
	backoff time.Duration
}

// A conn is one end of a connection.
type conn struct {
	owner    *process
	peer     *peer
	far      *machine // Which of the peer's machines it is with.
	inbound  bool
	other    *conn // Nil until the handshake is done.
	dialled  bool
	queue    []frame // What was written before that.
	incoming []packet
	blocked  bool
	watched  bool // It has written something that has not been acknowledged.
	closed   bool
}

// A frame is one message. Lines have no speed here, so one that is sent ahead differs only in its queue at the reader.
type frame struct {
	data  []byte
	ahead bool
}

// A packet is some messages, or with none the end of the connection.
type packet struct {
	at       protocol.Instant
	messages []frame
}

func (p *process) peer(m *machine) *peer {
	if p.peers[m.Name] == nil {
		p.peers[m.Name] = &peer{machine: m}
	}
	return p.peers[m.Name]
}

// hideSignature takes that out of a message, if it has a Sighting.
func hideSignature(m wire.Value) {
	if reply, ok := m.(*protocol.Reply); ok {
		if seen, ok := reply.Body.(*protocol.Sighting); ok {
			seen.Signature = nil
		}
	}
}

func (p *process) send(e node.Envelope) {
	if _, room := e.Message.(*protocol.Room); p.named[e.To] == nil || room && p.spec.roomless {
		return
	}
	if _, signed := e.Message.(*protocol.Signed); signed && p.spec.signedLost {
		return
	}
	if p.spec.signedLost {
		hideSignature(e.Message)
	}
	payer := p.meter.Charge(p.Role)
	p.network.scratch = wire.AppendMessage(p.network.scratch[:0], e.Message)
	p.meter.Charge(payer)
	to, data := p.peer(p.named[e.To]), slices.Clone(p.network.scratch)
	p.lately = append(p.lately, sentMessage{e.Message, data})
	p.meter.Sent(p.Role, len(data), commandsIn(e.Message))
	if to.Name != operator {
		p.work(len(data), func() {})
	}
	if len(to.batch) == 0 {
		p.unsent, to.due, to.bytes = append(p.unsent, to), p.now.Add(e.Wait), 0
	}
	if to.due = min(to.due, p.now.Add(e.Wait)); to.bytes >= link.FullBatch {
		to.due = 0
	}
	to.batch, to.bytes = append(to.batch, frame{data, e.Ahead}), to.bytes+len(data)
	p.digest.Write(binary.BigEndian.AppendUint64(nil, uint64(p.now)))
	p.digest.Write(data)
	if p.trace != nil {
		p.say("%s > %s %s", p.Name, e.To, describe(e.Message))
	}
}

// flush sends the batches that are due, and returns when the next will be.
func (p *process) flush() (next protocol.Instant) {
	p.unsent = slices.DeleteFunc(p.unsent, func(to *peer) bool {
		if len(to.batch) > 0 && to.due > p.now {
			if next == 0 || to.due < next {
				next = to.due
			}
			return false
		}
		if len(to.batch) > 0 && len(to.conns) == 0 && to.Address != "" {
			c := &conn{owner: p, peer: to, far: to.machine}
			to.conns = []*conn{c}
			p.after(p.between(to.backoff/2, to.backoff), c.dial)
		}
		if len(to.batch) > 0 && len(to.conns) > 0 {
			p.meter.Wrote(p.Role)
			to.conns[0].write(to.batch)
		}
		to.batch = nil
		return true
	})
	return next
}

func (c *conn) dial() {
	if !c.dialled {
		c.dialled = true
		c.knock(c.owner.now.Add(dialTimeout))
	}
}

// knock makes the handshake, which takes two round trips.
func (c *conn) knock(timeout protocol.Instant) {
	w, from, to := c.owner.world, c.owner.machine, c.far
	w.after(2*(w.latency(from, to)+w.latency(to, from)), func() {
		switch to := to.answerer(from); {
		case c.closed || !c.owner.alive():
		case w.reaches(from, to) && to.listens():
			p := to.process
			other := &conn{owner: p, peer: p.peer(c.owner.face()), far: from, inbound: true, other: c}
			c.other, c.far = other, to
			other.receive(0, other.accepted)
			c.write(c.queue)
		case !to.listens() || w.now >= timeout:
			c.receive(0, c.ended)
		default:
			w.after(250*ms, func() { c.knock(timeout) })
		}
	})
}

func (c *conn) accepted() {
	if c.outranked() {
		return
	}
	// A peer dials only when it has no link, so it has lost an earlier one.
	if slices.ContainsFunc(c.peer.conns, func(old *conn) bool { return old.inbound || old.other != nil && old.far != c.far }) {
		c.drop()
	}
	for _, waiting := range c.peer.conns {
		waiting.dial()
	}
	c.peer.conns = append(c.peer.conns, c)
}

func (c *conn) write(messages []frame) {
	switch {
	case c.closed || len(messages) == 0:
	case c.other == nil:
		c.queue = append(c.queue, messages...)
	default:
		c.transmit(messages, c.owner.busyFor())
	}
}

func (c *conn) transmit(messages []frame, wait time.Duration) {
	w, to := c.owner.world, c.other
	at := w.now.Add(wait + w.latency(c.owner.machine, to.owner.machine))
	if n := len(to.incoming); n > 0 {
		at = max(at, to.incoming[n-1].at)
	}
	to.incoming = append(to.incoming, packet{at, messages})
	w.agenda.Add(at, to.pump)
}

// pump hands over what has arrived. A partition loses nothing, since TCP tries again.
func (c *conn) pump() {
	w := c.owner.world
	if len(c.incoming) > 0 {
		c.other.watch()
	}
	for len(c.incoming) > 0 && c.incoming[0].at <= w.now && !c.blocked {
		if _, cut := w.path(c.far, c.owner.machine); cut {
			c.blocked, w.network.blocked = true, append(w.network.blocked, c)
			return
		}
		messages := c.incoming[0].messages
		c.incoming = c.incoming[1:]
		switch {
		case !c.owner.alive() && c.owner.process != nil && messages != nil:
			c.other.reset() // The machine is back, and knows of no such connection.
		case messages == nil:
			c.receive(0, c.ended)
		default:
			for _, m := range messages {
				c.owner.receive(c.peer, m.ahead, len(m.data), func() { c.deliver(m) })
			}
		}
	}
}

// watch ends the connection if the other machine's kernel goes on acknowledging nothing.
func (c *conn) watch() {
	if c.watched || c.closed || c.acknowledged() {
		return
	}
	c.watched = true
	c.owner.after(stall, func() {
		if !c.closed && !c.acknowledged() {
			c.receive(0, func() { c.owner.detours.Step(c.owner.clock(), c.peer.Name, link.Stalled{}) })
		}
	})
	c.owner.after(silence, func() {
		c.watched = false
		if !c.closed && !c.acknowledged() {
			c.reset()
		}
	})
}

// acknowledged reports whether what is written now gets an answer from the other machine, even if its process is paused.
func (c *conn) acknowledged() bool {
	_, there := c.owner.path(c.owner.machine, c.far)
	_, back := c.owner.path(c.far, c.owner.machine)
	return !there && !back && c.far.process != nil
}

func (c *conn) receive(size int, step func()) { c.owner.receive(c.peer, false, size, step) }

func (c *conn) deliver(m frame) {
	if c.closed {
		return
	}
	c.peer.backoff = 0
	message, err := wire.DecodeMessage(m.data)
	if err != nil {
		c.owner.breach("a message decodes", "from %s to %s: %.100x", c.peer.Name, c.owner.Name, m.data)
	}
	var input any = message
	if m.ahead {
		input = link.Ahead{Message: message}
	}
	c.owner.detours.Step(c.owner.clock(), c.peer.Name, input)
}

func (c *conn) ended() {
	if !c.closed {
		c.drop()
	}
}

// drop ends the link that the connection belongs to.
func (c *conn) drop() {
	p, to := c.owner, c.peer
	for _, c := range to.conns {
		c.close(0)
	}
	to.conns, to.batch = nil, nil
	to.backoff = min(max(2*to.backoff, minBackoff), maxBackoff)
	p.detours.Step(p.clock(), to.Name, node.Down{})
}

// close tells the other end, after a wait. The last of what was written may never arrive.
func (c *conn) close(wait time.Duration) {
	c.closed = true
	if c.other != nil {
		if c.owner.spec.lossy {
			c.other.incoming = c.other.incoming[:c.owner.rand.IntN(len(c.other.incoming)+1)]
		}
		c.transmit(nil, wait)
	}
}

// reset breaks a connection from outside. The other end finds out later.
func (c *conn) reset() {
	c.incoming = nil
	c.receive(0, c.ended)
}

// conns lists the process's connections, in an order that does not vary.
func (p *process) conns() (conns []*conn) {
	for _, name := range slices.Sorted(maps.Keys(p.peers)) {
		conns = append(conns, p.peers[name].conns...)
	}
	return conns
}

func (p *process) abandonLinks(silently bool) {
	var wait time.Duration
	if silently {
		wait = keepAlive
	}
	for _, c := range p.conns() {
		c.close(wait)
	}
	// A connection that it had yet to hear of would otherwise stay open for good.
	for _, m := range p.machines {
		if q := m.process; q != nil && q.peers[p.face().Name] != nil {
			for _, c := range q.peers[p.face().Name].conns {
				if c.other != nil && c.other.owner == p && !c.other.closed {
					c.other.close(wait)
				}
			}
		}
	}
}
