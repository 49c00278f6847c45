package book

import (
	"slices"

	"example.com/relay/protocol"
)

// Sift returns the first verdict for each payment that an escrow waits for, less those that
// would execute without the receiver's signature, and how many those were. So no committee,
// however many of it lie, pays a receiver that did not sign. A verdict that is ahead of its
// escrow cannot be checked, and must not be logged: the escrow might be there by then.
func (b *Book) Sift(m *protocol.Verdicts) (proven []protocol.Proven, forged int) {
	var checks []protocol.Check
	var doubted []protocol.Proven
	seen := make(map[protocol.PaymentID]bool, len(m.Proven))
	for _, p := range m.Proven {
		v := &p.Verdict
		if seen[v.Payment] || !b.Awaits(v.Payment, m.Seal.Committee) {
			continue
		}
		seen[v.Payment] = true
		h := b.escrows.byPayment[v.Payment][0]
		if !v.Execute || h.acceptance != nil && *h.acceptance == v.Signature {
			proven = append(proven, p)
			continue
		}
		doubted = append(doubted, p)
		checks = append(checks, protocol.Check{Key: h.Terms.Receiver, Hash: v.Payment.Acceptance(), Signature: v.Signature})
	}
	proven = slices.Grow(proven, len(doubted))
	for i, valid := range protocol.VerifyEach(checks) {
		if !valid {
			forged++
			continue
		}
		v := &doubted[i].Verdict
		b.escrows.byPayment[v.Payment][0].acceptance = new(v.Signature)
		proven = append(proven, doubted[i])
	}
	return proven, forged
}
