package directory

import (
	"cmp"
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A firm's entries form one line, as long as each is made from the one before. They fork when it signs from two
// copies of its offline folder, such as a backup. Neither branch then knows what the other has revoked.

// SignedBy reports whether an entry, which may be nil, is as an identity signed it.
func SignedBy(e *protocol.Entry, identity protocol.PublicKey) bool {
	return e != nil && e.Identity == identity && identity.Signed(e.Statement(), e.Signature)
}

// Forked reports whether two entries of a firm show that neither was made from the other. Either may be nil.
// It goes by their signatures without checking them, so an entry that has been edited stands for the one that it was.
func Forked(a, b *protocol.Entry) bool {
	if a == nil || b == nil || a.Identity != b.Identity {
		return false
	}
	return a.Serial == b.Serial && a.Signature != b.Signature || forgets(a, b) || forgets(b, a)
}

// SameSettings reports whether two entries agree in all that an operator edits by hand.
func SameSettings(a, b *protocol.Entry) bool {
	settings := func(e *protocol.Entry) []byte {
		kept := protocol.Entry{Role: e.Role, Partner: e.Partner, Abilities: e.Abilities, Features: e.Features}
		for _, n := range e.Nodes {
			kept.Nodes = append(kept.Nodes, protocol.Node{Name: n.Name, Address: n.Address, API: n.API})
		}
		return wire.Encode(&kept)
	}
	return slices.Equal(settings(a), settings(b))
}

// forgets reports whether an entry lacks a revocation of one that is no later, and not for want of room.
func forgets(e, was *protocol.Entry) bool {
	lacks := func(r protocol.Revocation) bool { return !e.Revoked(r.Key) }
	return e.Serial >= was.Serial && (revives(e, was) || len(e.Revocations) < maxRevocations && slices.ContainsFunc(was.Revocations, lacks))
}

// revives reports whether an entry lets a key be used that another has revoked.
func revives(e, was *protocol.Entry) bool {
	revived := func(key protocol.Key) bool { return was.Revoked(key) && !e.Revoked(key) }
	return slices.ContainsFunc(e.Nodes, func(n protocol.Node) bool { return revived(n.Key.Key()) }) ||
		slices.ContainsFunc(e.Grants, func(g protocol.Grant) bool { return revived(g.Key) })
}

// Join has the draft follow an entry of another branch too. It takes that one's revocations, and the successors of
// the keys that those end. Nothing shows which branch made any other difference, so it takes no more.
// It returns the nodes that are still not as the other has them.
func (d *Draft) Join(other *protocol.Entry) (differ []string) {
	// Sign leaves out the first revocations. Those that a full entry has left out already must not come back as its latest.
	if len(d.Revocations) >= maxRevocations {
		shared := slices.IndexFunc(other.Revocations, func(r protocol.Revocation) bool { return d.Revoked(r.Key) })
		if shared < 0 && other.Serial < d.Serial {
			shared = len(other.Revocations) - maxGrants/2 // Its last theft may be news.
		}
		d.Revocations = slices.Concat(other.Revocations[:max(shared, 0)], d.Revocations)
	}
	d.Serial = max(d.Serial, other.Serial)
	for _, r := range other.Revocations {
		d.Revoke(r.Key, r.Since)
	}
	for _, theirs := range other.Nodes {
		switch ours := d.Node(theirs.Name); {
		case ours == nil || d.Revoked(theirs.Key.Key()):
		case d.Revoked(ours.Key.Key()):
			*ours = theirs
			for _, g := range other.Grants {
				if !d.Granted(g.Use, g.Key) {
					d.Grants = append(d.Grants, g)
				}
			}
		case *ours != theirs:
			differ = append(differ, theirs.Name)
		}
	}
	return differ
}

// Mend is Join for whoever signs. To replace a node is to revoke every key that it has had, but one branch could not name
// those that only the other gave it. So if a node has a good key in each, the branch that replaced it revokes the other's.
// The draft is Disputed if both have replaced it, since their times come from two clocks, and may be backdated.
// So it is if several nodes have two keys, since a ledger's entry does not say whose a revoked key was.
func (d *Draft) Mend(earlier *Draft) (differ []string) {
	other := &earlier.Entry
	d.Disputed, d.doubted = slices.Clone(earlier.Disputed), slices.Clone(earlier.doubted)
	rivals := d.rivalNodes(other)
	switch ours, theirs := unheardReplacement(&d.Entry, other), unheardReplacement(other, &d.Entry); {
	case len(rivals) == 0 || ours == 0 && theirs == 0:
	case len(rivals) > 1 || ours != 0 && theirs != 0:
		d.dispute(other, rivals, min(cmp.Or(ours, theirs), cmp.Or(theirs, ours)))
	case theirs != 0:
		d.revokeAll(branchKeys(&d.Entry, other, rivals[0]), theirs)
	default:
		d.revokeAll(branchKeys(other, &d.Entry, rivals[0]), ours)
	}
	return d.Join(other)
}

// Doubt makes the draft Disputed if it has missed a replacement in one of the firm's entries that it seems to follow. Two
// branches that each replace a node revoke the same key, so neither forgets a revocation of the other's. Only their times differ.
func (d *Draft) Doubt(known []*protocol.Entry) {
	for _, other := range known {
		for _, theirs := range other.Revocations {
			// A later entry of its branch speaks for it.
			goesOn := func(e *protocol.Entry) bool { return e.Serial > other.Serial && slices.Contains(e.Revocations, theirs) }
			if !d.hasMissed(other, theirs) || slices.ContainsFunc(known, goesOn) {
				continue
			}
			rivals := d.rivalNodes(other)
			if owner := ownerOf(other, theirs.Since, known); owner != "" {
				rivals = slices.DeleteFunc(rivals, func(node string) bool { return node != owner })
			}
			d.dispute(other, rivals, theirs.Since)
		}
	}
}

// hasMissed reports whether the draft has an entry's revocation from some other replacement.
// If it has only backdated that for a later theft, it has revoked the key that came after with it.
func (d *Draft) hasMissed(other *protocol.Entry, theirs protocol.Revocation) bool {
	i := slices.IndexFunc(d.Revocations, func(r protocol.Revocation) bool { return r.Key == theirs.Key })
	return i >= 0 && !slices.ContainsFunc(d.Revocations, func(r protocol.Revocation) bool {
		return r.Since == theirs.Since || r.Since == d.Revocations[i].Since && lists(other, r.Key)
	})
}

// ownerOf names the node that an entry has replaced at some time. It is empty if no known entry lists any of the keys that this revoked.
func ownerOf(e *protocol.Entry, since protocol.Instant, known []*protocol.Entry) string {
	for _, k := range known {
		for _, n := range k.Nodes {
			if slices.Contains(e.Revocations, protocol.Revocation{Key: n.Key.Key(), Since: since}) {
				return n.Name
			}
		}
	}
	return ""
}

// rivalNodes have one good key in the draft, and another in an entry.
func (d *Draft) rivalNodes(other *protocol.Entry) (names []string) {
	good := func(n *protocol.Node) bool { return !d.Revoked(n.Key.Key()) && !other.Revoked(n.Key.Key()) }
	for _, theirs := range other.Nodes {
		if ours := d.Node(theirs.Name); ours != nil && ours.Key != theirs.Key && good(ours) && good(&theirs) {
			names = append(names, theirs.Name)
		}
	}
	return names
}

// dispute notes both branches' keys for some nodes, so that to replace one again revokes them all.
func (d *Draft) dispute(other *protocol.Entry, nodes []string, since protocol.Instant) {
	for _, node := range nodes {
		for _, key := range slices.Concat(branchKeys(other, &d.Entry, node), branchKeys(&d.Entry, other, node)) {
			d.doubted = append(d.doubted, doubtedKey{node, protocol.Revocation{Key: key, Since: since}})
		}
	}
	d.Disputed = slices.Compact(slices.Sorted(slices.Values(append(d.Disputed, nodes...))))
}

func lists(e *protocol.Entry, key protocol.Key) bool {
	return slices.ContainsFunc(e.Nodes, func(n protocol.Node) bool { return n.Key.Key() == key })
}

// unheardReplacement returns the time of an entry's latest replacement that another has not heard of, and that has missed
// the keys that the other lists. It is zero if there is none. The revocations that one replacement makes share their time.
func unheardReplacement(e, other *protocol.Entry) (latest protocol.Instant) {
	accounted := map[protocol.Instant]bool{}
	for _, r := range other.Revocations {
		accounted[r.Since] = true
	}
	for _, r := range e.Revocations {
		if lists(other, r.Key) {
			accounted[r.Since] = true
		}
	}
	for _, r := range e.Revocations {
		if !accounted[r.Since] {
			latest = max(latest, r.Since)
		}
	}
	return latest
}

// branchKeys are those that one branch has given a node, and another has not.
func branchKeys(branch, other *protocol.Entry, node string) (keys []protocol.Key) {
	for _, g := range branch.Grants {
		if !slices.ContainsFunc(other.Grants, func(k protocol.Grant) bool { return k.Key == g.Key }) {
			keys = append(keys, g.Key)
		}
	}
	for _, n := range branch.Nodes {
		if n.Name == node {
			keys = append(keys, n.Key.Key())
		}
	}
	return keys
}

func (d *Draft) revokeAll(keys []protocol.Key, since protocol.Instant) {
	for _, key := range keys {
		d.Revoke(key, since)
	}
}
