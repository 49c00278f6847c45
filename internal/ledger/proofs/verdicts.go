package proofs

import (
	"slices"

	"example.com/relay/protocol"
)

// Verdicts leaves in the message only what may be logged.
func (c *Checker) Verdicts(now protocol.Instant, sender string, m *protocol.Verdicts) protocol.Refusal {
	charter := c.book.Charter(m.Seal.Committee)
	if charter == nil {
		return protocol.NoCharter
	}
	if len(m.Leaves) == 0 {
		return protocol.BadCertificate
	}
	root, _ := m.Leaves[0].Root()
	stray := func(leaf protocol.Leaf) bool { found, ok := leaf.Root(); return !ok || found != root }
	checks, ok := m.Seal.Checks(root, &charter.Committee)
	if !ok || slices.ContainsFunc(m.Leaves, stray) || !c.Verified.All(checks) {
		return protocol.BadCertificate
	}
	return c.Acceptances(now, sender, m)
}

// Acceptances drops the verdicts that lack theirs. The rest still settle, and those escrows are asked about as before.
func (c *Checker) Acceptances(now protocol.Instant, sender string, m *protocol.Verdicts) protocol.Refusal {
	var forged int
	m.Leaves, forged = c.sift(m)
	if forged > 0 {
		c.Forged(now, sender, SealForgery*forged)
	}
	if forged > 0 && len(m.Leaves) == 0 {
		return protocol.BadSignature
	}
	return protocol.OK
}

// Signatures returns those that sift would check, but for those that are the same as the one before.
func (c *Checker) Signatures(m *protocol.Verdicts) (checks []protocol.Check) {
	var last protocol.Signature
	for _, leaf := range m.Leaves {
		a := leaf.Acceptance
		if leaf.Execute && a != nil && a.Signature != last && len(a.Path) <= protocol.MaxAnswerPath && c.book.Awaits(leaf.Payment, m.Seal.Committee) {
			check, _ := leaf.Verdict().Answered(c.book.Awaiting(leaf.Payment).Terms.Signer(), a)
			checks, last = append(checks, check), a.Signature
		}
	}
	return checks
}

// sift returns the first verdict for each payment that an escrow waits for, less those that
// would execute without the receiver's acceptance, and how many those were. So no committee,
// however many of it lie, pays a receiver that did not sign. A verdict that is ahead of its
// escrow cannot be checked, and must not be logged: the escrow might be there by then.
func (c *Checker) sift(m *protocol.Verdicts) (leaves []protocol.Leaf, forged int) {
	var checks []protocol.Check
	var doubted []protocol.Leaf
	seen := make(map[protocol.PaymentID]bool, len(m.Leaves))
	for _, leaf := range m.Leaves {
		if seen[leaf.Payment] || !c.book.Awaits(leaf.Payment, m.Seal.Committee) {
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
			check, _ := leaf.Verdict().Answered(c.book.Awaiting(leaf.Payment).Terms.Signer(), leaf.Acceptance)
			doubted, checks = append(doubted, leaf), append(checks, check)
		}
	}
	for i, valid := range c.Verified.Each(checks) {
		if valid {
			leaves = append(leaves, doubted[i])
		} else {
			forged++
		}
	}
	return leaves, forged
}
