package replication

import (
	"encoding/binary"
	"log/slog"
	"slices"

	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
)

// A voter that is left with only demoted peers cannot commit their promotion, and may not simply count them: it could restart on an
// old disk, meet the silent voter, and skip them. So a demotion has a proviso, which names registrars outside the ledger. Such a voter
// first has a quorum of those recall the demotion, and a survey that skips a demoted replica first has a quorum say that nobody did.
// lab/models/roster.pml checks this, as RECALL.

// An enquiry is the one question that this replica has for the registrars.
type enquiry struct {
	protocol.Recall
	registrars []string
	agreed     []string
	asked      int // When it was last sent.
}

// enquire puts a question, or repeats it if that is due, and reports whether a quorum have said yes.
func (g *Group) enquire(p *roster.Proviso, without, incarnation uint64) bool {
	q := &g.enquiry
	if q.Ticket != p.Ticket || q.Without != without || q.Incarnation != incarnation {
		*q = enquiry{protocol.Recall{Nonce: g.nonce(), Ticket: p.Ticket, Without: without, Incarnation: incarnation}, p.Registrars, nil, g.ticks - surveyTicks}
	}
	if g.ticks-q.asked >= surveyTicks && len(q.agreed) < p.Quorum {
		q.asked = g.ticks
		for _, name := range q.registrars {
			if !slices.Contains(q.agreed, name) {
				g.Out.Send(name, new(q.Recall))
			}
		}
	}
	return len(q.agreed) >= p.Quorum
}

func (g *Group) hearRegistrar(from string, m *protocol.Attested) {
	if q := &g.enquiry; m.Nonce == q.Nonce && slices.Contains(q.registrars, from) && !slices.Contains(q.agreed, from) {
		q.agreed = append(q.agreed, from)
		g.concludeSurvey()
		g.recallIfStranded()
	}
}

// recallIfStranded has a voter count the demoted, once the registrars allow it.
func (g *Group) recallIfStranded() {
	p := g.view.Proviso()
	if p == nil || g.overruled || g.waking != nil || !g.stranded() {
		return
	}
	silent := slices.DeleteFunc(g.Voters(), func(name string) bool { return name == g.Self || g.near(g.peer(roster.ID(name))) })
	digest := protocol.Digest("silent voters", &silent)
	if g.enquire(p, binary.BigEndian.Uint64(digest[:])|1, g.incarnation()) {
		slog.Warn("going on with the replicas that were demoted, as the registrars have noted", "silent", silent)
		g.overruled, g.without = true, silent
		if !g.leading {
			g.stand()
		}
	}
}

// obeyRoster ends the counting of the demoted.
func (g *Group) obeyRoster() {
	if g.enquiry.Without != 0 {
		g.enquiry = enquiry{}
	}
	g.overruled, g.without = false, nil
}

// recalledFor names the silent voters for which a peer that has answered has had the present demotion recalled.
func (c *census) recalledFor() []string {
	p := c.view.Proviso()
	for _, m := range c.disks {
		if theirs := m.View.Proviso(); len(m.Without) > 0 && p != nil && theirs != nil && theirs.Ticket == p.Ticket {
			return m.Without
		}
	}
	return nil
}

// provisoDue returns the proviso about which a survey must ask, if it is to skip the peers that it also returns.
// It need not if voters that have been running have all that the demoted can have helped to commit.
func (g *Group) provisoDue(c *census) (*roster.Proviso, []string) {
	p, without := c.view.Settled.Roster.Proviso, c.recalledFor()
	skipped := slices.DeleteFunc(c.view.Names(), func(name string) bool { id := roster.ID(name); return !c.view.Skips(id) || c.disk(id) != nil })
	if p == nil || len(skipped) == 0 || c.view.Quorum(c.those(c.runs)) || slices.Contains(without, g.Self) || without != nil && c.view.Skips(g.id) {
		return nil, nil
	}
	return p, skipped
}

// silentRegistrars names those that a survey has asked in vain, unless it has a quorum.
func (g *Group) silentRegistrars(c *census) []string {
	q := &g.enquiry
	if p, _ := g.provisoDue(c); p == nil || q.Ticket != p.Ticket || len(q.agreed) >= p.Quorum {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(slices.Values(q.registrars)), func(name string) bool { return slices.Contains(q.agreed, name) })
}

// newProviso is nil if too few registrars answer. A restart would then wait for them, which is worse than that no demotion can be recalled.
func (g *Group) newProviso() *roster.Proviso {
	names, quorum := g.Registrars()
	if len(names) == 0 || g.Revision() < roster.KeptLog {
		return nil
	}
	return &roster.Proviso{Ticket: g.nonce(), Registrars: names, Quorum: quorum}
}

// renewProviso has a leader drop one that would keep a replica from restarting, and add one once that would not. It reports whether it proposed either.
func (g *Group) renewProviso() bool {
	if len(g.Demoted()) == 0 {
		return false
	}
	next, t := g.view.Settled.Roster, &g.trial
	if t.began < g.ledTick || t.record != g.view.Settled.At || g.ticks-t.began > provisoTicks {
		*t, g.enquiry = trial{next.Proviso, g.view.Settled.At, g.ticks, g.Barrier()}, enquiry{}
		if t.proviso == nil {
			t.proviso = g.newProviso()
		}
	}
	// Its question opens the ticket again at a registrar that has lost its store. A leader that was cut off or paused may have missed a recall.
	switch sound := t.proviso != nil && g.Passed(t.barrier) && g.enquire(t.proviso, 0, 0); {
	case sound && next.Proviso == nil:
		next.Proviso = t.proviso
	case !sound && next.Proviso != nil && g.ticks-t.began == provisoTicks:
		next.Proviso = nil
	default:
		return false
	}
	g.Propose(next.Entry())
	return true
}

// A trial is a leader's asking about the proviso of a record, or about one that it might add.
type trial struct {
	proviso *roster.Proviso
	record  raftlog.Position
	began   int
	barrier uint64
}

// provisoTicks is how long a leader gives the registrars to answer.
const provisoTicks = demoteTicks / 2

// Recalled reports whether this replica counts the demoted, by leave of the registrars.
func (g *Group) Recalled() bool { return g.without != nil }
