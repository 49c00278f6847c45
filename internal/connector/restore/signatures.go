package restore

import "example.com/relay/protocol"

// A universal payment may be frozen in a backup, and have executed only on ledgers that are restored. Its wallets keep the signature,
// but may be lost too. So we keep that of each payout, and bring it to the origin. It has no date and we gain by it, so
// unless a later hop stands, the origin's ledger lists a blocked break, and its operator decides whether the customer is charged.

// PaidOut takes an outgoing escrow that has executed.
func (r *Reconciler) PaidOut(out *protocol.Escrow, payment protocol.PaymentID) {
	if out.Terms.Mode == protocol.Universal && out.Acceptance != nil {
		r.Signatures.Keep(payment, &out.Acceptance.Signature)
	}
}

// undecided reports whether a hop from before the restore may have executed, whatever its ledger now shows. An operator's refund of a frozen one decides nothing.
func (a *audit) undecided(e *protocol.Evidence) bool {
	return e.InDoubt && (e.State == protocol.Prepared || e.State == protocol.Refunded && a.predates(e))
}

// tellDoubt speaks once for such a hop, if its origin is on the restored ledger. If that ledger has lost the first hop,
// the stub must have the key held before it opens. We then look for the signature, and a slow disk delays only our finishing.
func (a *audit) tellDoubt(h *hop, e *protocol.Evidence) {
	if !a.undecided(e) || e.Route.Origin != a.wallet() || len(e.Route.Stub) == 0 || len(a.sought) >= maxWatched {
		return
	}
	payment := e.Terms.ID()
	if a.sought[payment] {
		return
	}
	a.sought[payment] = true
	if h.ledger != a.ledger {
		a.replay(a.wallet(), &protocol.Replay{Terms: e.Terms, Stub: e.Route.Stub}, func() {})
	}
	a.seeking++
	m := &protocol.Replay{Terms: e.Terms, Stub: e.Route.Stub}
	a.Signatures.Seek(payment, func(signature *protocol.Signature) {
		if a.seeking--; signature != nil && !a.abandoned {
			m.Proof = &protocol.Execution{Acceptance: protocol.Proof{Signature: *signature}}
			a.replay(a.wallet(), m, func() {})
		}
	})
}
