package sim

import (
	"math/rand/v2"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/cheats"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A machine is one member of the directory, with all that outlasts a crash.
type machine struct {
	*world
	*config.Member
	config *config.Node
	disk   disk // Nil for a client that keeps nothing.

	partner *machine // Its member's other node, or nil.

	process    *process // Nil while it is down.
	lingering  *process // A connector's waiting core, for a while after it has taken over.
	paused     bool
	skew       time.Duration // Of its wall clock.
	farOut     bool          // That has at some time been over 10 s.
	slowByte   time.Duration // Added to a step for each byte of its input.
	slowDisk   time.Duration // Added to every job.
	slowCommit time.Duration // Added to a follower's acknowledgements.
	cheats     []cheats.How  // What it chooses from just now.

	lives     int    // How often it has started.
	lostDisks int    // Those that a replica has yet to make good.
	term      uint64 // The last in which it said that it leads.
}

// A process is one life of a node. It does for a core what node.Shell does.
type process struct {
	lately []sentMessage
	*machine
	core      node.Core
	detours   node.Core // Around the core, as in the shell.
	replica   *ledger.Replica
	notary    *notary.Notary       // Within the core, if it is one. Only for its status.
	connector *connector.Connector // Likewise.
	tickEvery time.Duration
	close     func()
	spell

	inbox      node.Inbox[func() time.Duration]
	queueing   node.WaitMeter
	freeAt     protocol.Instant // When it will have done the work that it has begun.
	restsUntil protocol.Instant
	roundAt    protocol.Instant // When the next round is due, or zero.
	jobs       []*node.Job      // Started, and not yet done.
	peers      map[string]*peer
	unsent     []*peer
	logs       []*logEnd
	hangUps    []func() // What its customers do when it dies.
}

// overheard is a process's core, with the audit listening to its messages before any detour hides them.
type overheard struct{ *process }

func (o overheard) Step(now protocol.Instant, from string, input any) {
	if message, ok := input.(wire.Value); ok && from != "" && !o.unwatched {
		payer := o.meter.Charge("")
		o.audit.delivered(o.process, o.named[from], message)
		o.meter.Charge(payer)
	}
	o.core.Step(now, from, input)
}

func (o overheard) Ready(now protocol.Instant) node.Effects {
	effects := o.core.Ready(now)
	if o.unwatched {
		return effects
	}
	defer o.meter.Charge(o.meter.Charge(""))
	for i := range effects.Send {
		e := &effects.Send[i]
		e.Message = o.mischief(e.Message)
		whole := *e
		whole.Message = o.audit.taps.restore(o.face(), *e)
		o.audit.overhear(o.machine, whole.Message)
		o.audit.asked(o.process, *e)
		if o.listener != nil {
			o.listener(o.machine, whole)
		}
	}
	return effects
}

func (m *machine) clock() protocol.Instant { return m.now.Add(m.skew) }
func (m *machine) running() bool           { return m.process != nil && !m.paused }
func (p *process) alive() bool             { return p.process == p || p.lingering == p }

func (m *machine) start() {
	if m.process != nil {
		return
	}
	m.say("%s starts", m.Name)
	m.run(m.firstSpell())
}

func (m *machine) run(s spell) {
	p := &process{machine: m, spell: s, peers: map[string]*peer{}, close: func() {}}
	m.process, m.paused = p, false
	m.lives++
	if err := p.boot(); err != nil {
		m.breach("a node starts", "%s: %v", m.Name, err)
	}
	p.detours = p.wrapped(overheard{p})
	if p.tickEvery > 0 {
		p.inbox.Overdue = func() bool { return p.busyFor() > p.tickEvery }
		m.after(m.between(0, p.tickEvery), p.tick)
	}
	p.roundBy(m.now)
}

// kill ends the process. Each job that was under way may or may not have
// reached the disk. Its peers hear at once, unless the machine lost power.
func (m *machine) kill(fate fate) {
	p := m.process
	if p == nil {
		return
	}
	m.say("%s is killed, and its disk is %s", m.Name, fate)
	m.counts["kills, disk "+string(fate)]++
	for _, job := range p.jobs {
		if *job != nil && m.oneIn(2) {
			_, _ = (*job)()
		}
	}
	if m.disk != nil {
		m.disk.crash(fate, rand.NewPCG(uint64(m.now), 0).Uint64())
	}
	m.process, m.paused = nil, false
	p.close()
	p.abandonLinks(fate == synced)
	m.stopLingering(fate)
	m.audit.notaryFault = m.audit.notaryFault || m.Role == config.Notary
	for _, hangUp := range p.hangUps {
		hangUp()
	}
}

func (m *machine) pause() {
	m.say("%s is paused", m.Name)
	m.paused = m.process != nil
}

func (m *machine) resume() {
	if m.paused {
		m.say("%s resumes", m.Name)
		m.paused, m.process.roundAt = false, 0
		m.process.roundBy(m.now)
		if p := m.lingering; p != nil {
			p.roundAt = 0
			p.roundBy(m.now)
		}
		m.unblock()
	}
}

func (p *process) tick() {
	if p.alive() {
		if !p.paused {
			p.post(node.Tick{})
		}
		p.after(p.tickEvery, p.tick)
	}
}

// post gives the core a local input.
func (p *process) post(input any) {
	p.receive(nil, false, 0, func() { p.detours.Step(p.clock(), "", input) })
}

// receive queues something of a size, from a peer or from nobody. The next round is late enough that other inputs may join it.
func (p *process) receive(from *peer, ahead bool, size int, step func()) {
	if !p.alive() {
		return
	}
	name, urgent := "", true
	if from != nil {
		name, urgent = from.Name, link.IsUrgent(p.Role, from.Role)
	}
	if ahead {
		name = node.AheadOf(name)
	}
	came, metered := p.now.Sub(epoch), p.Role == config.Wallet && (from == nil || node.Metered(p.config, from.Name))
	p.inbox.Add(func() time.Duration {
		if metered {
			p.queueing.Took(came)
		}
		return p.work(size, step)
	}, name, urgent, size)
	p.roundBy(p.now.Add(p.between(0, p.spec.busy)))
}

func (p *process) roundBy(t protocol.Instant) {
	t = max(t, p.now, p.freeAt, p.restsUntil)
	if p.roundAt != 0 && p.roundAt <= t {
		return
	}
	p.roundAt = t
	p.agenda.Add(t, func() {
		if p.roundAt == t && p.alive() && !p.paused {
			p.round()
		}
	})
}

func (p *process) round() {
	p.roundAt = 0
	if wait, due := p.queueing.Report(p.now.Sub(epoch)); due {
		p.detours.Step(p.clock(), "", wait)
	}
	p.inbox.Round(func(step func() time.Duration) time.Duration { return step() })
	var effects node.Effects
	p.work(0, func() { effects = p.detours.Ready(p.clock()) })
	p.queueing.Ended(p.now.Sub(epoch) + p.busyFor())
	p.inbox.Favour(effects.Favoured)
	p.restsUntil = p.now.Add(p.spec.pace)
	for _, job := range effects.Jobs {
		p.do(job)
	}
	p.checkSent()
	for _, e := range effects.Send {
		p.send(e)
	}
	for _, news := range effects.Notify {
		p.hear(news)
	}
	if next := p.flush(); next != 0 {
		p.roundBy(next)
	}
	if p.inbox.Len() > 0 {
		p.roundBy(p.now)
	}
	if effects.Wake != 0 {
		// A round takes time, so even a core that always asks for another lets the world go on.
		p.roundBy(p.now.Add(min(max(effects.Wake.Sub(p.clock()), 50*time.Microsecond), time.Second)))
	}
}

// do runs a job later, all at once. Jobs overtake each other.
func (p *process) do(job node.Job) {
	for len(p.jobs) > 0 && *p.jobs[0] == nil {
		p.jobs = p.jobs[1:]
	}
	p.jobs = append(p.jobs, &job)
	p.after(p.busyFor()+p.between(p.spec.sync/4, p.spec.sync)+p.slowDisk, func() {
		if !p.alive() {
			return
		}
		var result any
		var err error
		p.work(0, func() { result, err = job() })
		job = nil
		if err != nil {
			p.breach("a node keeps running", "%s: %v", p.Name, err)
		} else if result != nil {
			p.post(result)
		}
	})
}
