package audit

import (
	"slices"

	"example.com/relay/internal/local"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// When hops lock in parallel, a connector's escrow may have none before it: an earlier
// connector refused or cheated, or the sender's own escrow was never made. Such an escrow is
// unbacked. It must come back in time, and it counts as money locked for its payment.

// traceUnbacked adds the escrows that have an attempt's terms, but that the money does not lead to.
func (p *payment) traceUnbacked() {
	for _, first := range p.attempts {
		for _, h := range first.terms.early {
			if !h.claimed.Load() {
				h.claimed.Store(true)
				p.steps = append(p.steps, &step{hop: h, first: first, unbacked: true})
				p.closed = max(p.closed, h.seenSettled)
			}
		}
	}
}

// checkUnbacked is rule 3 for a connector that was never paid.
func (p *payment) checkUnbacked(s *step) {
	if s.executed() && !p.a.dishonest(s.payer, p.start, s.seenSettled) {
		p.breach(ConnectorLost, "%s paid %s, and had no incoming escrow", s.payer, s)
	}
}

// funded reports whether escrows of the same terms lead from the sender's to this one.
func (s *step) funded() bool {
	for s.before != nil && s.before.terms == s.terms {
		s = s.before
	}
	return s == s.first
}

// checkUnfunded judges an early escrow of terms that no sender's escrow has. The history
// has nothing of them but a deadline and a receiver, so some row with those must account for it.
func (a *auditor) checkUnfunded(h *hop) {
	refused, owned := false, false
	for _, i := range a.byDeadline()[h.terms.Deadline] {
		if s := &a.senders[i]; h.terms.Signer() == a.walletKey(a.Rows[i].Receiver) && s.asked != 0 && s.asked <= h.seen {
			refused, owned = refused || s.toldRefused != 0, owned || s.toldRefused == 0
		}
	}
	flooded := func(l local.LedgerSpec) bool { return a.flooding(local.Wallet(l.ID), a.Zero, h.seen) != nil }
	row := workload.Row{DeadlineMS: workload.Millis(h.terms.Deadline.Sub(a.Zero).Milliseconds())}
	switch {
	case h.executed():
		a.breaches.add(ConnectorLost, "%s paid %s, and no sender paid anything", h.payer, h)
	case h.seenSettled > a.Overdue(&row, "atomic").After(a.Zero):
		a.breaches.add(HeldTooLong, "%s, which was locked early, was held too long", h)
	case owned || slices.ContainsFunc(a.Network.Ledgers, flooded):
	case refused:
		a.breaches.add(RefusedButLocked, "%s was locked early for a payment that was called refused", h)
	default:
		a.breaches.add(StrayEscrow, "%s, from %s to %s, belongs to no payment", h, h.payer, h.payee)
	}
}

func (a *auditor) indexDeadlines() map[protocol.Instant][]int {
	rows := map[protocol.Instant][]int{}
	for i := range a.Rows {
		deadline := a.Rows[i].Deadline(a.Zero)
		rows[deadline] = append(rows[deadline], i)
	}
	return rows
}

// indexEarly lists under each set of terms the escrows that connectors may have locked early.
func (a *auditor) indexEarly() {
	for _, spec := range a.Network.Ledgers {
		for _, h := range a.ledgers[spec.ID].hops {
			if a.mayBeEarly(h) {
				h.terms.early = append(h.terms.early, h)
			}
		}
	}
}

func (a *auditor) mayBeEarly(h *hop) bool {
	return h.terms != nil && h.terms.NeedsConsents() && a.connectors[h.payer] != nil
}
