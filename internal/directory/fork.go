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

// Contradicts reports whether an entry is on another branch than some of its firm's. Unlike Forked, it sees two replacements of one key.
func Contradicts(e *protocol.Entry, others []*protocol.Entry) bool {
	return departs(e, others, func(o Owners, later, earlier *protocol.Entry, since protocol.Instant) bool {
		return !o.mayHaveMended(later, earlier, since)
	})
}

// MayContradict is also true where that depends on whose a revoked key was, and no entry says. It must hold up no revocation.
func MayContradict(e *protocol.Entry, others []*protocol.Entry) bool {
	return departs(e, others, func(o Owners, later, earlier *protocol.Entry, since protocol.Instant) bool {
		return !o.mayHaveMended(later, earlier, since) || o.replaced(earlier, since) == nil && (&Draft{Entry: *later}).rivalNodes(earlier) != nil
	})
}

// departs asks, of each replacement that a later entry has missed, whether it stands.
func departs(e *protocol.Entry, others []*protocol.Entry, stands func(o Owners, later, earlier *protocol.Entry, since protocol.Instant) bool) bool {
	known := slices.DeleteFunc(append(slices.Clone(others), e), func(k *protocol.Entry) bool { return k == nil || k.Identity != e.Identity })
	owners := Owners{}
	for _, k := range known {
		owners.Learn(k)
	}
	return slices.ContainsFunc(known, func(other *protocol.Entry) bool {
		earlier, later := other, e
		if earlier.Serial > later.Serial {
			earlier, later = later, earlier
		}
		return Forked(e, other) || slices.ContainsFunc(earlier.Revocations, func(r protocol.Revocation) bool {
			return hasMissed(later, earlier, r) && !goesOn(earlier, r, known) && stands(owners, later, earlier, r.Since)
		})
	})
}

// mayHaveMended reports whether an entry may list, revoke or dispute the successor that another gave a node at some time.
// In doubt it has, since to refuse the entry that mends a fork would hold up its revocations.
func (o Owners) mayHaveMended(e, other *protocol.Entry, since protocol.Instant) bool {
	var revoked []string
	for _, n := range other.Nodes {
		if e.Revoked(n.Key.Key()) || slices.ContainsFunc(disputesIn(e), func(k DoubtedKey) bool { return k.Key == n.Key.Key() }) {
			revoked = append(revoked, n.Name)
		}
	}
	return len(o.suspects(revoked, other, since)) > 0 || len(o.suspects((&Draft{Entry: *e}).rivalNodes(other), other, since)) == 0
}

// Owners are the keys that a firm's nodes have had, with the nodes' names.
type Owners map[protocol.Key]string

// Learn takes those that an entry lists.
func (o Owners) Learn(e *protocol.Entry) {
	for _, n := range e.Nodes {
		o[n.Key.Key()] = n.Name
	}
}

// suspects are those of some nodes that an entry may have replaced at one of some times.
func (o Owners) suspects(nodes []string, e *protocol.Entry, times ...protocol.Instant) []string {
	var replaced []string
	for _, since := range times {
		known := o.replaced(e, since)
		if known == nil {
			return nodes
		}
		replaced = append(replaced, known...)
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return !slices.Contains(replaced, node) })
}

// replaced returns the nodes that an entry is known to have replaced at some time.
func (o Owners) replaced(e *protocol.Entry, since protocol.Instant) (nodes []string) {
	for _, r := range replacementsIn(e) {
		if r.since == since {
			nodes = append(nodes, r.node)
		}
	}
	for _, r := range e.Revocations {
		if owner := o[r.Key]; owner != "" && r.Since == since {
			nodes = append(nodes, owner)
		}
	}
	return nodes
}

// SameSettings reports whether two entries agree in all that an operator edits by hand.
func SameSettings(a, b *protocol.Entry) bool {
	settings := func(e *protocol.Entry) []byte {
		kept := protocol.Entry{Role: e.Role, Partner: e.Partner, Abilities: e.Abilities, Features: withoutNotes(e.Features)}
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
	d.Disputed, d.doubted, d.Owners = slices.Clone(earlier.Disputed), slices.Clone(earlier.doubted), earlier.Owners
	rivals := d.rivalNodes(other)
	ourTimes, theirTimes := unheardReplacements(&d.Entry, other), unheardReplacements(other, &d.Entry)
	switch ours, theirs := slices.Max(append(ourTimes, 0)), slices.Max(append(theirTimes, 0)); {
	case len(rivals) == 0 || ours == 0 && theirs == 0:
	case len(rivals) > 1 || ours != 0 && theirs != 0:
		suspects := slices.Concat(d.Owners.suspects(rivals, &d.Entry, ourTimes...), d.Owners.suspects(rivals, other, theirTimes...))
		d.dispute(other, suspects, min(cmp.Or(ours, theirs), cmp.Or(theirs, ours)))
	case slices.Contains(d.Disputed, rivals[0]): // The earlier draft has both branches' times by now, so one only seems to be unheard.
		d.dispute(other, rivals, max(ours, theirs))
	case theirs != 0:
		d.revokeAll(branchKeys(&d.Entry, other, rivals[0]), theirs)
	default:
		d.revokeAll(branchKeys(other, &d.Entry, rivals[0]), ours)
	}
	d.takeNotes(other)
	return d.Join(other)
}

// Doubt makes the draft Disputed if it has missed a replacement in one of the firm's entries that it seems to follow. Two
// branches that each replace a node revoke the same key, so neither forgets a revocation of the other's. Only their times differ.
func (d *Draft) Doubt(known []*protocol.Entry) {
	for _, other := range known {
		for _, theirs := range other.Revocations {
			if !hasMissed(&d.Entry, other, theirs) {
				continue
			}
			suspects := d.Owners.suspects(d.rivalNodes(other), other, theirs.Since)
			if goesOn(other, theirs, known) {
				d.doubt(other, suspects, theirs.Since) // Or whoever holds only this entry would not see the fork mended.
			} else {
				d.dispute(other, suspects, theirs.Since)
			}
		}
	}
}

// goesOn reports whether a later entry of some entry's branch has one of its revocations, and so speaks for it.
func goesOn(e *protocol.Entry, r protocol.Revocation, known []*protocol.Entry) bool {
	return slices.ContainsFunc(known, func(k *protocol.Entry) bool { return k.Serial > e.Serial && slices.Contains(k.Revocations, r) })
}

// hasMissed reports whether an entry has another's revocation from some other replacement.
// If it has only backdated that for a later theft, it has revoked the key that came after with it.
func hasMissed(e, other *protocol.Entry, theirs protocol.Revocation) bool {
	i := slices.IndexFunc(e.Revocations, func(r protocol.Revocation) bool { return r.Key == theirs.Key })
	return i >= 0 && !slices.ContainsFunc(e.Revocations, func(r protocol.Revocation) bool {
		return r.Since == theirs.Since || r.Since == e.Revocations[i].Since && lists(other, r.Key)
	})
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

// doubt notes both branches' keys for some nodes, so that to replace one again revokes them all.
func (d *Draft) doubt(other *protocol.Entry, nodes []string, since protocol.Instant) {
	for _, node := range nodes {
		for _, key := range slices.Concat(branchKeys(other, &d.Entry, node), branchKeys(&d.Entry, other, node)) {
			d.doubted = append(d.doubted, DoubtedKey{node, protocol.Revocation{Key: key, Since: since}})
		}
	}
}

func (d *Draft) dispute(other *protocol.Entry, nodes []string, since protocol.Instant) {
	d.doubt(other, nodes, since)
	d.Disputed = slices.Compact(slices.Sorted(slices.Values(append(d.Disputed, nodes...))))
}

// ListLastSuccessors gives each disputed node the key of the branch that was the last to replace it, if some entries show that.
// A revocation cannot wait for the dispute to end, and must list one key or another. This goes by clocks, so it
// revokes nothing and the dispute stands.
func (d *Draft) ListLastSuccessors(known []*protocol.Entry) {
	known = slices.SortedStableFunc(slices.Values(known), func(a, b *protocol.Entry) int { return cmp.Compare(b.Serial, a.Serial) })
	for _, e := range known {
		for _, theirs := range e.Nodes {
			ours := d.Node(theirs.Name)
			if ours == nil || !slices.Contains(d.Disputed, ours.Name) || d.Revoked(theirs.Key.Key()) {
				continue
			}
			stands := func(k *protocol.Entry) bool {
				return lists(k, ours.Key.Key()) && !d.Owners.replacedLast(ours.Name, e, k)
			}
			if !slices.ContainsFunc(known, stands) {
				*ours = theirs
			}
		}
	}
}

// replacedLast reports whether an entry has replaced a node, at a later time than any at which another may have.
// A replacement that could be that of several nodes counts for the other entry alone.
func (o Owners) replacedLast(node string, e, other *protocol.Entry) bool {
	rivals := (&Draft{Entry: *e}).rivalNodes(other)
	var theirs protocol.Instant
	for _, since := range unheardReplacements(other, e) {
		if slices.Contains(o.suspects(rivals, other, since), node) {
			theirs = max(theirs, madeAt(other, node, since))
		}
	}
	return slices.ContainsFunc(unheardReplacements(e, other), func(since protocol.Instant) bool {
		return madeAt(e, node, since) > theirs && slices.Equal(o.suspects(rivals, e, since), []string{node})
	})
}

// Standing returns the keys that Resume needs. Those that this draft revokes are among them, in case it is never kept.
func (d *Draft) Standing() (keys []DoubtedKey) {
	for _, k := range d.doubted {
		if (slices.Contains(d.Disputed, k.Node) || d.Revoked(k.Key)) && !slices.Contains(keys, k) {
			keys = append(keys, k)
		}
	}
	return keys
}

// Resume takes up an earlier draft's dispute, and any that the entry notes. It stands for each node until all that node's doubted keys are revoked.
func (d *Draft) Resume(standing []DoubtedKey) {
	for _, k := range slices.Concat(standing, disputesIn(&d.Entry)) {
		if d.stands(k) {
			d.doubted, d.Disputed = append(d.doubted, k), append(d.Disputed, k.Node)
		}
	}
	d.Disputed = slices.Compact(slices.Sorted(slices.Values(d.Disputed)))
}

func (d *Draft) stands(k DoubtedKey) bool { return d.Node(k.Node) != nil && !d.Revoked(k.Key) }

func lists(e *protocol.Entry, key protocol.Key) bool {
	return slices.ContainsFunc(e.Nodes, func(n protocol.Node) bool { return n.Key.Key() == key })
}

// unheardReplacements returns the times of an entry's replacements that another has not heard of, and that have missed
// the keys that the other lists. The revocations that one replacement makes share their time.
func unheardReplacements(e, other *protocol.Entry) (times []protocol.Instant) {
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
			times = append(times, r.Since)
		}
	}
	return times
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
