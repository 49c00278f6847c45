package link

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	readSize = 32 << 10
	// plainSize has room for a read, and for what TLS has kept of a record from before it.
	plainSize = readSize + 17<<10
	// fullPause is how long a connection waits if the channel for its events is full.
	fullPause = 2 * time.Millisecond
	// yieldEvery is the longest that the pump goes without letting the process's other sockets be looked at, but for one round.
	yieldEvery = 2 * time.Millisecond
)

// A pump reads all of a mesh's sockets, with one set of buffers. One goroutine at a time turns it: see drive.go.
type pump struct {
	mesh   *Mesh
	poller *poller

	conns   []*conn // By socket.
	active  []*conn // Those that may have something to read.
	paused  []*conn // Those that wait for a time.
	distant []*conn // Those with parcels. See distance.go.
	next    time.Time
	report  func(int, readiness)

	raw, plain []byte
	messages   []message
	yielded    time.Time

	woken, asleep atomic.Bool

	mu    sync.Mutex
	poked []*conn
	any   atomic.Bool
}

type readiness struct{ readable, writable, ended bool }

// pumping is a connection's state in the pump.
type pumping struct {
	number         int // Of its socket.
	adopted        bool
	active, paused bool
	ended          bool // The peer has hung up, which shows only once all before that has been read.
	until          time.Time
	undelivered    Event
}

func newPump(m *Mesh) (p *pump, err error) {
	p = &pump{mesh: m}
	p.report = p.note
	p.poller, err = newPoller()
	return p, err
}

// poke has the pump look at a connection that is new, has ended, or may be read again. Any goroutine may call it.
func (p *pump) poke(c *conn) {
	p.mu.Lock()
	p.poked = append(p.poked, c)
	p.mu.Unlock()
	p.any.Store(true)
	p.wake()
}

// wake ends the present sleep, or the next. Any goroutine may call it.
func (p *pump) wake() {
	if !p.woken.Swap(true) && p.asleep.Load() {
		p.poller.interrupt()
	}
}

// sleep returns when the pump needs a turn, when it is woken, or at a time unless that is zero.
func (p *pump) sleep(now, until time.Time) {
	until = earliest(until, earliest(p.next, p.mesh.watchdog.due()))
	until = earliest(until, p.land(now))
	slept := false
	if len(p.active) == 0 && !p.woken.Load() && (until.IsZero() || until.After(now)) {
		p.poller.setAlarm(until)
		p.asleep.Store(true)
		slept = !p.woken.Load() && p.poller.wait()
		p.asleep.Store(false)
	}
	if slept {
		p.yielded = time.Time{}
	} else if p.yielded.IsZero() {
		p.yielded = now
	} else if now.Sub(p.yielded) >= yieldEvery {
		p.yielded = now
		p.poller.yield()
	}
	p.woken.Store(false)
}

// turn reads each connection that is ready, so many times at most. If emit refuses an event, it is offered again soon.
// It calls first before it reads, and after it has taken on any new connection.
func (p *pump) turn(now time.Time, reads int, first func(), emit func(Event) bool) {
	if p.any.Load() {
		p.takePoked()
	}
	first()
	p.poller.each(p.report)
	p.land(now)
	if !p.next.IsZero() && !p.next.After(now) {
		p.resume(now)
	}
	p.active = slices.DeleteFunc(p.active, func(c *conn) bool {
		for i := 0; i < reads && c.pumping.active; i++ {
			c.pumping.active = p.serve(now, c, emit)
		}
		return !c.pumping.active
	})
	p.mesh.watchdog.checkIfDue(now)
}

func (p *pump) takePoked() {
	p.any.Store(false)
	p.mu.Lock()
	poked := p.poked
	p.poked = nil
	p.mu.Unlock()
	for _, c := range poked {
		switch s := &c.pumping; {
		case c.ctx.Err() != nil:
			if s.adopted && p.conns[s.number] == c {
				p.conns[s.number] = nil
			}
			continue
		case !s.adopted:
			p.conns = append(p.conns, make([]*conn, max(s.number+1-len(p.conns), 0))...)
			p.conns[s.number], s.adopted = c, true
			var err error
			if _ = c.fd.Control(func(fd uintptr) { err = p.poller.add(int(fd)) }); err != nil {
				c.end(err)
			}
			if c.distance != nil { // For what the handshake has read ahead.
				p.pause(c, time.Now().Add(c.distance.delay(0)))
			}
		}
		p.activate(c)
	}
}

func (p *pump) note(socket int, r readiness) {
	c := p.conns[socket]
	if c == nil {
		return
	}
	if r.writable && c.carrier.pending.Load() > 0 {
		if err := c.carrier.flush(); err != nil {
			r.readable, r.ended = true, true // What it sent first is still read.
		}
	}
	if c.pumping.ended = c.pumping.ended || r.ended; r.readable {
		p.activate(c)
	}
}

func (p *pump) activate(c *conn) {
	if s := &c.pumping; !s.active && !s.paused {
		s.active, p.active = true, append(p.active, c)
	}
}

func (p *pump) pause(c *conn, until time.Time) {
	c.pumping.paused, c.pumping.until = true, until
	p.paused, p.next = append(p.paused, c), earliest(p.next, until)
}

func (p *pump) resume(now time.Time) {
	p.next = time.Time{}
	p.paused = slices.DeleteFunc(p.paused, func(c *conn) bool {
		if c.pumping.paused = c.pumping.until.After(now); c.pumping.paused {
			p.next = earliest(p.next, c.pumping.until)
		}
		p.activate(c)
		return !c.pumping.paused
	})
}

// serve reads a connection once, if it may be read, and reports whether it should be served again without any news of it.
func (p *pump) serve(now time.Time, c *conn, emit func(Event) bool) (again bool) {
	s := &c.pumping
	if s.undelivered.conn != nil && !p.deliver(now, s.undelivered, emit) {
		return false
	}
	if c.ctx.Err() != nil || c.waiting.Load() >= c.window {
		return false // Handle pokes it once there is room.
	}
	if c.owing { // So it is at first, since the debt may be that of an earlier connection.
		if debt := c.chargeAt(now, 0); debt > 0 {
			p.pause(c, now.Add(debt))
			return false
		}
	}
	if p.raw == nil {
		p.raw, p.plain = make([]byte, readSize), make([]byte, plainSize)
	}
	n, came, errno := p.receive(c)
	c.carrier.in = p.raw[:n]
	e, cost, err := p.decode(c, came) // Even of nothing, since the handshake may have read ahead.
	c.carrier.in, c.owing = nil, c.chargeAt(now, n+cost) > 0
	if len(e.messages) > 0 && !p.deliver(now, e, emit) && err == nil {
		return false
	}
	switch {
	case err != nil:
		c.end(err)
	case errno == syscall.EAGAIN:
	case errno != 0:
		c.end(errno)
	case n == 0:
		c.end(io.EOF)
	default:
		return n == len(p.raw) || s.ended
	}
	return false
}

// decode has TLS read all that the carrier has.
func (p *pump) decode(c *conn, came time.Time) (e Event, cost int, err error) {
	b := batch{messages: p.messages[:0]}
	for err == nil {
		filled := 0
		for err == nil && filled < len(p.plain) {
			var n int
			n, err = c.socket.Read(p.plain[filled:])
			filled += n
		}
		if malformed := c.take(&b, p.plain[:filled]); malformed != nil {
			err = malformed
		}
	}
	if err == errDrained {
		err = nil
	}
	e, p.messages = c.eventOf(&b, came), b.messages
	return e, b.cost, err
}

func (p *pump) deliver(now time.Time, e Event, emit func(Event) bool) bool {
	if e.conn.pumping.undelivered = (Event{}); emit(e) {
		return true
	}
	e.conn.pumping.undelivered = e
	p.pause(e.conn, now.Add(fullPause))
	return false
}

// earliest takes the zero time for never.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
