package restore

import (
	"slices"

	"example.com/relay/protocol"
)

// Only a stub names a payment's key. If the sender's ledger has lost a payment that has none, a repeat would pay again,
// so that ledger must stay shut. Every hop but the first is some connector's payout, and the payer of the earliest
// that is left says so, with an Untraced break. It does that whether or not it trades there, and while the payout is still held.
// A frozen first hop counts as left: its ledger has the key, and its wallet reads the last before it tries again.

// untracedPayout is the break for a payout whose incoming hop is missing.
func untracedPayout(h *hop, out *protocol.Evidence) *protocol.Break {
	return &protocol.Break{Kind: protocol.Untraced, Payment: out.Terms.ID(), Escrow: out.ID, Payee: out.Payer, Amount: out.Amount, Other: h.ledger}
}

// mayHideKey reports whether a payout with no stub may be part of a payment from the restored ledger.
func (a *audit) mayHideKey(h *hop, out *protocol.Evidence) bool {
	return (stands(out) || out.InDoubt) && h.ledger != a.ledger && (out.Route.Origin == "" || out.Route.Origin == a.wallet())
}

// guardKey acts on such a payout, given its incoming escrow, which may be nil, and that one's ledger.
func (a *audit) guardKey(h *hop, out *protocol.Evidence, ledger string, in *protocol.Evidence) {
	switch {
	case !a.mayHideKey(h, out):
	case in != nil && in.Terms == out.Terms && (leftToPayer(h, in, out) || ledger == a.ledger):
		a.leaveKeyTo(h, ledger)
		if in.State == protocol.Prepared && !a.ask.Open {
			a.watch(h) // If that is refunded, ours is the earliest that is left.
		}
	default:
		a.holdKey(h, untracedPayout(h, out))
	}
}

// leftToPayer reports whether an incoming hop's payer will speak for a payout's key for as long as that is needed.
func leftToPayer(h *hop, in, out *protocol.Evidence) bool {
	if underWay(in) { // A frozen payout outlasts it, and the ledger could open before we had noticed its expiry.
		return !out.InDoubt
	}
	return stands(in) || in.State == protocol.Prepared && !h.unread // A frozen hop's payer may never learn that its stub is unread.
}

// holdKey keeps the restored ledger shut, until the payout is refunded or its incoming hop is put back.
func (a *audit) holdKey(h *hop, b *protocol.Break) {
	if a.ask.Open {
		return
	}
	if a.watch(h); h.holding == nil {
		h.holding = b
		a.list(b, func() {})
	}
}

// leaveKeyTo is for a payout whose incoming hop is left. On any other ledger than the restored one, that hop's payer
// must speak for it, and it could be lost before that payer has looked. So we look again when everybody has.
func (a *audit) leaveKeyTo(h *hop, ledger string) {
	if ledger == a.ledger || a.last {
		a.releaseKey(h)
	} else {
		a.provisional = true
		if h.holding != nil {
			a.watch(h)
		}
	}
}

func (a *audit) releaseKey(h *hop) {
	if h.holding != nil {
		b := *h.holding
		b.Closed, h.holding = true, nil
		a.list(&b, func() {})
	}
}

// resumeKey follows a break that an earlier process of ours has listed on the restored ledger.
func (a *audit) resumeKey(b protocol.Break) {
	if b.Kind == protocol.Untraced && b.Payee != "" && !b.Closed && slices.Contains(a.scanned(), b.Other) {
		h := a.hopAt(place{b.Other, b.Escrow, false})
		h.holding = &b
		a.watch(h)
	}
}
