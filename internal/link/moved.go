package link

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/relay/internal/config"
)

// A process that hangs keeps its links open, and its successor on another machine cannot call everybody. If the
// directory has the new address, SetDirectory ends those links. This file does the same when a host name is pointed there.

// lookEvery is the least time for which a peer must have left something unanswered before its name is looked up again.
const lookEvery = 500 * time.Millisecond

// named is the state of a connection that was dialled by a host name. It has a timer only while it is in use.
type named struct {
	mu       sync.Mutex
	asked    time.Time // Of the first write since the last read. Zero if there is none.
	timer    *time.Timer
	watching bool
}

func (n *named) ask() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.asked.IsZero() {
		n.asked = time.Now()
	}
	if !n.watching {
		n.watching = true
		n.timer.Reset(lookEvery)
	}
}

func (n *named) hear() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.asked = time.Time{}
}

// look reports whether the peer is silent and has moved. If it is only silent, the next write has it looked for again.
func (n *named) look(moved func() bool) bool {
	n.mu.Lock()
	asked := n.asked
	n.mu.Unlock()
	silent := !asked.IsZero() && time.Since(asked) >= lookEvery
	gone := silent && moved()

	n.mu.Lock()
	defer n.mu.Unlock()
	silent = silent && n.asked.Equal(asked) // A probe may take seconds, in which the peer may answer after all.
	if n.watching = !silent && !n.asked.IsZero(); n.watching {
		n.timer.Reset(lookEvery - time.Since(n.asked))
	}
	return gone && silent
}

// followName has a dialled connection ended once its peer is silent, and the name that was dialled leads to its successor.
func (c *conn) followName(member *config.Member, reached netip.Addr, process *x509.Certificate) {
	if host, _, _ := net.SplitHostPort(member.Address); !isName(host) || c.machine != member.Name {
		return
	}
	n := new(named)
	n.timer = time.AfterFunc(time.Hour, func() {
		if c.ctx.Err() == nil && n.look(func() bool { return c.mesh.hasMoved(c.ctx, member, reached.Unmap(), process) }) {
			slog.Info("a silent peer's name now leads to another machine", "peer", c.peer)
			c.close()
		}
	})
	n.timer.Stop()
	c.named = n
}

// hasMoved is false unless the member itself answers where its name now leads, since a link that is ended could not be made again.
// It breaks the handshake off before showing who we are, so the successor sees no link come and go.
func (m *Mesh) hasMoved(ctx context.Context, member *config.Member, reached netip.Addr, process *x509.Certificate) bool {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+maxHandshakeWait)
	defer cancel()
	host, port, _ := net.SplitHostPort(member.Address)
	found := m.addresses(ctx, host)
	stillNamed := slices.Contains(found, reached)
	others := slices.DeleteFunc(found, func(a netip.Addr) bool { return a == reached })
	return race(ctx, port, others, nil, func(ctx context.Context, address string) (proved bool) {
		_, _ = m.call(ctx, member, address, Version, func(answerer *x509.Certificate) bool {
			proved = !stillNamed || !sameProcess(answerer, process) // Or it is one slow process with two addresses.
			return false
		})
		return proved
	})
}
