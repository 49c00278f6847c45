package sim

import (
	"slices"
	"sync"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/lab/cheats"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file draws a seed's faults and cheats.

// during runs a fault at some time in the span, for up to a limit.
func (p *plot) during(limit time.Duration, near []*machine, fault func() (undo func())) {
	start, length := p.between(0, p.span), p.between(0, limit)
	if p.oneIn(3) {
		length /= 10
	}
	p.end = max(p.end, p.now.Add(start+patience+length+100*ms))
	strike := sync.OnceFunc(func() { p.after(length, fault()) })
	if p.oneIn(2) {
		p.after(start, strike)
		return
	}
	p.after(start, func() { p.ambushes = append(p.ambushes, ambush{near, strike}) })
	p.after(start+patience, strike)
}

// An ambush is a fault that waits, for up to patience, until one of some
// machines has just taken a step in a payment or a recovery. Few random moments are as awkward.
type ambush struct {
	near   []*machine
	strike func()
}

const patience = time.Second

func (p *plot) spring(from *machine, e node.Envelope) {
	if len(p.ambushes) > 0 && momentous(e.Message) {
		p.springOn(from)
	}
}

func (p *plot) springOn(from *machine) {
	p.ambushes = slices.DeleteFunc(p.ambushes, func(a ambush) bool {
		sprung := slices.Contains(a.near, from) && p.oneIn(2)
		if sprung {
			p.after(p.between(0, pick(p.world, []time.Duration{0, p.spec.latency + p.spec.sync})), a.strike)
		}
		return sprung
	})
}

func momentous(message wire.Value) bool {
	switch m := message.(type) {
	case *protocol.Request:
		return momentous(m.Body)
	case *protocol.Changes:
		return len(m.Escrows)+len(m.Briefs) > 0
	case *protocol.Prepare, *protocol.Void, *protocol.Receive, *protocol.Claim, *protocol.Submit, *protocol.Votes, *protocol.Seals, *protocol.Verdicts, *tally.Entry:
		return true
	case *replication.Fetch, *replication.Standing, *statesync.Fetch:
		return true
	}
	return false
}

func (p *plot) drawCheats() {
	notaries := p.all(config.Notary)
	p.rand.Shuffle(len(notaries), func(i, j int) { notaries[i], notaries[j] = notaries[j], notaries[i] })
	p.suspects, p.cheating = notaries[:p.spec.ledgers[0].trust.f], p.oneIn(2)
	cheat := func(m *machine, ways []cheats.How) {
		if p.oneIn(2) {
			ways = []cheats.How{pick(p.world, ways)}
		}
		p.misbehave(m, ways...)
	}
	for _, m := range p.all(config.Connector) {
		if p.cheating && p.oneIn(3) {
			cheat(m, append([]cheats.How{garble, disown, botch}, cheats.OfConnectors...))
		}
	}
	for _, m := range p.suspects {
		if p.cheating && p.oneIn(2) {
			cheat(m, cheats.OfNotaries)
		}
	}
}

func (p *plot) drawFaults() {
	if p.weather == calm {
		return
	}
	p.audit.untimely, p.audit.beyondBounds = true, p.weather == storm
	for _, m := range p.machines {
		if m.disk != nil && p.oneIn(2) {
			p.after(p.between(0, p.span), func() { m.disk.backUp() })
		}
	}
	if p.weather == rough {
		p.drawBoundedFaults()
		// No bound protects anyone from wallets or notaries.
		for range p.rand.IntN(5) {
			p.drawFault(pick(p.world, p.all(pick(p.world, []config.Role{config.Wallet, config.Notary}))))
		}
		return
	}
	// Faults that gather on one group of nodes find more than faults spread evenly.
	group := pick(p.world, [][]*machine{
		p.replicas(pick(p.world, p.spec.ledgers).id), p.all(config.Notary), p.all(config.Connector), p.all(config.Wallet), p.others(),
	})
	for range 1 + p.rand.IntN(12) {
		p.drawFault(pick(p.world, pick(p.world, [][]*machine{group, group, p.others()})))
	}
	if group[0].Role == config.Replica && p.oneIn(2) {
		p.hound(group)
	}
	if p.oneIn(2) {
		id := pick(p.world, p.spec.ledgers).id
		p.during(12*time.Second, p.replicas(id), func() func() { return p.tangle(id) })
	}
	if p.oneIn(3) {
		victims := pick(p.world, [][]*machine{group, p.others()})
		p.during(2*time.Second, victims, func() func() { return p.crash(synced, victims...) })
	}
}

// hound gives one ledger a run of short outages and lost disks, so that each falls on the recovery from the last.
func (p *plot) hound(replicas []*machine) {
	for range 12 {
		p.during(400*ms, replicas, func() func() {
			m := pick(p.world, replicas)
			if p.oneIn(4) {
				return p.partition([]*machine{m}, replicas, p.oneIn(2))
			}
			return p.loseDisk(pick(p.world, []fate{old, empty, synced}), m)
		})
	}
}

// drawFault troubles one machine, with no regard for any bound.
func (p *plot) drawFault(m *machine) {
	w, limit := p.world, pick(p.world, []time.Duration{time.Second, 3 * time.Second, 3 * time.Second, 12 * time.Second})
	near := []*machine{m}
	if m.Role == config.Replica {
		near = w.replicas(m.Ledger)
	}
	p.during(limit, near, func() func() {
		if m.Role == config.Replica && w.oneIn(2) {
			m = w.leader(m.Ledger)
		}
		self, peers := []*machine{m}, slices.DeleteFunc(w.others(m), func(*machine) bool { return w.oneIn(3) })
		if w.oneIn(2) {
			peers = w.others(m)
		}
		switch w.rand.IntN(12) {
		case 0, 1, 2:
			return w.crash(pick(w, []fate{kept, synced}), m)
		case 3, 4:
			fate := pick(w, []fate{old, empty})
			if m.Role == config.Replica {
				return w.loseDisk(fate, m)
			} else if m.Role == config.Notary {
				m = pick(w, p.suspects)
			}
			return w.crash(fate, m)
		case 5:
			return w.freeze(m)
		case 6:
			return w.partition(self, peers, w.oneIn(3))
		case 7:
			return w.partition(peers, self, w.oneIn(3))
		case 8:
			return w.delay(self, peers, w.between(0, 600*ms))
		case 9:
			return w.skewClock(w.between(-3*time.Second, 3*time.Second), m)
		case 10:
			return w.slowDisks(w.between(0, 800*ms), m)
		}
		return w.breakLinks(m)
	})
}

// drawBoundedFaults takes ledgers and connectors close to their bounds: slow for
// the whole run, with one failover or tangle for each ledger and one outage for each connector.
func (p *plot) drawBoundedFaults() {
	w, b := p.world, p.spec.bounds
	w.delay(w.all(config.Connector), w.all(config.Replica), pick(w, []time.Duration{0, b.Message - p.spec.latency - p.spec.busy}))
	for _, l := range p.spec.ledgers {
		w.slowCommits(pick(w, []time.Duration{0, p.commit, p.commit}), l.id)
		for _, m := range w.replicas(l.id) {
			w.skewClock(w.between(-b.Skew, b.Skew), m)
		}
		if l.replicas == 1 {
			continue
		}
		if w.oneIn(3) {
			// Never with a failover, which could take someone's only route.
			if !w.oneIn(3) {
				p.during(5*time.Second, w.replicas(l.id), func() func() { return w.tangle(l.id) })
			}
			continue
		}
		p.during(5*time.Second, w.replicas(l.id), func() func() {
			m := pick(w, []*machine{w.leader(l.id), pick(w, w.replicas(l.id))})
			switch w.rand.IntN(4) {
			case 0:
				return w.freeze(m)
			case 1:
				return w.partition([]*machine{m}, w.others(m), false)
			case 2:
				return w.loseDisk(pick(w, []fate{old, empty}), m)
			}
			return w.crash(pick(w, []fate{kept, synced}), m)
		})
	}
	for _, c := range p.spec.connectors {
		m, limit := w.named[c.name], p.spec.downtime-900*ms // The rest is for its restart.
		if c.standby || c.relies {
			m, limit = m.active(), 12*time.Second
		}
		if w.oneIn(2) {
			p.during(limit, []*machine{m}, func() func() {
				if w.oneIn(3) {
					return w.freeze(m)
				}
				return w.crash(pick(w, []fate{kept, synced}), m)
			})
		}
	}
}
