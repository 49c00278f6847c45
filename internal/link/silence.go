package link

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"
)

// This file keeps TCP's backoff from prolonging a partition. TCP doubles its wait
// with each retransmission, so a connection that outlived a partition would stay
// silent for up to as long again, and a signature has half a second to get through.
// So a connection ends once it has gone silent, and dialling does not back off.

// checkEvery is how often the kernel is asked about data that it has had to send again. Silence takes three times
// that to show, so other data is asked about half as often, or sooner if the process is awake anyway.
const checkEvery = 200 * time.Millisecond

// A delivery is how a socket's data is getting on. It is the peer's kernel that
// acknowledges data, so a peer that is paused or slow to read is not silent.
type delivery int

const (
	acknowledged delivery = iota
	underWay
	repeated
	silent
)

// A watchdog has the connections whose data may not have arrived. The pump runs it.
type watchdog struct {
	mu          sync.Mutex
	conns       []*conn
	early, late time.Time // Between which the next check is made. Zero if there are none.
	spare       []*conn
}

func (m *Mesh) watch(c *conn) {
	if m.watchdog.add(time.Now(), 2*checkEvery, c) && m.helped.Load() {
		m.pump.wake() // It may be asleep with no alarm.
	}
}

// add reports whether it has brought the next check forward.
func (w *watchdog) add(now time.Time, within time.Duration, c *conn) (sooner bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conns = append(w.conns, c)
	if sooner = w.late.IsZero() || now.Add(within).Before(w.late); sooner {
		w.early, w.late = now.Add(within*3/4), now.Add(within)
	}
	return sooner
}

func (w *watchdog) due() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.late
}

func (w *watchdog) checkIfDue(now time.Time) {
	w.mu.Lock()
	if w.early.IsZero() || now.Before(w.early) {
		w.mu.Unlock()
		return
	}
	conns := w.conns
	w.conns, w.early, w.late = w.spare, time.Time{}, time.Time{}
	w.mu.Unlock()
	for _, c := range conns {
		state, lossy := c.checkDelivery(now), c.loss.lossy(now)
		switch state {
		case underWay:
			w.add(now, 2*checkEvery, c)
		case repeated:
			w.add(now, checkEvery, c)
		}
		if state == repeated || lossy && now.Sub(c.toldStalled) >= tellLossyEvery {
			c.toldStalled = now
			c.tellStalled(lossy, state != repeated && state != silent)
		}
	}
	clear(conns)
	w.spare = conns[:0]
}

// tellStalled never blocks. If there is no room for the news, the next check brings it.
func (c *conn) tellStalled(lossy, between bool) {
	if !c.tellsStalls {
		return
	}
	select {
	case c.events <- Event{conn: c, stalled: true, lossy: lossy, between: between}:
		c.mesh.Wake()
	default:
	}
}

// checkDelivery ends a connection that is silent, or whose peer has stopped reading.
func (c *conn) checkDelivery(now time.Time) delivery {
	c.mu.Lock()
	defer c.mu.Unlock()
	state, t := c.delivery()
	c.noteOutput(now, t)
	switch taken, offered := c.carrier.progress(); {
	case c.backlog.stuck(now, taken, offered):
		state = silent
	case state == silent && c.ctx.Err() == nil && (c.mayQueue || c.loss.lossy(now)) && c.doubt(t.acked):
		state = repeated
	case state == acknowledged && (c.writing || taken < offered):
		state = underWay
	}
	if state == silent {
		c.close()
	}
	c.watched = state == underWay || state == repeated
	return state
}

// A backlog is what a socket had been offered at some time. It must take that within writeTimeout.
type backlog struct {
	offered uint64
	since   time.Time
}

func (b *backlog) stuck(now time.Time, taken, offered uint64) bool {
	if taken >= b.offered {
		*b = backlog{offered, now}
	}
	return now.Sub(b.since) > writeTimeout
}

func (c *conn) delivery() (state delivery, t output) {
	state = silent // If the socket is closed.
	_ = c.fd.Control(func(fd uintptr) { state, t = deliveryOf(fd) })
	return state, t
}

// A queue that has just formed is as silent as a cut. To end a link then only lengthens the queue, and a claim may be waiting.
// So between a connector and a replica, or on a lossy line, a silent connection ends once a knock that was sent later has been answered first.
const (
	knockEvery = 400 * time.Millisecond
	// On a lossy line a knock would win by chance, so it waits for TCP to have tried twice more.
	lossyKnock = 2 * time.Second
	// longestQueue is half of the usual gap. A longer silence ends the connection, unless its line is lossy.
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
		if address = member.Address; c.machine != member.Name {
			address = member.Standby
		}
	}
	lossy := c.loss.lossy(now)
	if address != "" && now.Sub(s.knocked) >= knockEvery && (!lossy || now.Sub(s.since) >= lossyKnock) {
		s.knocked = now
		go c.knockBeside(address, acked)
	}
	return now.Sub(s.since) < longestQueue || lossy
}

func (c *conn) knockBeside(address string, acked uint64) {
	ctx, cancel := context.WithTimeout(c.ctx, briefAttempt)
	defer cancel()
	answer, err := c.mesh.dialer(c.machine).DialContext(ctx, "tcp", address)
	if err == nil {
		abandon(answer)
	}
	if _, since := c.delivery(); since.acked == acked && (err == nil || errors.Is(err, syscall.ECONNREFUSED)) {
		c.close()
	}
}
