package sim

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/cheats"
	"example.com/relay/protocol"
)

// Each fault returns what undoes it.

func (w *world) crash(fate fate, machines ...*machine) (undo func()) {
	for _, m := range machines {
		m.kill(fate)
	}
	return func() {
		for _, m := range machines {
			w.after(w.between(0, 50*ms), m.start)
		}
	}
}

// loseDisk is a crash that takes a replica's disk, unless that would leave no
// majority with theirs. The disk counts as lost until the replica is serving.
func (w *world) loseDisk(fate fate, m *machine) (undo func()) {
	replicas := w.replicas(m.Ledger)
	whole := slices.DeleteFunc(slices.Clone(replicas), func(r *machine) bool { return r == m || r.lostDisks > 0 })
	if len(whole) <= len(replicas)/2 || len(replicas)-len(whole) > w.sparesDisks(m.Ledger) || m.process == nil {
		return w.crash(kept, m)
	}
	m.lostDisks++
	restart := w.crash(fate, m)
	return func() {
		restart()
		ask(m, &protocol.GetStatus{}, func(s *protocol.Status) bool {
			if s.Serving {
				m.lostDisks--
			}
			return s.Serving
		})
	}
}

func (w *world) freeze(m *machine) (undo func()) {
	m.pause()
	return m.resume
}

// others is every machine but some, and the operator.
func (w *world) others(some ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.Name == operator || slices.Contains(some, m) })
}

func (w *world) partition(a, b []*machine, oneWay bool) (undo func()) {
	w.say("%v are cut off from %v (one way: %v)", a, b, oneWay)
	w.counts["partitions"]++
	if oneWay {
		return w.disturb(&trouble{from: a, to: b, cut: true})
	}
	return w.disturb(&trouble{from: a, to: b, cut: true}, &trouble{from: b, to: a, cut: true})
}

// tangle cuts each outsider off from some of a ledger's replicas, in one direction or both, but never from all.
func (w *world) tangle(ledger string) (undo func()) {
	w.counts["tangles"]++
	var cuts []*trouble
	replicas := w.replicas(ledger)
	for _, outsider := range w.others(replicas...) {
		spared := pick(w, replicas)
		for _, replica := range replicas {
			for _, ends := range [][]*machine{{outsider, replica}, {replica, outsider}} {
				if replica != spared && outsider.Role != config.Replica && w.oneIn(2) {
					w.say("%s is cut off from %s (one way)", ends[0], ends[1])
					cuts = append(cuts, &trouble{from: ends[:1], to: ends[1:], cut: true})
				}
			}
		}
	}
	return w.disturb(cuts...)
}

func (w *world) delay(a, b []*machine, d time.Duration) (undo func()) {
	w.say("%v are %v further from %v", a, d, b)
	return w.disturb(&trouble{from: a, to: b, delay: d}, &trouble{from: b, to: a, delay: d})
}

// breakLinks resets about half of a machine's connections.
func (w *world) breakLinks(m *machine) (undo func()) {
	w.say("%s has links broken", m.Name)
	if m.process != nil {
		for _, c := range m.process.conns() {
			if w.oneIn(2) {
				c.reset()
			}
		}
	}
	return func() {}
}

// add makes a duration longer on some machines.
func (w *world) add(what string, d time.Duration, field func(*machine) *time.Duration, machines ...*machine) (undo func()) {
	w.say("%v have %v more %s", machines, d, what)
	change := func(d time.Duration) {
		for _, m := range machines {
			*field(m) += d
			if m.Role == config.Notary && m.skew != 0 {
				w.audit.notaryFault, w.audit.maxSkew = true, max(w.audit.maxSkew, protocol.Instant(m.skew.Abs().Microseconds()))
			}
		}
	}
	change(d)
	return func() { change(-d) }
}

func (w *world) skewClock(d time.Duration, m *machine) (undo func()) {
	m.farOut = m.farOut || d.Abs() > 10*time.Second
	return w.add("on the clock", d, func(m *machine) *time.Duration { return &m.skew }, m)
}

func (w *world) slowDisks(d time.Duration, machines ...*machine) (undo func()) {
	return w.add("for a job", d, func(m *machine) *time.Duration { return &m.slowDisk }, machines...)
}

func (w *world) slowCommits(d time.Duration, ledger string) (undo func()) {
	return w.add("for a commit", d, func(m *machine) *time.Duration { return &m.slowCommit }, w.replicas(ledger)...)
}

func (w *world) misbehave(m *machine, how ...cheats.How) (undo func()) {
	w.say("%s turns to %v", m.Name, how)
	m.cheats = how
	return func() { m.cheats = nil }
}

// leader is the replica that last said that it leads.
func (w *world) leader(ledger string) *machine {
	return slices.MaxFunc(w.replicas(ledger), func(a, b *machine) int { return int(a.term) - int(b.term) })
}

func (m *machine) String() string { return m.Name }
