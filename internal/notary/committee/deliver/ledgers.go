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

// Known returns the audiences of a Submit, without any ledger that does not exist, or any line that is out of order or has too many.
func (l *Ledgers) Known(m *protocol.Submit) (audiences []protocol.Audience) {
	var heeded [protocol.MaxAnswers]uint8
	size := 0
	for i := range m.Audiences {
		size += len(m.Audiences[i].Lines)
	}
	lines := make([]byte, 0, min(size, MaxLedgers*len(m.Lines)))
	audiences = make([]protocol.Audience, 0, min(len(m.Audiences), len(l.Network.Ledgers)))
	for _, a := range m.Audiences {
		known := l.Network.Ledger(a.Ledger)
		if known == nil || len(audiences) == cap(audiences) {
			continue
		}
		lines = lines[len(lines):]
		for _, line := range a.Lines {
			if int(line) < len(m.Lines) && heeded[line] < MaxLedgers && (len(lines) == 0 || line > lines[len(lines)-1]) {
				heeded[line], lines = heeded[line]+1, append(lines, line)
			}
		}
		if len(lines) > 0 {
			audiences = append(audiences, protocol.Audience{Ledger: known.ID, Lines: slices.Clip(lines)})
		}
	}
	return audiences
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

// to returns what one ledger is to be told.
func (ns *Notices) to(ledger string) *notice {
	i := slices.IndexFunc(*ns, func(n *notice) bool { return n.ledger == ledger })
	if i < 0 {
		i, *ns = len(*ns), append(*ns, &notice{ledger: ledger})
	}
	return (*ns)[i]
}

// AddBatch has each of a batch's audiences told of its verdicts, and sent their leaves too if this member carries those.
func (ns *Notices) AddBatch(s *Sheet, carries bool) {
	for _, a := range s.audiences {
		n := ns.to(a.Ledger)
		for _, line := range a.Lines {
			n.add(s.At(int(line)), carries)
		}
	}
}

// add takes one verdict. A sheet's must come together.
func (n *notice) add(p Place, carries bool) {
	if n.payments = append(n.payments, p.Verdict().Payment); !carries {
		return
	}
	if root := p.sheet.Root(); len(n.leaves) == 0 || n.leaves[len(n.leaves)-1].Root != root {
		n.leaves = append(n.leaves, protocol.Leaves{Root: root})
	}
	last := &n.leaves[len(n.leaves)-1]
	if p.Fast() {
		last.Leaves, last.Signature = append(last.Leaves, p.bareLeaf()), &p.sheet.batch.Signature
	} else {
		last.Leaves = append(last.Leaves, p.leaf())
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
