package deliver

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// MaxLedgers bounds those that are heeded of one answer in a Submit.
const MaxLedgers = 16

// Ledgers is where a notary sends what each ledger should get. All its seats share it.
type Ledgers struct {
	Network *config.Directory
	leaders map[string]leader // By ledger.
	known   map[string]bool   // The ledgers that have ever had one.
}

type leader struct {
	name    string
	term    uint64
	starved bool
}

// Watch takes a replica's word that it leads.
func (l *Ledgers) Watch(from string, term uint64) {
	if l.leaders == nil {
		l.leaders, l.known = map[string]leader{}, map[string]bool{}
	}
	if m := l.Network.Member(from); m != nil && m.Role == config.Replica && term >= l.leaders[m.Ledger].term {
		l.leaders[m.Ledger], l.known[m.Ledger] = leader{name: from, term: term, starved: l.leaders[m.Ledger].starved && l.leaders[m.Ledger].name == from}, true
	}
}

// Hear takes a leader's word of the beat that it wants. It wants one only while it is short of CPU.
func (l *Ledgers) Hear(from string, beat *protocol.Beat) {
	if m := l.Network.Member(from); m != nil && l.leaders[m.Ledger].name == from {
		l.leaders[m.Ledger] = leader{from, l.leaders[m.Ledger].term, beat.Every > 0}
	}
}

// Starved reports whether a quarter of the leaders are. Fewer may be one slow machine, which must not slow everybody.
func (l *Ledgers) Starved() bool {
	starved := 0
	for _, leader := range l.leaders {
		if leader.starved {
			starved++
		}
	}
	return starved > 0 && 4*starved >= len(l.leaders)
}

// Down is for when a link has ended.
func (l *Ledgers) Down(name string) {
	if m := l.Network.Member(name); m != nil && l.leaders[m.Ledger].name == name {
		delete(l.leaders, m.Ledger)
	}
}

// Leaders names the replicas that have said they lead, in order.
func (l *Ledgers) Leaders() (names []string) {
	for _, leader := range l.leaders {
		names = append(names, leader.name)
	}
	slices.Sort(names)
	return names
}

// Replicas names all the replicas of the ledgers that have had a leader, in order.
func (l *Ledgers) Replicas() (names []string) {
	for _, ledger := range l.Network.Ledgers {
		if l.known[ledger.ID] {
			names = append(names, ledger.Replicas...)
		}
	}
	return names
}

// Known returns the ledgers that exist among those that a Submit names, once each.
func (l *Ledgers) Known(hints []string) (ledgers []string) {
	hints = hints[:min(len(hints), MaxLedgers)]
	ledgers = make([]string, 0, len(hints))
	for _, id := range hints {
		if known := l.Network.Ledger(id); known != nil && !slices.Contains(ledgers, id) {
			ledgers = append(ledgers, known.ID)
		}
	}
	return ledgers
}

// recipients is a ledger's leader, or all its replicas if none is known.
func (l *Ledgers) recipients(ledger string) []string {
	if leader, ok := l.leaders[ledger]; ok {
		return []string{leader.name}
	}
	if known := l.Network.Ledger(ledger); known != nil {
		return known.Replicas
	}
	return nil
}

// Notices are what each ledger is to be told with one of a member's signatures.
type Notices []*notice

type notice struct {
	ledger   string
	payments []protocol.PaymentID
	leaves   []protocol.Leaves
}

// Add has some ledgers told of a verdict, and sent its leaf too if this member carries those. A sheet's verdicts must come together.
func (ns *Notices) Add(p Place, ledgers []string, carries bool) {
	var leaf protocol.Leaf
	if carries && p.Fast() {
		leaf = p.bareLeaf()
	} else if carries {
		leaf = p.leaf()
	}
	for _, ledger := range ledgers {
		i := slices.IndexFunc(*ns, func(n *notice) bool { return n.ledger == ledger })
		if i < 0 {
			i, *ns = len(*ns), append(*ns, &notice{ledger: ledger})
		}
		n := (*ns)[i]
		n.payments = append(n.payments, p.Verdict().Payment)
		if !carries {
			continue
		}
		if root := p.sheet.Root(); len(n.leaves) == 0 || n.leaves[len(n.leaves)-1].Root != root {
			m := protocol.Leaves{Root: root}
			if p.Fast() {
				m.Signature = &p.sheet.batch.Signature
			}
			n.leaves = append(n.leaves, m)
		}
		last := &n.leaves[len(n.leaves)-1]
		last.Leaves = append(last.Leaves, leaf)
	}
}

// Announce sends a member's votes to each ledger that they concern.
func (l *Ledgers) Announce(out *node.Outbox, m *protocol.Votes, notices Notices) {
	for _, n := range notices {
		votes := *m
		votes.Payments = n.payments
		for i := range n.leaves {
			n.leaves[i].Committee = m.Committee
			l.send(out, n.ledger, &n.leaves[i])
		}
		l.send(out, n.ledger, &votes)
	}
}

func (l *Ledgers) send(out *node.Outbox, ledger string, m wire.Value) {
	for _, to := range l.recipients(ledger) {
		out.Send(to, m)
	}
}
