// Package tap slows a process's connections, or holds them still. Package drop cuts them.
//
// It holds bytes back and never drops any from a live stream, as with TCP: after
// a partition, all that was sent arrives late, unless the connection has ended.
package tap

import (
	"bytes"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Rule is one fault on the traffic to and from some peers.
type Rule struct {
	ID       int
	To, From []string      // In order.
	Cut      bool          // Nothing passes while the rule lasts.
	Delay    time.Duration // Delays add up.
}

// A Board holds the rules for all of a process's connections.
type Board struct {
	held  func(rule, bytes int)
	rules atomic.Pointer[ruleSet]
}

type ruleSet struct {
	rules    []Rule
	replaced chan struct{}
}

// NewBoard returns a board that tells held of the bytes that each rule holds back.
func NewBoard(held func(rule, bytes int)) *Board {
	b := &Board{held: held}
	b.rules.Store(&ruleSet{replaced: make(chan struct{})})
	return b
}

// Set replaces the rules.
func (b *Board) Set(rules []Rule) {
	close(b.rules.Swap(&ruleSet{rules, make(chan struct{})}).replaced)
}

// Tap returns a connection that obeys the rules. It has no read deadlines.
func (b *Board) Tap(peer string, c net.Conn) net.Conn {
	return &conn{Conn: c, in: lane{board: b, peer: peer}, out: lane{board: b, peer: peer, outbound: true}, ended: make(chan struct{})}
}

// Delay is for one that reads a peer's socket itself. Its result says how long the rules hold back some bytes that have come.
func (b *Board) Delay(peer string) func(bytes int) time.Duration {
	return (&lane{board: b, peer: peer}).delay
}

// window is how many reads or writes may be on their way. Beyond it the sender waits.
const window = 1024

// A lane is one direction of a connection. It costs nothing until a rule first
// applies, and from then on has a queue and a goroutine.
type lane struct {
	board    *Board
	peer     string
	outbound bool
	queue    chan parcel
	set      *ruleSet // The last that it has seen,
	obeyed   []Rule   // and those of its rules that apply.
}

type parcel struct {
	data []byte
	err  error // The end of the stream, which is news like any other.
	due  time.Time
}

func (l *lane) obeys(r *Rule) bool {
	peers := r.From
	if l.outbound {
		peers = r.To
	}
	_, found := slices.BinarySearch(peers, l.peer)
	return found
}

// stamp says when data that sets out now may arrive, and whether any rule applies to it.
func (l *lane) stamp(data []byte, err error) (p parcel, ruled bool) {
	p = parcel{data, err, time.Now().Add(l.delay(len(data)))}
	return p, len(l.obeyed) > 0
}

func (l *lane) delay(bytes int) (delay time.Duration) {
	if set := l.board.rules.Load(); set != l.set {
		l.set, l.obeyed = set, slices.DeleteFunc(slices.Clone(set.rules), func(r Rule) bool { return !l.obeys(&r) })
	}
	for _, r := range l.obeyed {
		delay += r.Delay
		l.board.held(r.ID, bytes)
	}
	return delay
}

// await reports whether the parcel's time came before the connection ended.
func (l *lane) await(p parcel, ended <-chan struct{}) bool {
	for {
		set := l.board.rules.Load()
		var due <-chan time.Time
		if wait := time.Until(p.due); wait > 0 {
			due = time.After(wait)
		} else if !slices.ContainsFunc(set.rules, func(r Rule) bool { return r.Cut && l.obeys(&r) }) {
			return true
		}
		select {
		case <-due:
		case <-set.replaced:
		case <-ended:
			return false
		}
	}
}

// A conn may have one reader and one writer at a time.
type conn struct {
	net.Conn
	in, out  lane
	arrived  parcel // What Read has not yet handed over.
	deadline time.Time
	ended    chan struct{}
	once     sync.Once
}

func (c *conn) end() { c.once.Do(func() { close(c.ended) }) }

func (c *conn) Close() error {
	c.end()
	return c.Conn.Close()
}

func (c *conn) Read(b []byte) (int, error) {
	if c.in.queue == nil {
		n, err := c.Conn.Read(b)
		p, ruled := c.in.stamp(b[:n], err)
		if !ruled || errors.Is(err, net.ErrClosed) {
			if err != nil {
				c.end()
			}
			return n, err
		}
		p.data, c.in.queue = bytes.Clone(p.data), make(chan parcel, window)
		c.in.queue <- p
		if err == nil {
			go c.receive()
		}
	}
	for len(c.arrived.data) == 0 {
		if c.arrived.err != nil {
			c.end()
			return 0, c.arrived.err
		}
		select {
		case c.arrived = <-c.in.queue:
			if c.in.await(c.arrived, c.ended) {
				continue
			}
		case <-c.ended:
		}
		c.arrived = parcel{err: net.ErrClosed}
	}
	n := copy(b, c.arrived.data)
	c.arrived.data = c.arrived.data[n:]
	return n, nil
}

func (c *conn) receive() {
	buffer := make([]byte, 16<<10)
	for {
		n, err := c.Conn.Read(buffer)
		if errors.Is(err, net.ErrClosed) { // By this end, which needs no network to know it.
			c.end()
			return
		}
		p, _ := c.in.stamp(bytes.Clone(buffer[:n]), err)
		select {
		case c.in.queue <- p:
			if err == nil {
				continue
			}
		case <-c.ended:
		}
		return
	}
}

// SetWriteDeadline bounds the wait for room in the window, and not for the bytes to arrive.
func (c *conn) SetWriteDeadline(t time.Time) error {
	c.deadline = t
	if c.out.queue != nil {
		return nil
	}
	return c.Conn.SetWriteDeadline(t)
}

func (c *conn) Write(b []byte) (int, error) {
	p, ruled := c.out.stamp(b, nil)
	if c.out.queue == nil {
		if !ruled {
			return c.Conn.Write(b)
		}
		c.out.queue = make(chan parcel, window)
		go c.send()
	}
	var timeout <-chan time.Time
	if !c.deadline.IsZero() {
		timeout = time.After(time.Until(c.deadline))
	}
	p.data = bytes.Clone(b)
	select {
	case c.out.queue <- p:
		return len(b), nil
	case <-timeout:
		return 0, os.ErrDeadlineExceeded
	case <-c.ended:
		return 0, net.ErrClosed
	}
}

// send stops at a failed write, and leaves it to the reader to hear of the end when the rules allow.
func (c *conn) send() {
	for err := c.Conn.SetWriteDeadline(time.Time{}); err == nil; {
		select {
		case p := <-c.out.queue:
			if !c.out.await(p, c.ended) {
				return
			}
			_, err = c.Conn.Write(p.data)
		case <-c.ended:
			return
		}
	}
}
