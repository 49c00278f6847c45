package node

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/link"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A ledger's leader may be cut off from a notary or a caller, and still lead.
// The two then talk by way of another replica, which both trust as they do the
// leader. Their cores see only a Down, as when any link is made again.
//
// This file carries the messages, path.go chooses the route, and relay.go keeps them from holding up the log.

// Relayed messages share a link with the ledger's log, so each outsider has a
// rate limit at each ledger, in bytes a second. What is beyond it is lost, as in a cut.
const (
	relayRate   = 16 << 20
	messageCost = 512
	turnCost    = 256 << 10 // A Turn is cheap to send, and a Down dear to take.
)

// MaxPadding is the most of an echo's padding that a replica returns.
const MaxPadding = 1 << 20

// Detours stands between a core and its links.
type Detours struct {
	// ToldOfStalls says that it will be given a link.Stalled for a link that may be cut, and so need seldom ask.
	ToldOfStalls bool

	core      Core
	self      *config.Member
	directory *config.Directory
	out       Outbox

	// Waits are measured on clock, which follows now but never goes back.
	now, clock protocol.Instant
	next       protocol.Instant // No path needs tending before then. Zero if none will.

	named   map[string]*path // Nil for a member that cannot be reached by a detour.
	paths   []*path
	relays  []relay
	straits straits
	limit   flow.Limit    // Of each outsider, with each ledger.
	lag     time.Duration // Is added to the wait for a ping, since a search costs a starved peer far more than the ping did.
}

// WithDetours wraps the core of the configured node.
func WithDetours(c *config.Node, core Core) *Detours {
	return &Detours{
		core: core, self: c.Self(), directory: c.Network, clock: protocol.Instant(time.Hour / time.Microsecond),
		named: map[string]*path{}, limit: flow.Limit{PerSecond: relayRate, Burst: relayRate},
	}
}

// Step implements Core.
func (d *Detours) Step(now protocol.Instant, from string, input any) {
	d.advance(now)
	if r := d.relayTo(from); r != nil {
		r.hear(input)
	}
	if d.self != nil && d.self.Role == config.Wallet && d.straits.hear(d, from, input) {
		return
	}
	switch m := input.(type) {
	case Reload:
		if d.core.Step(now, from, input); m.refusal == nil || *m.refusal == nil {
			d.self = cmp.Or(m.Config.Self(), d.self) // A replica may have been removed.
			d.reload(m.Config.Network)
		}
		return
	case Strain:
		d.lag = m.Lag()
	case link.Stalled:
		p := d.path(from)
		if d.self != nil && d.self.Role == config.Replica && (p == nil || p.via == "") {
			d.core.Step(now, from, input)
		}
		if p != nil {
			p.stalled(m.Lossy)
		}
		return
	case link.Refused:
		if p := d.path(from); p == nil || p.via == "" {
			d.core.Step(now, from, input)
		}
		return
	case *link.Proxied:
		if p := d.path(from); p != nil {
			p.beWary(forGood)
		}
		return
	case *protocol.Relayed:
		d.relayed(from, m)
		return
	case link.Ahead: // It is of no session, so it can be lost to no change of route.
		d.deliver(from, m.Message)
		return
	case Down:
		for _, p := range d.paths {
			if p.via == from {
				p.turn("", 0)
			}
		}
	}
	if p := d.path(from); p != nil {
		p.hear("", input, true)
	} else {
		d.deliver(from, input)
	}
}

// deliver gives the core an input, unless it is an echo, which every kind of node answers alike.
func (d *Detours) deliver(from string, input any) {
	echo, ok := input.(*protocol.Echo)
	if !ok || echo.Answer {
		d.core.Step(d.now, from, input)
		return
	}
	answer := &protocol.Echo{Number: echo.Number, Answer: true, Clock: d.now, Way: echo.Way, Links: echo.Links}
	if d.self != nil && d.self.Role == config.Replica && len(echo.Padding) <= MaxPadding {
		answer.Padding = echo.Padding
	}
	if p := d.path(from); p != nil {
		p.carry(answer, 0)
	} else {
		d.out.Send(from, answer)
	}
}

// Ready implements Core.
func (d *Detours) Ready(now protocol.Instant) Effects {
	d.advance(now)
	if d.next != 0 && d.next <= d.clock {
		for _, p := range d.paths {
			p.tend()
		}
	}
	effects := d.core.Ready(now)
	for _, e := range effects.Send {
		if p := d.path(e.To); p != nil {
			p.send(e)
		} else if s := d.straits[e.To]; s != nil {
			s.send(d, e)
		} else {
			d.out.effects.Send = append(d.out.effects.Send, e)
		}
	}
	for i := range d.relays {
		d.relays[i].pass(&d.out)
	}
	if d.next == changed || d.next != 0 && d.next <= d.clock {
		d.next = 0
		for _, p := range d.paths {
			if due := p.due(); due != 0 && (d.next == 0 || due < d.next) {
				d.next = due
			}
		}
	}
	if d.out.WakeAt(effects.Wake); d.next != 0 {
		d.out.WakeAt(now + d.next - d.clock)
	}
	ours := d.out.Take()
	effects.Send, effects.Wake = ours.Send, ours.Wake
	return effects
}

// changed, as Detours.next, has every path looked at in this round.
const changed = 1

func (d *Detours) advance(now protocol.Instant) {
	if d.now != 0 && now > d.now {
		d.clock += now - d.now
	}
	d.now = now
}

// path returns nil unless one of the two is a replica with others beside it, and the other is an outsider.
func (d *Detours) path(name string) *path {
	p, known := d.named[name]
	if known {
		return p
	}
	peer := d.directory.Member(name)
	if peer != nil && d.self != nil && (peer.Role == config.Replica) != (d.self.Role == config.Replica) {
		replica, allowance := d.self, peer.Name
		if peer.Role == config.Replica {
			// Any ledger can have us answer it by a detour, and must not use up what we need for another.
			replica, allowance = peer, "ledger "+peer.Ledger
		}
		if others := d.beside(replica); len(others) > 0 {
			p = &path{Detours: d, peer: peer, allowance: allowance, others: others, open: true, patience: minPatience}
			d.paths = append(d.paths, p)
		}
	}
	d.named[name] = p
	return p
}

// beside names the other replicas of a replica's ledger.
func (d *Detours) beside(replica *config.Member) []string {
	return slices.DeleteFunc(slices.Clone(d.directory.Ledger(replica.Ledger).Replicas), func(r string) bool { return r == replica.Name })
}

// reload ends the detours of members who have gone or changed their keys, as the mesh does their links.
func (d *Detours) reload(directory *config.Directory) {
	d.directory = directory
	clear(d.named)
	d.paths = slices.DeleteFunc(d.paths, func(p *path) bool {
		if m := directory.Member(p.peer.Name); m != nil && m.Key == p.peer.Key {
			if d.named[m.Name] = p; m.Role != config.Replica {
				m = d.self
			}
			p.others = d.beside(m)
		} else if p.via != "" {
			d.core.Step(d.now, p.peer.Name, Down{})
		}
		return d.named[p.peer.Name] == nil
	})
}

// relayed takes a message that has come round, or passes it on.
func (d *Detours) relayed(by string, m *protocol.Relayed) {
	from, to := d.directory.Holder(m.From), d.directory.Holder(m.To)
	beside := func(m *config.Member) bool {
		return d.self.Role == config.Replica && m.Role == config.Replica && m.Ledger == d.self.Ledger
	}
	switch {
	case from == nil || to == nil:
	case to.Name == d.self.Name:
		p := d.path(from.Name)
		if p == nil || !slices.Contains(p.others, by) {
			return
		}
		if message, err := wire.DecodeMessage(m.Message); err == nil {
			p.hear(by, message, m.Session == p.session && m.Place == p.got+1)
		}
	case from.Name != by:
	case beside(from) && to.Role != config.Replica:
		d.out.Send(to.Name, m)
	case beside(to) && from.Role != config.Replica && d.limit.Allow(d.clock, by, messageCost+len(m.Message)):
		if d.relayTo(to.Name) == nil {
			d.relays = append(d.relays, newRelay(to.Name))
		}
		d.relayTo(to.Name).add(errand{by, m, messageCost + len(m.Message)})
	}
}

// relayTo returns nil unless something has been relayed to that replica.
func (d *Detours) relayTo(name string) *relay {
	for i := range d.relays {
		if d.relays[i].to == name {
			return &d.relays[i]
		}
	}
	return nil
}
