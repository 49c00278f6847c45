package link

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"
)

// A host name may have several addresses. The standard dialer stops at the first that takes
// a connection, whoever is there, and spends all of dialTimeout on one that drops packets.

// An attempt reports whether it has found the peer at a numeric address.
type attempt func(ctx context.Context, address string) bool

// search makes attempts on the addresses that a peer's name has, or comes to have meanwhile, until one succeeds or all have failed.
func (m *Mesh) search(ctx context.Context, address string, try attempt) bool {
	host, port, _ := net.SplitHostPort(address)
	if !isName(host) {
		return try(ctx, address)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+handshakeTimeout)
	defer cancel()
	lookUp := func(ctx context.Context) []netip.Addr { return m.addresses(ctx, host) }
	return race(ctx, port, lookUp(ctx), lookUp, try)
}

// race tries each address once. It goes on to the next when an attempt fails or has taken dialEvery, since one that drops packets,
// or at which a process hangs, must not hide the rest. While attempts hang and no address is left, it asks more, unless that is nil,
// and then tries again those that have failed: the successor of a hung process may have started since.
func race(ctx context.Context, port string, untried []netip.Addr, more func(context.Context) []netip.Addr, try attempt) bool {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	type result struct {
		at netip.Addr
		ok bool
	}
	tried, results := map[netip.Addr]bool{}, make(chan result)
	var failed []netip.Addr
	for running, found := 0, false; ; {
		untried = slices.DeleteFunc(untried, func(a netip.Addr) bool { return tried[a] })
		if len(untried) > 0 && ctx.Err() == nil {
			at := untried[0]
			tried[at] = true
			running++
			go func() {
				ok := try(ctx, net.JoinHostPort(at.String(), port))
				if ok {
					stop() // The other attempts, and any lookup.
				}
				results <- result{at, ok}
			}()
		}
		if running == 0 {
			return found
		}
		select {
		case r := <-results:
			running--
			found, failed = found || r.ok, append(failed, r.at)
		case <-time.After(dialEvery):
			if more != nil && !slices.ContainsFunc(untried, func(a netip.Addr) bool { return !tried[a] }) {
				for _, a := range failed {
					delete(tried, a)
				}
				untried, failed = more(ctx), nil
			}
		}
	}
}

func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

// addresses returns none if the name cannot be looked up.
func (m *Mesh) addresses(ctx context.Context, host string) []netip.Addr {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	found, err := m.lookUp(ctx, "ip", host)
	if err != nil {
		slog.Debug("could not look up a peer's name", "host", host, "cause", err)
	}
	for i := range found {
		found[i] = found[i].Unmap()
	}
	return found
}
