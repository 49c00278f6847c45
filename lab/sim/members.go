package sim

import (
	"io"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// RunMembers plays a seed in which ledgers change their voters, spares and followers amid the faults.
// Each replica hears of that at a moment of its own, and faults wait for the records that make the change.
func RunMembers(seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(p *plot) {
		p.weather, p.span = pick(p.world, []weather{calm, storm, storm, storm}), p.between(2*time.Second, 8*time.Second)
		p.listener = func(from *machine, e node.Envelope) {
			isRecord := func(e raftlog.Entry) bool { return roster.IsEntry(e.Data) }
			if m, ok := e.Message.(*replication.Raft); ok && (m.Handed || slices.ContainsFunc(m.Entries, isRecord)) {
				p.springOn(from)
			}
		}
		s := p.drawSpec()
		p.fewestVoters = map[string]int{}
		for i := range s.ledgers {
			l := &s.ledgers[i]
			l.replicas, p.fewestVoters[l.id] = 4+p.rand.IntN(3), pick(p.world, []int{1, 3, 3})
			l.duties = p.drawDuties(l)
		}
		p.open(s)
		p.runUntil(p.now.Add(warmUp))
		p.drawCheats()
		p.drawFaults()
		p.drawOrders()
		wanted := map[string][]directory.Duty{}
		for _, l := range s.ledgers {
			if p.weather == storm && p.oneIn(2) {
				p.hound(p.replicas(l.id))
			}
			for serial := range uint64(1 + p.rand.IntN(3)) {
				wanted[l.id] = p.drawDuties(&l)
				p.relist(l.id, serial+2, wanted[l.id])
			}
		}
		p.runUntil(p.end)
		for _, l := range s.ledgers {
			p.awaitVoters(l.id, wanted[l.id])
		}
	})
}

// sparesDisks is how many of a ledger's disks may be lost at once, whichever replicas vote.
func (w *world) sparesDisks(ledger string) int {
	if fewest, changes := w.fewestVoters[ledger]; changes {
		return (fewest - 1) / 2
	}
	return math.MaxInt
}

func (p *plot) drawDuties(l *ledgerSpec) []directory.Duty {
	duties, fewest := make([]directory.Duty, l.replicas), p.fewestVoters[l.id]
	for _, i := range p.rand.Perm(l.replicas)[fewest+p.rand.IntN(l.replicas-fewest):] {
		duties[i] = pick(p.world, []directory.Duty{directory.Spare, directory.Follower})
	}
	return duties
}

// relist has a ledger's replicas hear of a new entry, at about one time in the span.
func (p *plot) relist(ledger string, serial uint64, duties []directory.Duty) {
	signed := p.between(0, p.span)
	for _, m := range p.replicas(ledger) {
		heard := signed + p.between(0, pick(p.world, []time.Duration{5 * ms, 400 * ms, 2 * time.Second}))
		p.end = max(p.end, p.now.Add(heard+ms))
		p.after(heard, func() {
			m.reload(func(next *config.Node) {
				for i := range next.Network.Members {
					member := &next.Network.Members[i]
					if n := slices.Index(p.directory.Ledger(ledger).Replicas, member.Name); n >= 0 && member.Firm.Serial < serial {
						member.Firm, member.Duty = new(*member.Firm), duties[n]
						member.Firm.Serial = serial
					}
				}
			})
		})
	}
}

// awaitVoters expects a ledger that is left in peace to end with the voters that were last listed.
func (p *plot) awaitVoters(ledger string, duties []directory.Duty) {
	var want []string
	for i, m := range p.replicas(ledger) {
		if duties[i] == directory.Voter {
			want = append(want, m.Name)
		}
	}
	var got []string
	ask(p.named[want[0]], &protocol.GetStatus{}, func(s *protocol.Status) bool {
		got = s.Voters
		return slices.Equal(got, want)
	})
	if !p.audit.await(recovery, func() bool { return slices.Equal(got, want) }) {
		p.audit.breach("a ledger follows its entry", "%s has the voters %v, and lists %v", ledger, got, want)
	}
	p.counts["ledgers that changed their members"]++
}
