package standby

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A wallet's link with our predecessor looks sound for as long as that is only paused, and nothing but a greeting ends it within a takeover's
// time. Whoever else has such a link loses it as soon as we have something to say to them.
//
// In a large network few wallets have a link with any one connector, and a lost machine would set off a handshake between every wallet
// and each of its connectors. So the active node names its callers to its partner, which greets those at once. It may not have
// been told of the last, so it greets the rest too, but slowly, and has them hang up. See journal/full-lines.md.
const (
	sweepEvery = 200 * time.Millisecond
	sweepWidth = 4
	// toldFor is how long the names count after the partner last spoke. It answers a waiting connector every 5 s.
	toldFor = 12 * time.Second
)

// told is what a waiting node knows of its partner's callers.
type told struct {
	wallets map[string]bool // Nil until it has been told.
	heard   protocol.Instant
}

// hear takes any input from the partner.
func (t *told) hear(now protocol.Instant, network *config.Directory, input any) {
	switch m := input.(type) {
	case node.Down:
		return
	case *protocol.Callers:
		if t.wallets == nil {
			t.wallets = map[string]bool{}
		}
		for _, name := range m.Wallets {
			if network.Is(name, config.Wallet) {
				t.wallets[name] = true
			}
		}
	}
	t.heard = now
}

// at returns the wallets, or nil if any at all may have a link.
func (t *told) at(now protocol.Instant) map[string]bool {
	if now.Sub(t.heard).Abs() > toldFor {
		return nil
	}
	return t.wallets
}

// A greeter is the active node's part.
type greeter struct {
	begun   bool
	unswept []string
	swept   protocol.Instant
	callers map[string]bool // The wallets that have spoken in this spell.
	partner string          // The name by which that has spoken, while its link lasts.
}

// hear takes every input, before the core does. So the partner is told of a wallet no later than that is answered.
func (g *greeter) hear(c *config.Node, from string, input any, out *node.Outbox) {
	if c.Connector == nil || !c.Network.Large() || g.callers[from] {
		return
	}
	_, down := input.(node.Down)
	switch m := c.Network.Member(from); {
	case m == nil:
	case down:
		if from == g.partner {
			g.partner = ""
		}
	case m.For == c.Name && from != g.partner:
		g.partner = from
		out.Send(from, &protocol.Callers{Wallets: slices.Sorted(maps.Keys(g.callers))})
	case m.Role == config.Wallet:
		if g.callers[from] = true; g.partner != "" {
			out.Send(g.partner, &protocol.Callers{Wallets: []string{from}})
		}
	}
}

// begin is given the predecessor's callers, or nil if they are not known.
func (g *greeter) begin(c *config.Node, callers map[string]bool, out *node.Outbox) {
	g.begun = true
	for _, l := range c.Network.Ledgers {
		switch {
		case l.Wallet == "" || l.Wallet == c.Name:
		case callers == nil || callers[l.Wallet]:
			out.Send(l.Wallet, &protocol.Echo{Answer: true})
		default:
			g.unswept = append(g.unswept, l.Wallet)
		}
	}
	if n := len(g.unswept); n > 0 { // Or all the successors of one machine would call the same wallets together.
		first := c.Duty.Rank % uint64(n)
		g.unswept = slices.Concat(g.unswept[first:], g.unswept[:first])
	}
}

// sweep greets a few of the rest, and returns when to call it again, or zero.
func (g *greeter) sweep(now protocol.Instant, out *node.Outbox) protocol.Instant {
	if len(g.unswept) == 0 {
		return 0
	}
	if now.Sub(g.swept).Abs() >= sweepEvery {
		n := min(len(g.unswept), sweepWidth)
		for _, wallet := range g.unswept[:n] {
			if !g.callers[wallet] {
				out.Send(wallet, &protocol.Unwatch{HangUp: true})
			}
		}
		g.unswept, g.swept = g.unswept[n:], now
	}
	return g.swept.Add(sweepEvery)
}
