package sim

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/lab/cheats"
	"example.com/relay/protocol"
)

// This file checks the connector's invariants, which docs/protocol.md numbers, from what it sends.
// They fail well before money is lost, which takes an unlucky or a hostile neighbour as well.

// handedBack checks the first: only the closing of the slot on the next ledger lets a connector hand back.
func (a *audit) handedBack(m *machine, in *entry) {
	if a.deeds[deed{m.Name, in.payment.id}] != "" {
		return
	}
	closed := func(out *entry) bool {
		return out.ledger != in.ledger && (out.State == protocol.Voided || out.State == protocol.Refunded)
	}
	open := func(out *entry) bool { return out.State == protocol.Prepared || out.State == protocol.Executed }
	if !slices.ContainsFunc(in.onward, closed) || slices.ContainsFunc(in.onward, open) {
		a.breach("one slot decides each incoming escrow", "%s hands back %s, and its onward slot is not closed", m.Name, describe(&in.Escrow))
	}
}

// checkGap checks the third, by the bounds that the run began with. They only ever grow.
func (a *audit) checkGap(out *entry) {
	least := protocol.SafeGap(a.spec.bounds, a.spec.bounds, a.spec.downtime)
	if settings := a.named[out.Payer].config.Connector; settings != nil && settings.StandbyClaims {
		least = protocol.PairGap(a.spec.bounds, a.spec.bounds)
	}
	if gap := out.in.Expiry.Sub(out.Expiry); gap < least {
		a.breach("the gap covers every step of a claim", "%s has %v for %s", out.Payer, gap, describe(&out.Escrow))
	}
}

// checkDrained checks the end of the fourth. Once every escrow has settled, each connector tells its operator that it holds nothing.
func (a *audit) checkDrained() {
	blind := map[string]bool{} // These cheats hide escrows from their own cores.
	for d, how := range a.deeds {
		blind[d.node] = blind[d.node] || how == cheats.Stall || how == cheats.Forge
	}
	for _, m := range a.all(config.Connector) {
		if blind[m.Name] || m.process == nil || m.process.connector == nil { // The flooder only poses as one.
			continue
		}
		core := m.process.connector
		holds := func(s connector.AccountStatus) bool { return s.Payments > 0 }
		if !a.await(recovery, func() bool { return !slices.ContainsFunc(core.Status().Accounts, holds) }) {
			a.breach("a forward ends with its escrows", "%s still has %+v", m.Name, core.Status().Accounts)
		}
	}
}
