package link

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"example.com/relay/internal/config"
)

// A process that hangs keeps its links open, and its successor on another machine cannot call everybody. If the
// directory has the new address, SetDirectory ends those links. This file does the same when a host name is pointed there.

// lookEvery is the least time for which a peer must have left something unanswered before its name is looked up again.
const lookEvery = 500 * time.Millisecond

// followName ends a dialled connection once its peer is silent, and the name that was dialled leads to its successor.
func (c *conn) followName(member *config.Member, reached netip.Addr, process *x509.Certificate) {
	if host, _, _ := net.SplitHostPort(member.Address); !isName(host) {
		return
	}
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for asked := false; ; asked = c.wrote.Swap(false) {
		c.answered.Store(false)
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		}
		// A probe may take seconds, in which the peer may answer after all.
		if asked && !c.answered.Load() && c.mesh.hasMoved(c.ctx, member, reached.Unmap(), process) && !c.answered.Load() {
			slog.Info("a silent peer's name now leads to another machine", "peer", c.peer)
			c.close()
		}
	}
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
