package link

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"
)

// A process that hangs keeps its links open, and its successor on another machine cannot call everybody. If the
// directory has the new address, SetDirectory ends those links. This file does the same when a host name is pointed there.

// lookEvery is the least time for which a peer must have left something unanswered before its name is looked up again.
const lookEvery = 500 * time.Millisecond

// followName ends a dialled connection once its peer is silent, and the name that was dialled leads elsewhere.
func (c *conn) followName(address string, reached netip.Addr) {
	host, port, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err == nil {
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
		if asked && !c.answered.Load() && c.mesh.hasMoved(c.ctx, host, port, reached) {
			slog.Info("a silent peer's name now leads to another machine", "peer", c.peer)
			c.close()
		}
	}
}

// hasMoved is false unless something listens where the name now leads, since a link that is ended could not be made again.
func (m *Mesh) hasMoved(ctx context.Context, host, port string, reached netip.Addr) bool {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	found, err := m.lookUp(ctx, "ip", host)
	if err != nil || slices.ContainsFunc(found, func(a netip.Addr) bool { return a.Unmap() == reached.Unmap() }) {
		return false
	}
	return slices.ContainsFunc(found, func(a netip.Addr) bool {
		probe, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(a.Unmap().String(), port))
		if err == nil {
			probe.Close()
		}
		return err == nil
	})
}
