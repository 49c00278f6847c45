package api

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
)

// maxConns leaves descriptors for the wallet's links, which settle payments.
const maxConns = 8192

// conns bounds the open connections. When there are too many, whoever has most loses its
// oldest, so nobody can keep a newcomer out. The provider's are not counted.
type conns struct {
	max int

	mu       sync.Mutex
	byHolder map[string]*list.List // Of net.Conn, oldest first.
	places   map[net.Conn]place
}

type place struct {
	holder string
	*list.Element
}

type connKey struct{}

// An ownConn is what a request knows of its connection.
type ownConn struct {
	net.Conn
	uncounted atomic.Bool // It is the provider's, or has been closed. That is for good.
}

func newConns(max int) *conns {
	return &conns{max: max, byHolder: map[string]*list.List{}, places: map[net.Conn]place{}}
}

// opened counts a new connection. A connection is its source's until it shows a token.
func (c *conns) opened(ctx context.Context, conn net.Conn) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(conn, sourceOf(conn.RemoteAddr().String()))
	if len(c.places) > c.max {
		var most *list.List
		for _, held := range c.byHolder {
			if most == nil || held.Len() > most.Len() {
				most = held
			}
		}
		oldest := most.Front().Value.(net.Conn)
		c.remove(oldest)
		go oldest.Close() // Over TLS, that writes.
	}
	return context.WithValue(ctx, connKey{}, &ownConn{Conn: conn})
}

func (c *conns) closed(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(conn)
}

// claim gives a request's connection to the holder of its token.
func (c *conns) claim(r *http.Request, customer string) {
	own, _ := r.Context().Value(connKey{}).(*ownConn)
	if own == nil || own.uncounted.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.remove(own.Conn) && customer != "" {
		c.add(own.Conn, customer)
	} else {
		own.uncounted.Store(true)
	}
}

func (c *conns) add(conn net.Conn, holder string) {
	if c.byHolder[holder] == nil {
		c.byHolder[holder] = list.New()
	}
	c.places[conn] = place{holder, c.byHolder[holder].PushBack(conn)}
}

func (c *conns) remove(conn net.Conn) bool {
	p, counted := c.places[conn]
	if !counted {
		return false
	}
	delete(c.places, conn)
	c.byHolder[p.holder].Remove(p.Element)
	if c.byHolder[p.holder].Len() == 0 {
		delete(c.byHolder, p.holder)
	}
	return true
}

// sourceOf names a stranger by its IP address, or by its IPv6 network, in which it may have every address.
func sourceOf(remote string) string {
	from, _ := netip.ParseAddrPort(remote)
	ip := from.Addr().Unmap()
	network, _ := ip.Prefix(min(ip.BitLen(), 64))
	return "from " + network.String()
}
