package directory

import (
	"slices"

	"example.com/relay/protocol"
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
