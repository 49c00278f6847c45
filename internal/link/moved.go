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
	host, _, _ := net.SplitHostPort(address)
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
		if asked && !c.answered.Load() && c.mesh.leadsElsewhere(c.ctx, host, reached) {
			slog.Info("a silent peer's name now leads to another machine", "peer", c.peer)
			c.close()
		}
	}
}

// leadsElsewhere is false if the name cannot be looked up, since a link that is ended could then not be made again.
func (m *Mesh) leadsElsewhere(ctx context.Context, host string, reached netip.Addr) bool {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	found, err := m.lookUp(ctx, "ip", host)
	return err == nil && !slices.ContainsFunc(found, func(a netip.Addr) bool { return a.Unmap() == reached.Unmap() })
}
