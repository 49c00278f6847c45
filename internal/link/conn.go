package link

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"slices"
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
	// writeTimeout ends a link whose peer has stopped reading.
	writeTimeout = 20 * time.Second
	// A connection is not read while this weight of its messages waits for the mesh's
	// owner. So a flood waits in its sender's socket, and no peer has two large messages
	// in memory. A message weighs its bytes, messageWeight, and what its items cost.
	window        = 128 << 10
	urgentWindow  = 4 * window
	messageWeight = 64
)

// A conn is one connection. It always has a goroutine reading, and has one
// writing only while there is something to write: most links are idle.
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

	skipping sync.Once     // Warns of the first message that we do not know.
	heard    bool          // A message has been read.
	waiting  atomic.Int64  // The weight of what has been read and not yet handled.
	handled  chan struct{} // Says that this is back within the window.

	wrote, answered atomic.Bool // Since followName last looked. An answer undoes wrote.

	mu           sync.Mutex
	socket       net.Conn        // Nil until the handshake is done.
	fd           syscall.RawConn // Of that socket.
	queue, spare []byte
	writing      bool
	// certificate is the peer's, which each of its processes makes afresh. A dial has none until it is about to show ours.
	certificate *x509.Certificate
	watched     bool // The mesh's watchdog has it.
	silence     silence
}

func (m *Mesh) newConn(peer *config.Member, inbound bool) *conn {
	c := &conn{
		mesh: m, peer: peer.Name, key: peer.Identity(), events: m.events, window: window, inbound: inbound,
		handled: make(chan struct{}, 1),
	}
	if IsUrgent(m.role, peer.Role) {
		c.events, c.window = m.urgent, urgentWindow
	}
	// A ledger's log and streams carry everybody's payments. A replica or a wallet has those of only its own.
	c.paced = peer.Role != config.Replica || m.role == config.Notary || m.ledger != "" && m.ledger != peer.Ledger
	c.mayQueue = m.role == config.Connector && peer.Role == config.Replica || m.role == config.Replica && peer.Role == config.Connector
	c.ctx, c.close = context.WithCancel(m.ctx)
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

// serve runs an authenticated connection until it ends.
func (c *conn) serve(socket, raw net.Conn) {
	// Closing TLS politely could block on a peer that does not read.
	context.AfterFunc(c.ctx, func() { raw.Close() })
	if c.mesh.Tap != nil {
		socket = c.mesh.Tap(c.peer, socket)
	}
	c.mu.Lock()
	c.socket, c.fd = socket, fdOf(raw)
	c.mu.Unlock()
	c.write(nil)
	slog.Debug("link ended", "peer", c.peer, "cause", c.read(socket))
	c.close()
	c.post(Event{ended: true})
}

// read blocks while the mesh's owner is behind, so a flood slows only its sender.
func (c *conn) read(socket net.Conn) error {
	buf := make([]byte, 0, 512)
	for cost := 0; ; {
		if err := c.pace(cost); err != nil {
			return err
		}
		n, err := socket.Read(buf[len(buf):cap(buf)])
		if err != nil {
			return err
		}
		c.wrote.Store(false)
		c.answered.Store(true)
		buf = buf[:len(buf)+n]
		e, extra, rest, err := c.split(buf)
		if err != nil {
			slog.Warn("hanging up", "peer", c.peer, "cause", err)
			c.charge(malformedCost)
			return err
		}
		cost = n + extra
		if len(e.messages) > 0 {
			if c.mesh.Now != nil {
				e.read = c.mesh.Now()
			}
			c.waiting.Add(int64(e.Weight()))
			c.post(e)
		}
		for c.waiting.Load() >= c.window {
			select {
			case <-c.handled:
			case <-c.ctx.Done():
				return c.ctx.Err()
			}
		}
		full := len(buf) == cap(buf)
		if len(rest) < len(buf) {
			buf = append(reuse(buf), rest...)
		}
		if cap(buf)-len(buf) < 256 || full && cap(buf) < 32<<10 {
			buf = slices.Grow(buf, max(2*cap(buf)-len(buf), 512))
		}
	}
}

// split decodes the whole messages at the start of buf, and returns those that are for the mesh's owner, and what all of them cost beyond their bytes.
func (c *conn) split(buf []byte) (e Event, extra int, rest []byte, err error) {
	for len(buf) >= headerSize {
		size := int(binary.BigEndian.Uint32(buf))
		if size > MaxMessage {
			return Event{}, 0, nil, fmt.Errorf("a message of %d bytes is too large", size)
		}
		if len(buf) < headerSize+size {
			break
		}
		value, items, err := wire.DecodeCounting(buf[headerSize : headerSize+size])
		if err != nil {
			return Event{}, 0, nil, err
		}
		// The owner gets a connection's first, which tells it that the peer is back.
		if take := c.mesh.Shortcut; !c.heard || c.second || take == nil || !take(c.key, value) {
			e.messages = append(e.messages, message{value, headerSize + size + messageWeight + items*itemCost})
		}
		c.heard = true
		extra += messageCost + items*itemCost
		buf = buf[headerSize+size:]
	}
	return e, extra, buf, nil
}

func (c *conn) write(batch []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil || len(c.queue)+len(batch) > maxQueue {
		c.close()
		return
	}
	c.queue = append(c.queue, batch...)
	if c.socket != nil && !c.writing && len(c.queue) > 0 {
		c.writing = true
		go c.drain()
	}
}

func (c *conn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.watched {
		c.watched = true
		c.mesh.watchdog.watch(c)
	}
	for len(c.queue) > 0 {
		batch := c.queue
		c.queue = c.spare
		c.mu.Unlock()
		c.wrote.Store(true)
		err := c.socket.SetWriteDeadline(time.Now().Add(writeTimeout))
		if err == nil {
			_, err = c.socket.Write(batch)
		}
		c.mu.Lock()
		c.spare = reuse(batch)
		if err != nil {
			c.close()
			return
		}
	}
	c.writing = false
}
