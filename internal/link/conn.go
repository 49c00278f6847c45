package link

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	headerSize = 4 // Each message follows its length, big-endian.
	// writeSize is how much is encrypted before the socket is offered it, so that it is still in the cache.
	writeSize = 128 << 10
	// writeTimeout ends a link whose peer has stopped reading.
	writeTimeout = 20 * time.Second
	// A connection is not read while this weight of its messages waits for the mesh's
	// owner. So a flood waits in its sender's socket, and no peer has two large messages
	// in memory. A message weighs its bytes, messageWeight, and what its items cost.
	window        = 128 << 10
	urgentWindow  = 4 * window
	messageWeight = 64
	// A notary judges an acceptance by when it was read, so a wallet's whole burst of them must not wait in the socket.
	answersWindow = 2 * MaxMessage
)

// A conn is one connection.
type conn struct {
	mesh     *Mesh
	peer     string
	key      protocol.PublicKey
	events   chan<- Event
	window   int64
	inbound  bool
	second   bool // See ahead.go.
	paced    bool
	mayQueue bool // See doubt.
	ctx      context.Context
	close    context.CancelFunc

	loss        *loss
	toldStalled time.Time // For the watchdog.
	fellow      bool      // Both ends are replicas of one ledger.
	tellsStalls bool
	ports       uint64 // As in a Departure.

	machine string        // Which of the peer's nodes it is with,
	rank    atomic.Uint64 // and that one's rank.

	link     *peer     // For the mesh's owner, once it has looked that up.
	skipping sync.Once // Warns of the first message that we do not know.

	// For whoever reads it.
	proxied  bool   // The owner has been told so.
	heard    bool   // A message has been read.
	owing    bool   // The peer may have sent more than its rate.
	partial  []byte // The start of the next message.
	pumping  pumping
	way      way
	distance *distance // Nil unless the mesh has a Delay.

	waiting atomic.Int64  // The weight of what has been read and not yet handled.
	handled chan struct{} // Tells stream that this is back within the window.
	named   *named        // Nil unless it was dialled by a host name.
	owed    atomic.Int32  // Batches that are yet to be encoded.
	served  atomic.Bool   // The handshake is done.
	pumped  atomic.Bool   // The handshake is done, and no write can block.

	mu      sync.Mutex
	socket  net.Conn        // Nil until the handshake is done.
	carrier *carrier        // Beneath that,
	fd      syscall.RawConn // and beneath that.
	queue   []byte
	later   []wire.Value // What follows that, and is yet to be encoded.
	writing bool
	// certificate is the peer's, which each of its processes makes afresh. A dial has none until it is about to show ours.
	certificate *x509.Certificate
	watched     bool // The mesh's watchdog has it.
	silence     silence
	backlog     backlog
	output      output // As of the last delivery.
}

func (m *Mesh) newConn(peer *config.Member, inbound bool) *conn {
	c := &conn{
		mesh: m, peer: peer.Name, key: peer.Identity(), events: m.events, window: window, inbound: inbound,
		owing: true, loss: m.lossOf(peer.Name),
	}
	if IsUrgent(m.role, peer.Role) {
		c.events, c.window = m.urgent, urgentWindow
	} else if m.role == config.Notary && peer.Role == config.Wallet {
		c.window = answersWindow
	}
	// A ledger's log and streams carry everybody's payments. A replica or a wallet has those of only its own.
	c.paced = peer.Role != config.Replica || m.role == config.Notary || m.ledger != "" && m.ledger != peer.Ledger
	c.mayQueue = m.role == config.Connector && peer.Role == config.Replica || m.role == config.Replica && peer.Role == config.Connector
	c.fellow = m.role == config.Replica && peer.Role == config.Replica && m.ledger == peer.Ledger
	c.tellsStalls = m.Stalls && (m.role == config.Replica) != (peer.Role == config.Replica)
	c.ctx, c.close = context.WithCancel(m.linkContext())
	return c
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (c *conn) post(e Event) {
	e.conn = c
	select {
	case c.events <- e:
		c.mesh.Wake()
	case <-c.mesh.ctx.Done():
	}
}

// show takes the answerer's certificate, and reports whether the dial is still wanted, just before it proves who we are.
// If several of the peer's addresses answer, only the first is.
func (c *conn) show(answerer *x509.Certificate) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.certificate != nil {
		return false
	}
	c.certificate = answerer
	return c.ctx.Err() == nil
}

// replacedBy reports whether a new connection from the peer shows that this one is dead to it. A process dials only when it
// has no link, though its dial may cross ours. Another process may have taken the place of one that hangs, and holds this open.
func (c *conn) replacedBy(accepted *conn) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inbound || c.certificate != nil && !c.certificate.Equal(accepted.certificate)
}

// giveWay ends a dial, and moves what it was to carry to the peer's own connection. It refuses once the dial is shown,
// since the peer would see a link end. A connection is shown before it is accepted, so both ends cannot give way.
func (c *conn) giveWay(accepted *conn) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.certificate != nil || c.ctx.Err() != nil {
		return false
	}
	c.close()
	accepted.write(c.queue)
	return true
}

// serve starts an authenticated connection, and returns at once.
func (c *conn) serve(secured *tls.Conn) {
	m, k, socket := c.mesh, secured.NetConn().(*carrier), net.Conn(secured)
	m.versions.agreed(c.peer)
	c.served.Store(true)
	fd := fdOf(k.Conn)
	c.ports = portsOf(k.Conn, c.inbound)
	if m.Tap != nil {
		socket = m.Tap(c.machine, socket)
	} else if m.pump != nil && k.detach() == nil {
		if fd = (descriptor{k}); fd.Control(stampArrivals) == nil && m.Delay != nil {
			c.distance = &distance{delay: m.Delay(c.machine)}
		}
	}
	if m.Socket != nil && (c.inbound || k.detached) {
		m.Socket(c.machine, fd)
	}
	c.mu.Lock()
	_ = fd.Control(func(fd uintptr) { _, c.output = deliveryOf(fd) })
	c.socket, c.carrier, c.fd, c.pumping.number = socket, k, fd, k.fd
	c.mu.Unlock()
	// Closing TLS politely could block on a peer that does not read.
	if k.detached {
		c.pumped.Store(true)
		context.AfterFunc(c.ctx, func() {
			k.Close()
			m.pump.poke(c)
			c.post(Event{ended: true})
		})
		m.pump.poke(c)
	} else {
		c.handled = make(chan struct{}, 1)
		context.AfterFunc(c.ctx, func() { k.Close() })
		go func() {
			c.end(c.stream())
			c.post(Event{ended: true})
		}()
	}
	c.write(nil)
	m.Wake() // For the watchdog, as in SendNow.
}

func (c *conn) end(cause error) {
	slog.Debug("link ended", "peer", c.peer, "cause", cause)
	c.close()
}

// release takes the weight of messages that have been handled off the window.
func (c *conn) release(weight int) {
	switch left := c.waiting.Add(-int64(weight)); {
	case left >= c.window || left+int64(weight) < c.window:
	case c.carrier.detached:
		c.mesh.pump.poke(c)
	default:
		signal(c.handled)
	}
}

// write sends a batch, which it keeps, and never blocks.
func (c *conn) write(batch []byte) {
	if c.offer(batch, nil, false) {
		go c.drain()
	}
}

// offer sends a batch and some more messages. It does so at once if it can, unless that is
// to be done beside the caller. Otherwise it queues them, and reports whether drain must now be called.
func (c *conn) offer(batch []byte, later []wire.Value, beside bool) (drain bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	unsent := len(c.queue) + len(batch)
	if c.ctx.Err() != nil || unsent > maxQueue || c.socket != nil && unsent+int(c.carrier.pending.Load()) > maxQueue {
		c.close()
		return false
	}
	if c.socket == nil || unsent+len(later) == 0 {
		c.enqueue(batch)
		return false
	}
	if !c.watched && c.mesh.pump != nil {
		c.watched = true
		c.mesh.watch(c)
	}
	if c.named != nil {
		c.named.ask()
	}
	if c.carrier.detached && !beside && !c.writing && len(c.queue)+len(later) == 0 {
		c.transmit(batch)
		return false
	}
	if c.enqueue(batch); len(later) > 0 {
		c.later = append(c.later, later...)
		c.owed.Add(1)
	}
	if c.writing {
		return false
	}
	if c.writing = true; !c.carrier.detached {
		go c.drain() // It may block.
	}
	return c.carrier.detached
}

func (c *conn) enqueue(batch []byte) {
	if len(batch) > 0 && len(c.later) > 0 {
		if c.queue, c.later = encode(c.queue, c.later, maxQueue); len(c.later) > 0 {
			c.close()
			return
		}
	}
	if len(c.queue) == 0 {
		c.queue = batch
		return
	}
	c.queue = extend(c.queue, batch)
	giveBack(batch)
}

func (c *conn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.queue)+len(c.later) > 0 && c.ctx.Err() == nil {
		batch, later, owed := c.queue, c.later, c.owed.Load()
		c.queue, c.later = nil, nil
		c.mu.Unlock()
		c.transmit(batch)
		c.transmitEach(later)
		c.owed.Add(-owed)
		c.mu.Lock()
	}
	c.writing = false
}

func (c *conn) transmit(batch []byte) {
	var err error
	if len(batch) > 0 {
		batch = c.depart(batch)
	}
	if c.carrier.detached {
		for rest := batch; len(rest) > 0 && err == nil; rest = rest[min(len(rest), writeSize):] {
			if _, err = c.socket.Write(rest[:min(len(rest), writeSize)]); err == nil {
				err = c.carrier.flush()
			}
		}
	} else if err = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err == nil {
		_, err = c.socket.Write(batch)
	}
	if giveBack(batch); err != nil {
		c.end(err)
	}
}
