package directory

import (
	"encoding/binary"
	"slices"

	"example.com/relay/protocol"
)

// A rival is an entry that cannot take the place of the one that is held, but revokes a key that that one lets be used.
// A node keeps it and passes it on, and goes by the revocations of both until the firm signs an entry that follows both.

// maxRivals bounds what a two-faced firm can make every node keep. An honest one has a rival for each further copy that it signs from.
const maxRivals = 3

// Signed returns a firm's entries as it signed them: the one that was taken as its latest, and then any rivals.
func (r *Register) Signed(name string) []protocol.Entry {
	if branches := r.branchesOf(name); branches != nil {
		return branches
	}
	if e := r.Firm(name).Entry; e != nil {
		return []protocol.Entry{*e}
	}
	return nil
}

// withRival returns a firm's signed entries with another, and what they come to together. Both are nil if it is
// no rival, or there is no room. It checks no signature.
func (r *Register) withRival(e *protocol.Entry) ([]protocol.Entry, *protocol.Entry) {
	held := r.Firm(e.Name).Entry
	if held == nil || held.Identity != e.Identity || held.Role != e.Role || len(e.Revocations) > maxRevocations || !revives(held, e) {
		return nil, nil
	}
	signed := r.Signed(e.Name)
	branches := slices.Clone(signed[:1])
	for _, rival := range signed[1:] {
		if slices.ContainsFunc(rival.Revocations, func(v protocol.Revocation) bool { return !e.Revoked(v.Key) }) {
			branches = append(branches, rival)
		}
	}
	if len(branches) > maxRivals || check(e) != nil {
		return nil, nil
	}
	branches = append(branches, *e)
	joined := &Draft{Entry: branches[0]}
	joined.unshare()
	for i := range branches[1:] {
		joined.Join(&branches[1+i])
	}
	joined.Serial = held.Serial
	// Only branches that revoke each other's successors leave a node with no key, and those knew of each other.
	if checkKeys(&joined.Entry) != nil {
		return nil, nil
	}
	return branches, &joined.Entry
}

func (r *Register) isRival(e *protocol.Entry) bool {
	branches, _ := r.withRival(e)
	return branches != nil
}

// rivals returns those of some firms. Each page has one of a firm at most, so that none is larger than any other page.
func (r *Register) rivals(names []string) (pages []*protocol.Directory) {
	for _, name := range names {
		for i, e := range r.branchesOf(name) {
			if i > len(pages) {
				pages = append(pages, new(protocol.Directory))
			}
			if i > 0 {
				pages[i-1].Entries = append(pages[i-1].Entries, e)
			}
		}
	}
	return pages
}

// revokedMark stands for the set of keys that an entry revokes. It is short, since only the firm could make two alike.
func revokedMark(e *protocol.Entry) (mark uint64) {
	for i := range e.Revocations {
		h := protocol.Digest("revoked key", &e.Revocations[i].Key)
		mark += binary.BigEndian.Uint64(h[:])
	}
	return mark
}
