package directory

import (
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
// those that only the other gave it. So if a node has a good key in each, the later replacement revokes the other's.
// A ledger's entry does not say whose a revoked key was: if several nodes have two keys, the draft is Disputed.
func (d *Draft) Mend(other *protocol.Entry) (differ []string) {
	var rivals []string
	for _, theirs := range other.Nodes {
		good := func(n *protocol.Node) bool { return !d.Revoked(n.Key.Key()) && !other.Revoked(n.Key.Key()) }
		if ours := d.Node(theirs.Name); ours != nil && ours.Key != theirs.Key && good(ours) && good(&theirs) {
			rivals = append(rivals, theirs.Name)
		}
	}
	switch ours, theirs := unheardReplacement(&d.Entry, other), unheardReplacement(other, &d.Entry); {
	case len(rivals) == 0 || ours == 0 && theirs == 0:
	case len(rivals) > 1:
		d.Disputed = rivals
	case theirs > ours:
		d.revokeBranch(&d.Entry, other, rivals[0], theirs)
	default:
		d.revokeBranch(other, &d.Entry, rivals[0], ours)
	}
	return d.Join(other)
}

// unheardReplacement returns the time of an entry's latest replacement that another has not heard of, and that has missed
// the keys that the other lists. It is zero if there is none. The revocations that one replacement makes share their time.
func unheardReplacement(e, other *protocol.Entry) (latest protocol.Instant) {
	accounted := map[protocol.Instant]bool{}
	for _, r := range other.Revocations {
		accounted[r.Since] = true
	}
	for _, r := range e.Revocations {
		if slices.ContainsFunc(other.Nodes, func(n protocol.Node) bool { return n.Key.Key() == r.Key }) {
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

// revokeBranch revokes the keys that one branch has given a node, and that the branch that is kept has not.
func (d *Draft) revokeBranch(lost, kept *protocol.Entry, node string, since protocol.Instant) {
	for _, g := range lost.Grants {
		if !slices.ContainsFunc(kept.Grants, func(k protocol.Grant) bool { return k.Key == g.Key }) {
			d.Revoke(g.Key, since)
		}
	}
	for _, n := range lost.Nodes {
		if n.Name == node {
			d.Revoke(n.Key.Key(), since)
		}
	}
}
