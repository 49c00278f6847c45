package link

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"
)

// This file keeps TCP's backoff from prolonging a partition. TCP doubles its wait
// with each retransmission, so a connection that outlived a partition would stay
// silent for up to as long again, and a signature has half a second to get through.
// So a connection ends once it has gone silent, and dialling does not back off.

// checkEvery is how often the kernel is asked about data that has been written.
const checkEvery = 200 * time.Millisecond

// A delivery is how a socket's data is getting on. It is the peer's kernel that
// acknowledges data, so a peer that is paused or slow to read is not silent.
type delivery int

const (
	acknowledged delivery = iota
	underWay
	silent
)

// A watchdog has one timer for all the connections whose data may not have arrived.
type watchdog struct {
	mu    sync.Mutex
	conns []*conn
}

func (w *watchdog) watch(conns ...*conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.conns) == 0 && len(conns) > 0 {
		time.AfterFunc(checkEvery, w.check)
	}
	w.conns = append(w.conns, conns...)
}

func (w *watchdog) check() {
	w.mu.Lock()
	conns := w.conns
	w.conns = nil
	w.mu.Unlock()
	w.watch(slices.DeleteFunc(conns, (*conn).checkDelivery)...)
}

// checkDelivery ends a connection that is silent, and reports whether it needs no more watching.
func (c *conn) checkDelivery() (done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	state, acked := c.delivery()
	if state == silent && c.mayQueue && c.ctx.Err() == nil && c.doubt(acked) {
		state = underWay
	}
	if state == silent {
		c.close()
	}
	c.watched = state == underWay || state == acknowledged && c.writing
	return !c.watched
}

// delivery also returns how many bytes the peer has acknowledged in all.
func (c *conn) delivery() (state delivery, acked uint64) {
	state = silent // If the socket is closed.
	_ = c.fd.Control(func(fd uintptr) { state, acked = deliveryOf(fd) })
	return state, acked
}

// A queue that has just formed is as silent as a cut. To end a link then only lengthens the queue, and a claim may be waiting.
// So between a connector and a replica, a silent connection ends once a knock that was sent later has been answered first.
const (
	knockEvery = 400 * time.Millisecond
	// longestQueue is half of the usual gap. A longer silence ends the connection in any case.
	longestQueue = 4 * time.Second
)

// A silence lasts for as long as no more is acknowledged.
type silence struct {
	acked          uint64
	since, knocked time.Time
}

// doubt reports whether a silence may yet be a queue, and tries to find out.
func (c *conn) doubt(acked uint64) bool {
	s, now := &c.silence, time.Now()
	if s.since.IsZero() || s.acked != acked {
		*s = silence{acked: acked, since: now}
	}
	address := c.socket.RemoteAddr().String()
	if member := c.mesh.directory.Load().Member(c.peer); c.inbound && member != nil {
		address = member.Address
	}
	if address != "" && now.Sub(s.knocked) >= knockEvery {
		s.knocked = now
		go c.knockBeside(address, acked)
	}
	return now.Sub(s.since) < longestQueue
}

func (c *conn) knockBeside(address string, acked uint64) {
	ctx, cancel := context.WithTimeout(c.ctx, briefAttempt)
	defer cancel()
	answer, err := c.mesh.dialer(c.peer).DialContext(ctx, "tcp", address)
	if err == nil {
		answer.Close()
	}
	if _, since := c.delivery(); since == acked && (err == nil || errors.Is(err, syscall.ECONNREFUSED)) {
		c.close()
	}
}
