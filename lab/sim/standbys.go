package sim

import (
	"io"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/standby"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A member with a standby is two machines with one Member. This file is standby.Run and link/duty.go for those.

// RunStandbys plays one seed in which most wallets and connectors have two nodes. In every fourth, ledgers are restored.
func RunStandbys(seed uint64, trace io.Writer) Result {
	if seed%4 == 0 {
		return runRestore(seed, trace, false, (*plot).drawPairs)
	}
	if seed%8 == 1 {
		return play(seed, trace, func(p *plot) { p.drawShortGaps(false) })
	}
	return play(seed, trace, func(p *plot) {
		p.weather, p.span = pick(p.world, []weather{rough, rough, storm}), p.between(2*time.Second, 8*time.Second)
		p.listener = p.spring
		p.open(p.drawPairs())
		p.runUntil(p.now.Add(warmUp + time.Second))
		p.suspects = p.all(config.Notary)[:p.spec.ledgers[0].trust.f]
		if p.audit.untimely = true; p.weather == storm {
			p.drawFaults()
		}
		for _, name := range p.spec.paired {
			p.drawTakeover(p.named[name])
		}
		p.drawOrders()
		p.runUntil(p.end)
		p.checkPairs()
	})
}

// drawShortGaps takes ledgers to their bounds while connectors, which rely on standbys to claim, are down for long.
// Those standbys either take over, or only claim.
func (p *plot) drawShortGaps(paired bool) {
	p.weather, p.span, p.listener = rough, p.between(time.Second, 6*time.Second), p.spring
	s := p.drawSpec()
	for i, c := range s.connectors {
		if s.connectors[i].standby, s.connectors[i].relies = !paired, true; paired {
			s.paired = append(s.paired, c.name)
		}
	}
	p.open(s)
	if p.runUntil(p.now.Add(warmUp)); paired {
		p.runUntil(p.now.Add(time.Second))
	}
	p.suspects = p.all(config.Notary)[:s.ledgers[0].trust.f]
	p.drawFaults()
	if p.drawOrders(); paired {
		p.runUntil(p.end)
		p.checkPairs()
	}
}

func (p *plot) drawPairs() *spec {
	s := p.drawSpec()
	for _, l := range s.ledgers {
		s.paired = append(s.paired, walletOf(l.id))
	}
	for i, c := range s.connectors {
		s.paired, s.connectors[i].standby = append(s.paired, c.name), false
	}
	s.paired = slices.DeleteFunc(s.paired, func(string) bool { return p.oneIn(5) })
	return s
}

// drawTakeover troubles one pair, for far longer than a connector may be down, in a way that must cost it nothing.
func (p *plot) drawTakeover(first *machine) {
	p.during(15*time.Second, []*machine{first, first.partner}, func() func() {
		m := first.active()
		self, home := []*machine{m}, p.replicas(m.config.HomeLedger())
		switch p.rand.IntN(8) {
		case 0, 1:
			p.counts["pauses of an active node"]++
			return p.freeze(m)
		case 2:
			p.counts["cuts between partners"]++
			m = pick(p.world, []*machine{m, m.partner})
			return p.partition([]*machine{m}, []*machine{m.partner}, true)
		case 3:
			return p.partition(self, pick(p.world, [][]*machine{home, p.others(m)}), p.oneIn(2))
		case 4:
			return p.partition(home, self, true)
		case 5:
			p.counts["restarts of both nodes"]++
			p.crash(pick(p.world, []fate{kept, synced, empty}), m, m.partner)()
		case 6:
			m.stop()
			return func() { p.after(2*time.Second, m.start) }
		case 7:
			return p.crash(pick(p.world, []fate{kept, synced, empty}), m)
		}
		return func() {}
	})
}

// checkPairs wants a healed network to come to rest, with one node of each pair active and the other standing by.
func (w *world) checkPairs() {
	restless := func(name string) bool {
		m := w.named[name].active()
		other := m.partner.process
		return !m.listens() || other == nil || !other.waits() || other.duty.(interface{ Unready() error }).Unready() != nil
	}
	for began, takeovers := w.now, -1; takeovers != w.counts["takeovers"] || slices.ContainsFunc(w.spec.paired, restless); w.runUntil(w.now.Add(3 * time.Second)) {
		if takeovers = w.counts["takeovers"]; w.now.Sub(began) > 2*recovery {
			w.breach("one node of two is active", "%v have not come to rest", slices.DeleteFunc(slices.Clone(w.spec.paired), func(name string) bool { return !restless(name) }))
		}
	}
}

// enrolSeconds adds their machines, and the names by which nodes go while they wait.
func (w *world) enrolSeconds() {
	for _, name := range w.spec.paired {
		first, settings := w.named[name], *w.named[name].config
		settings.Duty.Second = true
		first.partner = &machine{world: w, Member: first.Member, config: &settings, partner: first}
		w.machines = append(w.machines, first.partner)
		for _, c := range []*config.Node{first.config.Waiting(), settings.Waiting()} {
			w.named[c.Name] = &machine{world: w, Member: c.Self(), config: c}
		}
	}
}

// A spell is empty for a node that has no partner.
type spell struct {
	station *standby.Post
	as      *config.Node
	duty    node.Core
	waited  *wallet.Standby // The core of the spell before, if it was one.
}

func (m *machine) firstSpell() spell {
	if m.partner == nil {
		return spell{}
	}
	post := standby.NewPost(m.config)
	return spell{station: post, as: post.Config()}
}

func (s *spell) waits() bool { return s.as != nil && s.as.Waits() }

func (s *spell) rank() uint64 {
	if s.as == nil {
		return 0
	}
	return s.as.Duty.Rank
}

// face is the machine that its peers take a process for.
func (p *process) face() *machine {
	if p.as == nil {
		return p.machine
	}
	return p.named[p.as.Name]
}

func (p *process) bootToWait() (err error) {
	if p.Role == config.Wallet {
		p.core, _ = wallet.OpenStandby(p.as, p.dataFolder())
	} else {
		p.core, _, err = connector.OpenStandby(p.as, p.clock(), p.dataFolder())
	}
	return err
}

// wrapped puts round a core what the shell does.
func (p *process) wrapped(core node.Core) node.Core {
	if p.station == nil {
		return toldOfStalls(node.WithDetours(p.config, core))
	}
	p.duty = p.station.Begin(p.core, core, p.endSpell)
	return toldOfStalls(node.WithDetours(p.as, p.duty))
}

func toldOfStalls(d *node.Detours) node.Core {
	d.ToldOfStalls = true
	return d
}

func (p *process) deposed() {
	if p.station != nil {
		p.station.Deposed()
		p.endSpell()
	}
}

func (p *process) endSpell() {
	p.after(p.between(ms, 5*ms), func() {
		if !p.alive() {
			return
		} else if p.paused {
			p.after(100*ms, p.endSpell)
			return
		}
		next := spell{station: p.station, as: p.station.Config()}
		next.waited, _ = p.core.(*wallet.Standby)
		if p.waits() && p.Role == config.Connector && next.as != nil {
			p.linger()
		} else if p.kill(kept); next.as == nil {
			return
		}
		p.say("%s goes on as %s, at rank %d", next.as.Machine(), next.as.Name, next.rank())
		if p.run(next); next.waits() {
			return
		}
		p.counts["takeovers"]++
		if old := p.partner.process; old != nil { // Its customers follow.
			for _, hangUp := range old.hangUps {
				hangUp()
			}
		}
	})
}

func (p *process) linger() {
	p.lingering = p
	p.after(standby.LingerTime(p.config), func() {
		if p.alive() {
			p.stopLingering(kept)
		}
	})
}

func (m *machine) stopLingering(fate fate) {
	if p := m.lingering; p != nil {
		m.lingering = nil
		p.abandonLinks(fate == synced)
	}
}

// stop is SIGTERM.
func (m *machine) stop() {
	p := m.process
	if p == nil {
		return
	}
	m.counts["handovers"]++
	end := func() {
		if p.alive() {
			m.kill(kept)
		}
	}
	p.post(standby.Leave(func(relieved bool) {
		if !relieved {
			m.after(0, end)
		}
	}))
	m.after(1500*ms, end)
}

func (m *machine) listens() bool { return m.process != nil && !m.process.waits() }

// active is the one of a member's nodes that a customer would reach. If both listen, it may be either.
func (m *machine) active() *machine {
	if other := m.partner; other != nil && other.listens() && !other.paused && (!m.listens() || m.paused || m.oneIn(2)) {
		return other
	}
	return m
}

// answerer is the one of a member's nodes that a dial finds, or else waits for.
func (m *machine) answerer(dialler *machine) *machine {
	if m = m.active(); m.partner != nil && m.partner.listens() && (!m.listens() || !m.reaches(dialler, m)) {
		return m.partner
	}
	return m
}

// outranked turns a new connection away if its member has a link from a later node.
func (c *conn) outranked() bool {
	i := slices.IndexFunc(c.peer.conns, func(old *conn) bool { return old.other != nil && old.other.owner.rank() > c.other.owner.rank() })
	if i >= 0 {
		c.write([]frame{{data: wire.EncodeMessage(&protocol.Outranked{Rank: c.peer.conns[i].other.owner.rank()})}})
		c.closed = true
		c.transmit(nil, time.Second)
		c.owner.counts["links outranked"]++
	}
	return i >= 0
}
