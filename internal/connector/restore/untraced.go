package restore

import (
	"slices"

	"example.com/relay/internal/connector/trail"
	"example.com/relay/protocol"
)

// An escrow has no evidence if its ledger has pruned that, or if it is from before hops kept any.
// Its other half cannot be put back, but we can still tell whether that is missing, and list a break.

// untraced matches such escrows by their payment, where an outgoing one's slot hides the incoming one's ID.
type untraced struct {
	paid    map[protocol.PaymentID]string // The incoming one's ledger.
	payouts []payout
}

// A payout waits to be matched until all the incoming escrows have been read.
type payout struct {
	*hop
	*protocol.Break
	loss, hidesKey bool // What it is if it has no match.
}

func (u *untraced) paidIn(ledger string, in *protocol.Evidence) {
	if in.Terms.NeedsConsents() && len(u.paid) < maxWatched {
		if u.paid == nil {
			u.paid = map[protocol.PaymentID]string{}
		}
		u.paid[in.Terms.ID()] = ledger
	}
}

// madeUp reports whether a hop is on a ledger that we did not choose, which could fill our memory with them, or hide a loss.
func (a *audit) madeUp(h *hop) bool { return !slices.Contains(a.trader.Traded(), h.ledger) }

// matchUntraced ends a pass or a look.
func (a *audit) matchUntraced() {
	for _, p := range a.untraced.payouts {
		ledger, paid := a.untraced.paid[p.Payment]
		if paid && p.hidesKey {
			a.leaveKeyTo(p.hop, ledger)
		} else if p.hidesKey {
			a.holdKey(p.hop, p.Break)
		}
		if !paid && p.loss && p.holding == nil {
			a.list(p.Break, func() {})
		}
	}
	a.untraced.payouts = nil
}

// search looks for the other half of a hop on every other ledger. It gives nil if none has that.
func (a *audit) search(h *hop, e *protocol.Evidence, id func(ledger string) protocol.EscrowID, done func(ledger string, half *protocol.Evidence)) {
	var on string
	var found *protocol.Evidence
	all := join(func() { done(on, found) })
	for _, ledger := range a.reached() {
		if ledger == h.ledger {
			continue
		}
		answered := all.part()
		a.find(ledger, id(ledger), e.Terms.Deadline, func(half *protocol.Evidence, _ *protocol.Hops) {
			if half != nil && half.Terms == e.Terms {
				on, found = ledger, half
			}
			answered()
		})
	}
	all.end()
}

func (a *audit) traceIncoming(h *hop, in *protocol.Evidence, done func()) {
	if h.ledger == a.ledger || !a.trades() {
		done()
		return
	}
	a.search(h, in, in.Terms.Onward(in.ID, in.Payee).On, func(ledger string, out *protocol.Evidence) {
		switch {
		case out == nil:
			a.list(&protocol.Break{Kind: protocol.Untraced, Payment: in.Terms.ID(), Escrow: in.ID, Payer: in.Payee, Amount: in.Amount, Other: h.ledger}, done)
		case out.InDoubt && proofOf(in) != nil: // The backup has it, with all that is needed.
			a.do(ledger, &protocol.Reinstate{Prepare: out.Prepare, Proof: proofOf(in)}, func(*protocol.Reply) { done() })
		default:
			done()
		}
	})
}

func (a *audit) traceOutgoing(h *hop, out *protocol.Evidence, done func()) {
	b, paid := untracedPayout(h, out), a.trades() && out.State == protocol.Executed
	if !paid && !a.mayHideKey(h, out) {
		done()
		return
	}
	if out.Terms.NeedsConsents() {
		if len(a.untraced.payouts) >= maxWatched {
			a.matchUntraced() // A break too many is better than a key that pays twice.
		}
		// An older one's incoming escrow may have settled before the pass's beginning.
		if out.State == protocol.Prepared || out.SettledAt >= a.ask.Kept.Add(-slack) {
			a.untraced.payouts = append(a.untraced.payouts, payout{h, b, paid && h.ledger != a.ledger, a.mayHideKey(h, out)})
		}
		done()
		return
	}
	a.search(h, out, func(string) protocol.EscrowID { return protocol.EscrowID(out.Key) }, func(ledger string, in *protocol.Evidence) {
		switch a.guardKey(h, out, ledger, in); {
		case paid && in != nil:
			before := &trail.Trail{Ledger: ledger, Escrow: in.ID, Payer: in.Payer, Amount: in.Amount}
			a.pointOrigin(h, out, ledger, in, func() { a.collect(h, out, before, in, done) })
		case paid && h.ledger != a.ledger && h.holding == nil:
			a.list(b, done)
		default:
			a.pointOrigin(h, out, ledger, in, done)
		}
	})
}
