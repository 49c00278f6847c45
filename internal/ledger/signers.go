package ledger

import (
	"maps"
	"slices"

	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
)

// A head is proof if its key is a replica's present one. Any other may be in a stranger's hands by now, so it counts in only two cases:
//
//   - A replica has it in its key file, and that has not been stolen since.
//   - It was still listed when these disks were last in use, and the head is its member's first word since they started.
//
// journal/which-heads-count.md gives the reasons.

// weigh acts on a head that the book lacks if it is proof, and otherwise asks the other replicas whose key signed it.
func (l *leader) weigh(from string, m *protocol.Witness) {
	w, s, firm := &l.witnesses, m.Signed, l.firm()
	if !w.checks.Allow(l.now, from, 1) || !s.Key.Signed(s.Statement(l.ledger.ID), s.Signature) {
		return
	}
	signer := l.directory.Holder(s.Key)
	if signer != nil && slices.Contains(l.ledger.Replicas, signer.Name) || l.owns(s.Key) || l.lately(from, m.Listed) && l.listsReplica(m.Listed, firm.Identity, s.Key) {
		l.heed(from, s)
		return
	}
	if firm.Revoked(s.Key.Key()) {
		l.revokedHeads++
		l.warn(from, "a member has a head that this ledger lacks, under a key that was revoked: either the ledger has gone back, or a thief made it", s.Head)
		return
	}
	w.unowned[from] = s
	for _, name := range l.ledger.Replicas {
		if name != l.name {
			l.out.Send(name, &protocol.Witness{Signed: s})
		}
	}
}

func (r *Replica) firm() *protocol.Entry { return r.directory.Member(r.ledger.Replicas[0]).Firm }

// owns reports whether a key is in this replica's file, and was in no thief's copy of that.
func (r *Replica) owns(key protocol.PublicKey) bool {
	firm := r.firm()
	for _, held := range slices.Backward(r.held) {
		if firm.Revoked(held.Public().Key()) {
			break
		} else if held.Public() == key {
			return !directory.MayHaveDroppedRevocations(firm)
		}
	}
	return false
}

// hearOfSigner takes a leader's question about a head's key, or the answer of the replica that owns it.
func (r *Replica) hearOfSigner(from string, input any) {
	if !slices.Contains(r.ledger.Replicas, from) {
		return
	}
	switch m := input.(type) {
	case *protocol.Witness:
		if m.Signed != nil && r.owns(m.Signed.Key) {
			r.out.Send(from, m.Signed)
		}
	case *protocol.SignedHead:
		if r.leader == nil {
			return
		}
		unowned := r.leader.witnesses.unowned
		for _, member := range slices.Sorted(maps.Keys(unowned)) {
			if s := unowned[member]; s.Key == m.Key {
				delete(unowned, member)
				r.leader.heed(member, s)
			}
		}
	}
}

// lately reports whether an entry, which may be nil, may have been in force for a part of the history that only this member can tell us of.
func (l *leader) lately(member string, e *protocol.Entry) bool {
	w, present := &l.witnesses, l.firm().Serial
	firstWord := l.awaitingWitnesses() || w.silent[member] && present == w.silentUnder
	return e != nil && (e.Serial > present || firstWord && e.Serial >= l.diskSerial) && !directory.Forked(e, l.firm())
}

// listsReplica reports whether an entry was signed by an identity, and gives a key to one of this ledger's replicas.
func (l *leader) listsReplica(e *protocol.Entry, identity, key protocol.PublicKey) bool {
	replica := func(n protocol.Node) bool { return n.Key == key && n.Name != l.ledger.Operator }
	return e.Name == l.ledger.ID && e.Role == protocol.LedgerRole && slices.ContainsFunc(e.Nodes, replica) && identity.Signed(e.Statement(), e.Signature)
}
