package connector

import (
	"bytes"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// A verdict can reach some ledgers of a route and never the others, if its committee then loses its log. But a settled hop keeps
// its certificate. So when one of our atomic hops is long overdue, we read the other, and take its certificate across.
// That is safe to repeat, and rests on nothing but the ledgers, so a later run or a standby does the same.

const (
	// overdueAfter is how long after its deadline a hop is overdue. It is far beyond the bound on a verdict, so that load alone makes no work here.
	overdueAfter = 10 * time.Second
	// Each account looks into so many overdue hops, so often. It takes them in turn, since some may have no verdict anywhere.
	overdueAtOnce, overdueEvery = 256, 5 * time.Second
)

// carryVerdicts ends a round.
func (c *Connector) carryVerdicts() {
	if c.now.Sub(c.overdueSought).Abs() >= overdueEvery {
		c.overdueSought = c.now
		overdue := c.overdueHops()
		for _, a := range c.traded {
			for _, id := range a.nextOverdue(overdue[a]) {
				c.readHop(a, id, 0, func(held *protocol.Escrow, charters []protocol.Charter) { c.seekVerdict(a, held, charters) })
			}
		}
	}
	if len(c.forwards) > 0 || slices.ContainsFunc(c.traded, func(a *account) bool { return len(a.outgoing)+len(a.owed) > 0 }) {
		c.out.WakeAt(c.overdueSought.Add(overdueEvery))
	}
}

// overdueHops gives each account's, in no order. An incoming one matters only once its forward has ended.
func (c *Connector) overdueHops() map[*account][]protocol.EscrowID {
	due, overdue := c.now.Add(-overdueAfter), map[*account][]protocol.EscrowID{}
	late := func(out *locked) bool { return out.expiry == 0 && out.deadline < due }
	for _, f := range c.forwards {
		if f.outHeld && late(&f.out) {
			overdue[f.to] = append(overdue[f.to], f.outID)
		}
	}
	for _, a := range c.traded {
		for key, out := range a.outgoing {
			if late(&out) {
				overdue[a] = append(overdue[a], protocol.Slot{Payer: c.config.Name, Key: key}.On(a.id))
			}
		}
		for id, in := range a.owed {
			if in.deadline < due {
				overdue[a] = append(overdue[a], id)
			}
		}
	}
	return overdue
}

// nextOverdue picks those whose turn it is.
func (a *account) nextOverdue(all []protocol.EscrowID) []protocol.EscrowID {
	byID := func(x, y protocol.EscrowID) int { return bytes.Compare(x[:], y[:]) }
	slices.SortFunc(all, byID)
	from, _ := slices.BinarySearchFunc(all, a.overdueTurn, byID)
	if all = slices.Concat(all[from:], all[:from]); len(all) > overdueAtOnce {
		all, a.overdueTurn = all[:overdueAtOnce], all[overdueAtOnce]
	}
	return all
}

// readHop reads one of our hops with its evidence. It tries once, and not at all if the ledger is away or has much waiting.
func (c *Connector) readHop(on *account, id protocol.EscrowID, deadline protocol.Instant, done func(*protocol.Escrow, []protocol.Charter)) {
	party := ledgerclient.Party{Account: c.config.Name}
	if on == nil || !on.ledger.Live() || on.swamped(party) {
		return
	}
	on.ledger.DoFor(c.now, party, &protocol.ReadHops{Account: c.config.Name, Escrow: &id, Since: deadline}, func(r *protocol.Reply) {
		if page, _ := ledgerclient.Found[protocol.Hops](r); page != nil && len(page.Hops) == 1 {
			done(&page.Hops[0].Escrow, page.Charters)
		}
	})
}

// seekVerdict reads the hops next to one that is held. We are both its payer and its payee if a route takes two of our pairs in a row.
func (c *Connector) seekVerdict(a *account, held *protocol.Escrow, charters []protocol.Charter) {
	i := slices.IndexFunc(charters, func(m protocol.Charter) bool { return m.Committee.ID() == held.Terms.Committee })
	if held.State != protocol.Prepared || i < 0 {
		return
	}
	carry := func(other *protocol.Escrow, _ []protocol.Charter) {
		c.carryVerdict(a, held, other, &charters[i].Committee)
	}
	if before := c.trails.Open(held); before != nil {
		c.readHop(c.accounts[before.Ledger], before.Escrow, held.Terms.Deadline, carry)
	}
	if held.Payee == c.config.Name {
		f := c.read(a, held, held.Terms.ID(), held.Terms.Onward(held.ID, held.Payee).Key)
		c.readHop(c.accounts[f.leg.Out.Ledger], f.slot().On(f.leg.Out.Ledger), held.Terms.Deadline, carry)
	}
}

// carryVerdict checks the certificate first. One ledger's lie must not have another take us for a forger.
func (c *Connector) carryVerdict(to *account, held, settled *protocol.Escrow, committee *protocol.Committee) {
	verdict, proof := protocol.Verdict{Payment: held.Terms.ID(), Execute: settled.State == protocol.Executed}, settled.Certificate
	if proof == nil || !proof.Proves(verdict, committee) || verdict.Execute && (settled.Acceptance == nil || !held.Terms.Accepted(settled.Acceptance)) {
		return
	}
	slog.Warn("a ledger lacks a verdict that the next hop has, so we take it there", "payment", verdict.Payment, "ledger", to.id)
	leaf := protocol.Leaf{Payment: verdict.Payment, Execute: verdict.Execute, Path: proof.Path, Acceptance: settled.Acceptance}
	c.out.Send(to.ledger.Leader(), &protocol.Verdicts{Seal: proof.Seal, Leaves: []protocol.Leaf{leaf}})
}
