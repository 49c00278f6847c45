package standby

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// Leave is a local input, which says that the process is about to end. It is called with whether the node's partner is taking over.
// If so the node should go on serving, since its spell ends by itself. While the home ledger has no leader, it is not called.
type Leave func(relieved bool)

// cutOffAfter is how long a node must have heard nothing from its home ledger, to take another peer's word that it has a successor.
const cutOffAfter = time.Second

// active ends its spell when the node has a successor.
type active struct {
	spell
	core     node.Core
	began    protocol.Instant
	greeter  greeter
	replicas []string         // Those of the home ledger,
	heard    protocol.Instant // and when one last spoke.
	leave    Leave            // Nil unless it waits for an answer,
	asked    []string         // which one of these may give.
	// contest, unless it is nil, is called once if another of a connector's ledgers knows of a successor, and its home does not say so.
	contest func(*config.Node)
}

func (a *active) Step(now protocol.Instant, from string, input any) {
	p := a.post
	if a.over {
		return
	}
	atHome := slices.Contains(a.replicas, from)
	a.began = cmp.Or(a.began, now)
	p.rest.step(input)
	a.greeter.hear(p.config, from, input, &a.out)
	switch m := input.(type) {
	case node.Reload:
		if a.reload(a.core, now, m); p.config.Duty.Second && !p.config.Partnered() {
			a.finish(p.config)
		} else {
			a.findHome()
		}
	case Leave:
		a.handOver(m)
	case *protocol.HandOver:
		if atHome {
			a.answer(m.Taken)
		}
	case *protocol.Outranked:
		if p.config.Connector != nil && !p.config.Partnered() {
			return // It could only stop, and one ledger's word would then cost it its claims on others.
		}
		if atHome {
			p.highest = max(p.highest, min(m.Rank, math.MaxInt64)) // A leader's clock may have been ahead when it gave that.
		}
		if atHome || now.Sub(max(a.heard, a.began)) > cutOffAfter && a.heeds(from) {
			slog.Info("its partner has taken over", "says", from)
			a.finish(p.config.Waiting())
		} else if a.contest != nil && p.config.Connector != nil && a.heeds(from) {
			a.contest(p.config)
			a.contest = nil
		}
	case node.Down:
		if a.asked = slices.DeleteFunc(a.asked, func(replica string) bool { return replica == from }); len(a.asked) == 0 {
			a.answer(false)
		}
		a.core.Step(now, from, input)
	default:
		if atHome {
			a.heard = now
		}
		a.core.Step(now, from, input)
	}
}

// heeds reports whether a peer's word can end the spell of a node that is cut off from home. A wallet is then of no use
// anyway. A connector may be trading elsewhere, and could not begin again, so it heeds only the ledgers that it has chosen.
func (a *active) heeds(peer string) bool {
	c := a.post.config
	m := c.Network.Member(peer)
	chosen := func(p config.Pair) bool { return p.From == m.Ledger || p.To == m.Ledger }
	return m != nil && c.Partnered() && (c.Connector == nil || m.Role == config.Replica && slices.ContainsFunc(c.Connector.Pairs, chosen))
}

func (a *active) findHome() {
	c := a.post.config
	if a.replicas = nil; c.Network.Ledger(c.HomeLedger()) != nil {
		a.replicas = c.Network.Ledger(c.HomeLedger()).Replicas
	}
}

func (a *active) handOver(leave Leave) {
	if a.post.leaving = true; !a.post.config.Partnered() {
		leave(false)
		return
	}
	a.leave, a.asked = leave, slices.Clone(a.replicas)
	for _, replica := range a.replicas {
		a.out.Send(replica, &protocol.HandOver{})
	}
}

func (a *active) answer(relieved bool) {
	if leave := a.leave; leave != nil {
		a.leave = nil
		leave(relieved)
	}
}

func (a *active) Ready(now protocol.Instant) node.Effects {
	if a.over {
		return node.Effects{}
	}
	if p := a.post; !a.greeter.begun && a.heard != 0 && p.relieves {
		a.greeter.begin(p.config, p.callers, &a.out)
	}
	next := a.greeter.sweep(now, &a.out)
	effects := a.ready(a.core, now)
	if next != 0 && (effects.Wake == 0 || next < effects.Wake) {
		effects.Wake = next
	}
	return effects
}
