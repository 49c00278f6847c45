package book

import "example.com/relay/protocol"

// Acceptances returns the signatures that Sift would check, but for those that are the same as the one before.
func (b *Book) Acceptances(m *protocol.Verdicts) (checks []protocol.Check) {
	var last protocol.Signature
	for _, leaf := range m.Leaves {
		a := leaf.Acceptance
		if leaf.Execute && a != nil && a.Signature != last && len(a.Path) <= protocol.MaxAnswerPath && b.Awaits(leaf.Payment, m.Seal.Committee) {
			check, _ := leaf.Verdict().Answered(b.FirstAwaiting(leaf.Payment).Terms.Signer(), a)
			checks, last = append(checks, check), a.Signature
		}
	}
	return checks
}

// Sift returns the first verdict for each payment that an escrow waits for, less those that
// would execute without the receiver's acceptance, and how many those were. So no committee,
// however many of it lie, pays a receiver that did not sign. A verdict that is ahead of its
// escrow cannot be checked, and must not be logged: the escrow might be there by then.
func (b *Book) Sift(m *protocol.Verdicts, verified *protocol.Verified) (leaves []protocol.Leaf, forged int) {
	var checks []protocol.Check
	var doubted []protocol.Leaf
	seen := make(map[protocol.PaymentID]bool, len(m.Leaves))
	for _, leaf := range m.Leaves {
		if seen[leaf.Payment] || !b.Awaits(leaf.Payment, m.Seal.Committee) {
			continue
		}
		seen[leaf.Payment] = true
		switch {
		case !leaf.Execute:
			leaf.Acceptance = nil
			leaves = append(leaves, leaf)
		case leaf.Acceptance == nil || len(leaf.Acceptance.Path) > protocol.MaxAnswerPath:
			forged++
		default:
			check, _ := leaf.Verdict().Answered(b.FirstAwaiting(leaf.Payment).Terms.Signer(), leaf.Acceptance)
			doubted, checks = append(doubted, leaf), append(checks, check)
		}
	}
	for i, valid := range verified.Each(checks) {
		if valid {
			leaves = append(leaves, doubted[i])
		} else {
			forged++
		}
	}
	return leaves, forged
}
