package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/lab/cheats"
	"example.com/relay/internal/protocol"
)

// A Result is what came of one seed.
type Result struct {
	Seed   uint64
	Err    error          // The first broken promise, or a core's panic.
	Digest uint64         // Of every message and its time.
	Counts map[string]int // What happened, to show that the run was not idle.
}

// A weather is how badly a run treats its network.
type weather string

const (
	calm  weather = "calm"  // No faults, though nodes may cheat.
	rough weather = "rough" // Ledgers and connectors stay within their bounds, so nobody honest may lose money.
	storm weather = "storm" // Anything but too many liars and lost disks.
)

// A plot is the part of a run that its seed makes up.
type plot struct {
	*world
	weather  weather
	span     time.Duration // Orders and faults begin within it.
	commit   time.Duration // The most that a fault within the bounds adds to a commit.
	suspects []*machine    // The notaries that may lie or lose their disks.
	cheating bool
	uniform  bool // Everyone has the same trust, and plenty of money.
	end      protocol.Instant
}

// warmUp is time enough for every ledger to elect a leader.
const warmUp = 1500 * ms

// Run plays one seed. It writes all that happens to trace, unless that is nil.
func Run(seed uint64, trace io.Writer) (result Result) {
	p := &plot{world: newWorld(rand.New(rand.NewPCG(seed, 0)), trace)}
	defer func() {
		result = Result{Seed: seed, Err: asError(recover()), Digest: p.digest.Sum64(), Counts: p.counts}
		p.close()
	}()
	p.weather = pick(p.world, []weather{calm, rough, rough, rough, storm, storm, storm, storm})
	p.span = p.between(time.Second, 6*time.Second)
	p.counts["runs, "+string(p.weather)]++
	p.open(p.drawSpec())
	p.say("%s weather on %+v", p.weather, *p.spec)
	p.runUntil(p.now.Add(warmUp))
	p.drawCheats()
	p.drawFaults()
	p.drawOrders()
	p.runUntil(p.end)
	p.say("all is healed")
	p.audit.finish()
	return result
}

func asError(panicked any) error {
	switch b := panicked.(type) {
	case nil:
		return nil
	case breach:
		return b
	}
	return fmt.Errorf("panic: %v\n%s", panicked, debug.Stack())
}

// drawSpec makes a chain of ledgers, with one or two connectors between neighbours.
func (p *plot) drawSpec() *spec {
	w := p.world
	p.commit, p.uniform = pick(w, []time.Duration{0, 0, 400 * ms, 1500 * ms}), w.oneIn(2)
	s := &spec{
		// A new leader must itself commit before it serves, so slow commits make failovers slow too.
		bounds:   protocol.Bounds{Message: 100 * ms, Commit: 250*ms + p.commit, Failover: 1500*ms + p.commit, Skew: 50 * ms},
		downtime: pick(w, []time.Duration{time.Second, 3 * time.Second}),
		latency:  pick(w, []time.Duration{ms, 4 * ms, 15 * ms}), busy: pick(w, []time.Duration{0, ms, 4 * ms}),
		sync: pick(w, []time.Duration{ms, 5 * ms, 25 * ms}), block: pick(w, []time.Duration{10 * ms, 60 * ms}),
		lossy: true, fickleLog: p.weather != calm && w.oneIn(2),
		checkpointBytes: pick(w, []int{0, 0, 0, 6000}), chunkBytes: pick(w, []int{0, 1500}),
	}
	f := pick(w, []int{1, 1, 1, 1, 1, 1, 1, 2})
	for i := range 3*f + 1 + w.rand.IntN(3) {
		s.notaries = append(s.notaries, fmt.Sprint("N", i))
	}
	drawTrust := func() trust {
		t := trust{slices.Clone(s.notaries), f}
		for !p.uniform && w.oneIn(4) && len(t.notaries) > 0 {
			i := w.rand.IntN(len(t.notaries))
			t.notaries = slices.Delete(t.notaries, i, i+1)
		}
		return t
	}
	connect := func(ledgers ...string) {
		c := connectorSpec{
			name: fmt.Sprint("c", len(s.connectors)), ledgers: ledgers, trust: drawTrust(), standby: w.oneIn(4),
			rate: [2]uint64{90 + w.rand.Uint64N(30), 100}, fee: protocol.Amount(w.rand.IntN(10)), money: 1_000_000,
		}
		if !p.uniform && w.oneIn(4) {
			c.money = 1500
		}
		s.connectors = append(s.connectors, c)
	}
	ids := []string{"A", "B", "C", "D"}[:pick(w, []int{2, 3, 3, 4})]
	for i, id := range ids {
		s.ledgers = append(s.ledgers, ledgerSpec{id, pick(w, []int{1, 1, 1, 3, 3, 3, 3, 5}), drawTrust()})
		for n := pick(w, []int{1, 2, 2}); i > 0 && n > 0; n-- {
			connect(ids[i-1], id)
		}
	}
	if len(ids) > 2 && w.oneIn(4) {
		connect(ids[:3]...)
	}
	return s
}

// during runs a fault at some time in the span, for up to a limit.
func (p *plot) during(limit time.Duration, fault func() (undo func())) {
	start, length := p.between(0, p.span), p.between(0, limit)
	if p.oneIn(3) {
		length /= 10
	}
	p.end = max(p.end, p.now.Add(start+length+100*ms))
	p.after(start, func() { p.after(length, fault()) })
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
			cheat(m, append([]cheats.How{garble, disown}, cheats.OfConnectors...))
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
	if p.oneIn(3) {
		victims := pick(p.world, [][]*machine{group, p.others()})
		p.during(2*time.Second, func() func() { return p.crash(synced, victims...) })
	}
}

// drawFault troubles one machine, with no regard for any bound.
func (p *plot) drawFault(m *machine) {
	w, limit := p.world, pick(p.world, []time.Duration{time.Second, 3 * time.Second, 3 * time.Second, 12 * time.Second})
	p.during(limit, func() func() {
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
// the whole run, with one failover for each ledger and one outage for each connector.
func (p *plot) drawBoundedFaults() {
	w, b := p.world, p.spec.bounds
	w.delay(w.all(config.Connector), w.all(config.Replica), pick(w, []time.Duration{0, b.Message - p.spec.latency - p.spec.busy}))
	for _, l := range p.spec.ledgers {
		w.slowCommits(pick(w, []time.Duration{0, p.commit, p.commit}), l.id)
		for _, m := range w.replicas(l.id) {
			w.skewClock(w.between(-b.Skew, b.Skew), m)
		}
		if l.replicas == 1 || w.oneIn(3) {
			continue
		}
		p.during(5*time.Second, func() func() {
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
		if c.standby {
			limit = 12 * time.Second
		}
		if w.oneIn(2) {
			p.during(limit, func() func() {
				if w.oneIn(3) {
					return w.freeze(m)
				}
				return w.crash(pick(w, []fate{kept, synced}), m)
			})
		}
	}
}

func (p *plot) drawOrders() {
	w, ledgers := p.world, p.spec.ledgers
	address := func(l ledgerSpec) string { return fmt.Sprintf("%s:%d", l.id, w.rand.IntN(customers)) }
	for i := range 3 + w.rand.IntN(10) {
		start, from, to := w.between(0, p.span), ledgers[0], ledgers[len(ledgers)-1]
		if w.oneIn(3) {
			from, to = pick(w, ledgers), pick(w, ledgers)
		}
		left, key := pick(w, []time.Duration{300 * ms, 1500 * ms, 4 * time.Second, 4 * time.Second}), fmt.Sprint("p", i)
		if p.weather == rough {
			left += 4 * p.commit
		}
		o := &order{
			Order: client.Order{
				Key: key, Memo: key, Sender: address(from), Receiver: address(to), Amount: 100 + w.rand.Int64N(900),
				MaxCost: 5000, Mode: pick(w, []client.Mode{client.Atomic, client.Universal, client.Auto}),
				Deadline: w.now.Add(start + left).Time(),
			},
			action: accept, fickle: w.oneIn(3),
		}
		switch w.rand.IntN(12) {
		case 0:
			o.action, o.wait = decline, w.between(0, 500*ms)
		case 1:
			o.action = never
		case 2, 3: // A race with the notaries' clocks.
			o.action, o.wait = deadline, w.between(-3*p.spec.latency, p.spec.latency)
		case 4, 5: // A race with the last hop's expiry.
			o.action, o.wait = deadline, p.spec.bounds.Worst()-w.between(100*ms, 400*ms)
		case 6:
			o.wait = w.between(0, left)
		case 7:
			o.MaxCost = o.Amount + w.rand.Int64N(100)
		default:
			o.sure = p.weather == calm && p.uniform && !p.cheating && left > 2*time.Second
		}
		if o.Sender == o.Receiver {
			continue
		}
		p.end = max(p.end, w.now.Add(start))
		w.after(start, func() { w.place(o, o.Order) })
		if again := start + w.between(0, 2*left); w.oneIn(4) {
			p.end = max(p.end, w.now.Add(again))
			w.after(again, func() { w.place(o, o.Order) })
		}
	}
}
