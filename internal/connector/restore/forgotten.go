package restore

import (
	"log/slog"
	"slices"

	"example.com/relay/protocol"
)

// A connector that has restarted may have traded on ledgers that neither its pairs nor its disk name, and one of those may
// have a payment's only hop. So they are all read. But nobody chose them, and they can make up any hop that lacks our own note.

// maxUnproven bounds such hops in an audit. Each may become a break, and they must leave room for those that are true.
const maxUnproven = 256

func (a *audit) expelled(ledger string) bool {
	l := a.config.Network.Ledger(ledger)
	return l != nil && l.Expelled
}

// scanned names the ledgers that may have hops of ours.
func (a *audit) scanned() []string {
	forgotten := slices.DeleteFunc(a.trader.Forgotten(), func(ledger string) bool { return a.reaches(ledger) || a.expelled(ledger) })
	return append(a.reached(), forgotten...)
}

// admits reports whether to look into a hop. If not, there is no report until an operator has judged its ledger.
func (a *audit) admits(ledger string, e *protocol.Evidence) bool {
	p := place{ledger: ledger, id: e.ID}
	switch {
	case a.reaches(ledger) || a.unproven[p] || e.State == protocol.Refunded || e.State == protocol.Voided:
	case e.Payer == a.config.Name && a.trails.Open(&e.Escrow) != nil:
	case len(a.unproven) < maxUnproven:
		a.unproven[p] = true
	default:
		if !slices.Contains(a.doubted, ledger) {
			a.doubted = append(a.doubted, ledger)
			slog.Error("a restored ledger gets no report, since another shows many payments of ours that we have no pair for: list a pair on it if we have traded there, or else have it expelled",
				"restored", a.ledger, "ledger", ledger)
		}
		return false
	}
	return true
}

// outdated reports whether the audit is held up by a ledger that has since been chosen or expelled.
func (a *audit) outdated() bool {
	for name := range a.awaited {
		if a.expelled(name) {
			return true
		}
	}
	return slices.ContainsFunc(a.doubted, func(ledger string) bool { return a.reaches(ledger) || a.expelled(ledger) })
}
