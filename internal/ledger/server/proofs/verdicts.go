package proofs

import (
	"slices"

	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/protocol"
)

// A Folder is protocol.Fold for leaves that come in order. Neighbours share most of their
// way to the root, so it remembers the last node that it made at each depth. The zero value is ready.
type Folder [protocol.MaxPath]struct {
	made         bool
	a, b, parent protocol.Hash
}

// Fold returns the root to which a path leads from a leaf, unless the path is too long.
func (f *Folder) Fold(node protocol.Hash, path []protocol.Hash) (root protocol.Hash, ok bool) {
	if len(path) > len(f) {
		return root, false
	}
	for i := range path {
		last, sibling := &f[len(path)-1-i], &path[i]
		if !last.made || (last.a != node || last.b != *sibling) && (last.b != node || last.a != *sibling) {
			last.made, last.a, last.b = true, node, *sibling
			last.parent, _ = protocol.Fold(node, path[i:i+1])
		}
		node = last.parent
	}
	return node, true
}

// Under reports whether a verdict's path leads to a root.
func (c *Checker) Under(leaf *protocol.Leaf, root protocol.Hash) bool {
	found, ok := c.rootOf(leaf)
	return ok && found == root
}

// rootOf starts from a path's gap, if it has one. Acceptances checks that the gap is the payment's, since that takes its terms.
func (c *Checker) rootOf(leaf *protocol.Leaf) (root protocol.Hash, ok bool) {
	if gap, path, carried := protocol.GapIn(leaf.Path); carried && !leaf.Execute {
		return c.folder.Fold(gap.Leaf(), path)
	}
	return c.folder.Fold(leaf.Verdict().Leaf(), leaf.Path)
}

// Verdicts checks a seal and all that is under it, and leaves in the message only what may be logged.
func (c *Checker) Verdicts(now protocol.Instant, sender string, m *protocol.Verdicts) protocol.Refusal {
	charter := c.book.Charter(m.Seal.Committee)
	if charter == nil {
		return protocol.NoCharter
	}
	if len(m.Leaves) == 0 {
		return protocol.BadCertificate
	}
	root, _ := c.rootOf(&m.Leaves[0])
	stray := func(leaf protocol.Leaf) bool { return !c.Under(&leaf, root) }
	checks, ok := m.Seal.Checks(root, &charter.Committee)
	if !ok || slices.ContainsFunc(m.Leaves, stray) || !c.Verified.All(checks) {
		return protocol.BadCertificate
	}
	return c.Acceptances(now, sender, m, root)
}

// Acceptance returns the signature that makes a verdict under a root its receiver's, unless none could.
func (c *Checker) Acceptance(leaf *protocol.Leaf, root protocol.Hash, terms *protocol.Terms) (_ protocol.Check, ok bool) {
	a := leaf.Acceptance
	if a == nil || len(a.Path) > protocol.MaxAnswerPath {
		return protocol.Check{}, false
	}
	if !flat.SamePaths(a.Path, leaf.Path) { // On the fast path, the committee votes for the receiver's own tree.
		root, _ = c.folder.Fold(leaf.Verdict().Leaf(), a.Path)
	}
	if root != c.root || c.answers == (protocol.Hash{}) {
		c.root, c.answers = root, protocol.Answers(root)
	}
	return protocol.Check{Key: terms.Signer(), Hash: c.answers, Signature: a.Signature}, true
}

// Acceptances takes verdicts that are known to be under a root. It keeps the first for each payment that an escrow waits for, less
// those that would abort on another's gap, or execute without the receiver's acceptance. So no committee, however many of it lie, pays a receiver that did not sign.
// A verdict that is ahead of its escrow cannot be checked, and must not be logged: the escrow might be there by then.
func (c *Checker) Acceptances(now protocol.Instant, sender string, m *protocol.Verdicts, root protocol.Hash) protocol.Refusal {
	leaves, forged := make([]protocol.Leaf, 0, len(m.Leaves)), 0
	checks, needs := c.checks[:0], c.needs[:0] // Each leaf needs one of the checks, from 1, or none.
	for leaf, h := range c.book.Awaited(m) {
		if gap, _, carried := protocol.GapIn(leaf.Path); carried && !gap.Covers(protocol.Rank{Deadline: h.Terms.Deadline, Payment: leaf.Payment}) {
			forged++
			continue
		}
		if !leaf.Execute {
			leaves, needs = append(leaves, protocol.Leaf{Payment: leaf.Payment, Path: leaf.Path}), append(needs, 0)
			continue
		}
		check, ok := c.Acceptance(leaf, root, &h.Terms)
		if !ok {
			forged++
			continue
		}
		if len(checks) == 0 || checks[len(checks)-1] != check {
			checks = append(checks, check)
		}
		leaves, needs = append(leaves, *leaf), append(needs, len(checks))
	}
	valid := c.Verified.Each(checks)
	m.Leaves, c.checks, c.needs = leaves[:0], checks, needs
	for i, need := range needs {
		if need == 0 || valid[need-1] {
			m.Leaves = append(m.Leaves, leaves[i])
		} else {
			forged++
		}
	}
	if forged > 0 { // The rest still settle, and those escrows are asked about as before.
		c.Forged(now, sender, SealForgery*forged)
	}
	if forged > 0 && len(m.Leaves) == 0 {
		return protocol.BadSignature
	}
	return protocol.OK
}
