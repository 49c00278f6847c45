// Package link carries messages between the members of a directory, in batches,
// over mutually authenticated TLS.
//
// Messages to a peer arrive in order, or not at all. Whenever any may have been
// lost, in either direction, a Down is delivered before anything newer.
// The exceptions are in ahead.go and shortcut.go.
package link

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node/counts"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// MaxMessage is the largest encoded message that a peer may send.
	MaxMessage = 4 << 20
	// FullBatch is the size at which a batch waits no longer, since more company would save next to nothing.
	FullBatch = 64 << 10
	// MaxBurst is how much a core may have on its way to one peer, and leave ample room for its other messages.
	MaxBurst = maxQueue / 2

	usualSize  = 1 << 10  // Of a message that is yet to be encoded.
	maxQueue   = 32 << 20 // Unsent bytes, beyond which a slow reader is cut off.
	minBackoff = 20 * time.Millisecond
	maxBackoff = 500 * time.Millisecond

	// notaryEvents lets a notary's links go on reading through a long round, since a signature has arrived only once it is read.
	notaryEvents = 1 << 14
)

// Down says that the link with a peer has ended, or could not be made. Sending
// to the peer again dials again, after a pause that grows with each failure.
type Down struct{}

// Stalled says that the peer's machine has not acknowledged something in the usual time, so that the link may be cut. A peer that is only slow causes none.
type Stalled struct {
	// Lossy says that its line has lately been dropping packets and yet delivering them, so that it is more likely to be full than cut. That is told even between stalls.
	Lossy bool
	// Between says that this is such a time, and nothing is overdue.
	Between bool
}

// Refused comes before the Down of a dial that was refused at every address. Only a replica is told, and only of a peer that has a standby.
type Refused struct{}

// TellsStalls reports whether this system lets a mesh see that.
const TellsStalls = canPoll

// A Mesh is one member's links. One goroutine owns it, and passes every event to Handle,
// keeping each peer's in order. A node's shell takes them with Wait and Gather. A simpler owner may read Urgent and Events.
type Mesh struct {
	// Tap, if set before Listen or Send, wraps each connection once its peer is known.
	Tap func(peer string, c net.Conn) net.Conn
	// Delay, if set before Listen or Send, says how long to hold back some bytes that have come from a peer. It needs the pump, and so no Tap.
	Delay func(peer string) func(bytes int) time.Duration
	// Socket, if set before Listen or Send, is given each socket before it dials, and again if it has another descriptor once its peer is known.
	Socket func(peer string, c syscall.RawConn)
	// Shortcut, if set before Listen or Send, has the first look at what arrives.
	Shortcut Shortcut
	// Stalls, if set before Listen or Send, has Stalled and Proxied delivered for links between a replica and any other kind of node.
	Stalls bool
	// Now, if set before Listen or Send, is the clock by which messages are stamped as they are read.
	Now func() protocol.Instant
	// Introduce, if set before Listen or Send, is given a later entry or a newcomer's papers that have come in a handshake. It returns once the directory has that.
	Introduce func(context.Context, *protocol.Directory)

	ctx             context.Context
	lookUp          func(ctx context.Context, network, host string) ([]netip.Addr, error)
	own             atomic.Pointer[credentials]
	role            config.Role // Of its own member,
	ledger          string      // and that member's, if it is a replica or a wallet.
	directory       atomic.Pointer[config.Directory]
	unlisten        func() // Nil unless it listens.
	rateMu          sync.Mutex
	rate            flow.Limit // Of what each peer sends.
	urgent          chan Event
	events          chan Event
	peers           map[string]*peer
	sending         sync.Map // Each peer's first connection, by its firm's identity.
	arriving        sync.Map // Each arrival that the owner has yet to hear of.
	elders          sync.Map // By address, the attempt that a dial has left to the next.
	losses          sync.Map // By peer.
	line            line
	heirlooms       atomic.Int32 // How many of those a ration covers.
	lately, longAgo ration       // For peers that went then.
	watchdog        watchdog
	file            file
	driver
	versions   versions
	reception  reception
	twin       twin
	unsent     []*peer
	overtaking []*peer    // Those with something for their second connections.
	outgoing   wire.Value // The last message since a Flush,
	framed     []byte     // and its bytes: one for many peers is encoded once.
}

// A peer has two connections if both ends dialled at once. Each end sends on
// its first, and they end together.
type peer struct {
	name    string
	role    config.Role // When we first met it. It serves only for counts.
	conns   []*conn
	batch   []byte
	later   []wire.Value // What follows that, and is yet to be encoded. See encode.go.
	due     time.Time    // When the batch must leave,
	cause   wire.Value   // and for whose sake.
	backoff time.Duration
	absence absence
	flushed time.Time
	dialled time.Time // When the last dial began, after its pause.

	second *conn  // See ahead.go.
	ahead  []byte // Its batch.
}

func (p *peer) waiting() bool { return len(p.batch)+len(p.later) > 0 }

// An Event is news of a connection.
type Event struct {
	conn     *conn
	accepted *config.Member
	ended    bool
	stalled  bool
	lossy    bool
	between  bool
	refused  bool
	messages []message
	weight   int
	read     protocol.Instant
}

// An arrival is a peer's new connection, of either kind.
type arrival struct {
	peer   string
	second bool
}

type message struct {
	value  wire.Value
	weight int
}

// From names the peer, and says whether its link is urgent.
func (e Event) From() (peer string, urgent bool) { return e.conn.peer, e.conn.window == urgentWindow }

// Ahead reports whether the event is of a second connection, and so need not wait for the peer's others.
func (e Event) Ahead() bool { return e.conn.second }

// Len is the number of the event's messages.
func (e Event) Len() int { return len(e.messages) }

// Message returns one of those, and when it was read.
func (e Event) Message(i int) (wire.Value, protocol.Instant) { return e.messages[i].value, e.read }

// Weight is roughly the work of reading the event's messages: their bytes, and something for each.
func (e Event) Weight() int { return e.weight }

// New returns a mesh whose connections last no longer than ctx.
func New(ctx context.Context, key protocol.PrivateKey, directory *config.Directory) (*Mesh, error) {
	own, err := newCredentials(key, directory)
	m := &Mesh{ctx: ctx, urgent: make(chan Event, 512), events: make(chan Event, 512), peers: map[string]*peer{}, file: make(file, fileWidth)}
	m.lookUp = net.DefaultResolver.LookupNetIP
	m.rate = flow.Limit{PerSecond: peerRate(runtime.GOMAXPROCS(0)), Burst: peerBurst}
	m.own.Store(own)
	m.directory.Store(directory)
	if self := directory.Holder(key.Public()); self != nil {
		m.role, m.reception.house = self.Role, houseOf(self.Name)
		if self.Role == config.Notary {
			m.events = make(chan Event, notaryEvents)
		}
		if self.Role == config.Replica || self.Role == config.Wallet {
			m.ledger = self.Ledger
		}
	}
	m.bell, m.retired, m.alarm = make(chan struct{}, 1), make(chan struct{}, 1), time.NewTimer(0)
	if err == nil && canPoll {
		var p *pump
		if p, err = newPump(m); err == nil {
			m.pump = p
			context.AfterFunc(ctx, p.poller.close)
		}
	}
	m.SetHelp(HelpReading)
	context.AfterFunc(ctx, m.Wake)
	return m, err
}

// SetDirectory changes who may connect. The links of those who no longer may
// end at once, so that nothing from an old key is taken for its successor's word.
// A peer with a new address gets a Down too. What was sent while it had none is lost, and
// a process that hangs at its old one would hold the link for as long as its kernel takes data.
func (m *Mesh) SetDirectory(directory *config.Directory, deliver func(from string, message any)) {
	old := m.directory.Swap(directory)
	for name, p := range m.peers {
		was, is := old.Member(name), directory.Member(name)
		moved := dialable(is) && (was == nil || was.Address != is.Address || was.Standby != "" && was.Standby != is.Standby)
		if moved || (len(p.conns) > 0 || p.second != nil) && !same(was, is) {
			m.drop(p, deliver)
		}
	}
}

// SetKey ends every link, if the mesh had another key. Call it after SetDirectory. Even with
// the same key, handshakes then show the latest entry: peers may have refused the one before.
func (m *Mesh) SetKey(key protocol.PrivateKey, deliver func(from string, message any)) {
	was, directory := m.own.Load(), m.directory.Load()
	sameKey := key.Public() == was.key.Public()
	if entry := carried(key, directory); sameKey && (entry == nil || was.entry != nil && entry.Serial == was.entry.Serial) {
		return
	}
	own, err := numberedCredentials(key, directory, was.serial, was.subject)
	if err != nil {
		panic(err) // It has made one from the same template.
	}
	if sameKey {
		own.handshakes = was.handshakes
		m.own.Store(own)
		return
	}
	m.own.Store(own)
	for _, p := range m.peers {
		if len(p.conns) > 0 || p.second != nil {
			m.drop(p, deliver)
		}
	}
}

func same(a, b *config.Member) bool { return a != nil && b != nil && a.Key == b.Key }

func dialable(m *config.Member) bool { return m != nil && m.Address != "" }

// IsUrgent reports whether a peer's link is urgent. Those of replicas and notaries are few, and carry the logs and the verdicts.
// To a notary, though, replicas are callers: their questions can be answered only once its log has moved.
func IsUrgent(own, peer config.Role) bool {
	return peer == config.Notary || peer == config.Replica && own != config.Notary
}

// Urgent has the events of urgent links. It is long, since a link that waits for room here holds up its shortcut too.
func (m *Mesh) Urgent() <-chan Event { return m.urgent }

// Events has those of all other links.
func (m *Mesh) Events() <-chan Event { return m.events }

// Handle passes on an event's messages, and any Down, to deliver.
func (m *Mesh) Handle(e Event, deliver func(from string, message any)) {
	m.HandleWhile(e, deliver, func(wire.Value) bool { return true })
}

// HandleWhile is Handle, but asks after each message whether to go on, even if that was lost with its link.
// It returns an event with the messages that are left, which must be handled before any later one of the connection.
func (m *Mesh) HandleWhile(e Event, deliver func(from string, message any), goOn func(wire.Value) bool) (rest Event) {
	c, weight := e.conn, e.weight
	if c.link == nil {
		c.link = m.peer(c.peer)
	}
	if len(e.messages) == 0 {
		m.handleChange(c.link, e, deliver)
		return Event{}
	}
	for more := true; more && len(e.messages) > 0; {
		next := e.messages[0]
		e.messages[0], e.messages, e.weight = message{}, e.messages[1:], e.weight-next.weight
		if c == c.link.second && c.inbound {
			deliver(c.peer, Ahead{next.value})
		} else if slices.Contains(c.link.conns, c) { // Or it is left over from a link whose end was already reported.
			m.handle(c, next.value, deliver)
		}
		more = goOn(next.value)
	}
	c.release(weight - e.weight)
	return e
}

// handleChange takes the arrival or the end of a connection.
func (m *Mesh) handleChange(p *peer, e Event, deliver func(from string, message any)) {
	if e.accepted != nil {
		m.arriving.Delete(arrival{e.conn.peer, e.conn.second})
	}
	switch {
	case e.stalled:
		if slices.Contains(p.conns, e.conn) {
			deliver(p.name, Stalled{Lossy: e.lossy, Between: e.between})
		}
	case e.accepted != nil && !same(e.accepted, m.directory.Load().Member(p.name)):
		e.conn.close() // The directory changed during its handshake.
	case e.accepted != nil && p.turnsAway(e.conn):
	case e.conn.second:
		m.handleSecond(p, e, deliver)
	case e.accepted != nil:
		// Our own dial may never be answered, and must not hold up a link that works.
		if len(p.conns) == 1 && p.conns[0].giveWay(e.conn) {
			p.conns = nil
		}
		if slices.ContainsFunc(p.conns, func(c *conn) bool { return c.replacedBy(e.conn) }) {
			m.drop(p, deliver)
		}
		m.add(p, e.conn)
	case slices.Contains(p.conns, e.conn):
		if e.conn.served.Load() {
			signal(m.twin.lost)
		}
		if e.refused {
			deliver(p.name, Refused{})
		}
		m.drop(p, deliver)
	}
}

// handle skips a message that a later release has added, so that such a one can be rolled out.
func (m *Mesh) handle(c *conn, message wire.Value, deliver func(from string, message any)) {
	c.link.backoff, c.link.absence = 0, absence{}
	if unknown, ok := message.(*wire.Unrecognized); ok {
		c.skipping.Do(func() {
			slog.Warn("skipping a message that this release does not know", "peer", c.peer, "number", unknown.Number)
		})
		return
	}
	deliver(c.peer, message)
	if last, ok := message.(*protocol.Unwatch); ok && last.HangUp {
		m.drop(c.link, deliver)
	}
}

func (m *Mesh) add(p *peer, c *conn) {
	counts.Links.Add(1)
	p.conns = append(p.conns, c)
	m.sending.Store(p.conns[0].key, p.conns[0])
}

func (m *Mesh) drop(p *peer, deliver func(string, any)) {
	for _, c := range p.conns {
		m.sending.Delete(c.key)
		c.close()
	}
	p.endSecond()
	p.conns, p.batch, p.later = nil, nil, nil
	p.backoff = min(max(2*p.backoff, minBackoff), maxBackoff)
	deliver(p.name, Down{})
}

// Send adds a message to the peer's batch, which leaves at the next Flush. A peer with no
// address cannot be dialled, so it gets nothing from its Down until it next speaks.
// A message must not change until that Flush, or with HelpBothWays at all.
func (m *Mesh) Send(to string, message wire.Value) { m.SendWithin(to, message, 0) }

// SendWithin is Send for a message that may wait so long for others to travel with.
func (m *Mesh) SendWithin(to string, message wire.Value, wait time.Duration) {
	p, due := m.peer(to), time.Time{}
	if wait > 0 && len(p.batch)+len(p.later)*usualSize < FullBatch {
		due = time.Now().Add(wait)
	}
	if !p.waiting() {
		m.unsent = append(m.unsent, p)
	}
	if !p.waiting() || due.Before(p.due) {
		p.due, p.cause = due, message
	}
	counts.Message(string(p.role), bodyOf(message))
	if len(p.later) > 0 || m.help == HelpBothWays && len(p.conns) > 0 && p.conns[0].brisk() {
		p.later = append(p.later, message)
		return
	}
	start := len(p.batch)
	if start == 0 {
		p.batch = borrow()
	} else if start > maxQueue {
		return // Flush will end the link. Short questions must not buy answers without end.
	}
	if m.framed != nil && message == m.outgoing {
		p.batch = append(p.batch, m.framed...)
		return
	}
	m.outgoing = message
	p.batch = appendFrame(p.batch, message)
	m.framed = p.batch[start:]
}

// bodyOf names a request by its body, for counts.
func bodyOf(message wire.Value) wire.Value {
	if r, ok := message.(*protocol.Request); ok && r.Body != nil {
		return r.Body
	}
	return message
}

func appendFrame(batch []byte, message wire.Value) []byte {
	start := len(batch)
	batch = wire.AppendMessage(append(batch, 0, 0, 0, 0), message)
	size := len(batch) - start - headerSize
	if size > MaxMessage {
		slog.Error("a message is too large, and its peer will hang up", "type", fmt.Sprintf("%T", message), "bytes", size)
	}
	binary.BigEndian.PutUint32(batch[start:], uint32(size))
	return batch
}

// Flush starts sending the batches that are due, and never blocks. It returns
// when to call it again, or the zero time if nothing is waiting.
func (m *Mesh) Flush() (next time.Time) {
	m.flushAhead()
	m.outgoing, m.framed = nil, nil
	if len(m.unsent) == 0 {
		return next
	}
	now := time.Now()
	var queued []*conn
	m.unsent = slices.DeleteFunc(m.unsent, func(p *peer) bool {
		if m.hold(p, now); p.waiting() && p.due.After(now) {
			if next.IsZero() || p.due.Before(next) {
				next = p.due
			}
			return false
		}
		counts.Batch(string(p.role), bodyOf(p.cause))
		if p.waiting() && m.connect(p) && p.conns[0].offer(p.batch, p.later, m.help == HelpBothWays) {
			queued = append(queued, p.conns[0])
		}
		p.batch, p.later, p.cause, p.flushed = nil, nil, nil, now
		return true
	})
	for some := range slices.Chunk(queued, len(queued)/writers+1) {
		go drainAll(some)
	}
	return next
}

func drainAll(conns []*conn) {
	for _, c := range conns {
		c.drain()
	}
}

// connect reports whether the peer has a connection, if only one being dialled.
func (m *Mesh) connect(p *peer) bool {
	if len(p.conns) > 0 {
		return true
	}
	member := m.directory.Load().Member(p.name)
	if !dialable(member) {
		return false
	}
	c := m.newConn(member, false)
	m.add(p, c)
	pause := p.backoff/2 + rand.N(p.backoff/2+1)
	if time.Since(p.dialled) >= dialTimeout { // It has waited long enough.
		pause = min(pause, rand.N(minBackoff))
	}
	p.dialled = time.Now().Add(pause)
	ration, waits := m.rationFor(p, member)
	go c.dial(member, pause, ration, waits)
	return true
}

func (m *Mesh) peer(name string) *peer {
	p := m.peers[name]
	if p == nil {
		p = &peer{name: name}
		if member := m.directory.Load().Member(name); member != nil {
			p.role = member.Role
		}
		m.peers[name] = p
	}
	return p
}
