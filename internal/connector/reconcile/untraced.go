package reconcile

import (
	"example.com/relay/internal/connector/trail"
	"example.com/relay/protocol"
)

// An escrow has no evidence if its ledger has pruned that, or if it is from before hops kept any.
// Its other half cannot be put back, but we can still tell whether that is missing, and list a break.

// untraced matches such escrows by their payment, where an outgoing one's slot hides the incoming one's ID.
type untraced struct {
	paid    map[protocol.PaymentID]bool
	payouts []*protocol.Break // To be listed unless they are paid.
}

func (u *untraced) paidIn(in *protocol.Evidence) {
	if in.Terms.NeedsConsents() && len(u.paid) < maxWatched {
		if u.paid == nil {
			u.paid = map[protocol.PaymentID]bool{}
		}
		u.paid[in.Terms.ID()] = true
	}
}

// matchUntraced ends a pass or a look.
func (a *audit) matchUntraced() {
	for _, b := range a.untraced.payouts {
		if !a.untraced.paid[b.Payment] {
			a.list(b, func() {})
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
		a.find(ledger, id(ledger), func(half *protocol.Evidence, _ *protocol.Hops) {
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
	if !a.trades() {
		done()
		return
	}
	b := &protocol.Break{Kind: protocol.Untraced, Payment: out.Terms.ID(), Escrow: out.ID, Payee: out.Payer, Amount: out.Amount, Other: h.ledger}
	if out.Terms.NeedsConsents() {
		// An older one's incoming escrow may have settled before the pass's beginning.
		if h.ledger != a.ledger && out.SettledAt >= a.ask.Kept.Add(-slack) && len(a.untraced.payouts) < maxWatched {
			a.untraced.payouts = append(a.untraced.payouts, b)
		}
		done()
		return
	}
	a.search(h, out, func(string) protocol.EscrowID { return protocol.EscrowID(out.Key) }, func(ledger string, in *protocol.Evidence) {
		switch {
		case in != nil:
			a.collect(h, out, &trail.Trail{Ledger: ledger, Escrow: in.ID, Payer: in.Payer, Amount: in.Amount}, in, done)
		case h.ledger != a.ledger:
			a.list(b, done)
		default:
			done()
		}
	})
}
