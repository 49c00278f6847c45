package link

import (
	"slices"
	"sync"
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
	state := silent // If the socket is closed.
	_ = c.fd.Control(func(fd uintptr) { state = deliveryOf(fd) })
	if state == silent {
		c.close()
	}
	c.watched = state == underWay || state == acknowledged && c.writing
	return !c.watched
}
