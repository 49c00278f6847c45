package directory

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"example.com/relay/protocol"
)

// This file reads a register, which is a table and the firms that have changed since that was made.

// Firm returns the zero Firm if nothing is known under a name.
func (r *Register) Firm(name string) Firm {
	f, changed := r.firms[name]
	if !changed {
		f, _ = r.base.firm(name)
	}
	return f
}

// branchesOf returns what Signed does, if the firm has rivals.
func (r *Register) branchesOf(name string) []protocol.Entry {
	if _, changed := r.firms[name]; changed {
		return r.branches[name]
	}
	_, branches := r.base.firm(name)
	return branches
}

// set is for a register that is being made.
func (r *Register) set(name string, f Firm, branches []protocol.Entry) {
	if r.firms[name] = f; branches != nil {
		r.branches[name] = branches
	} else {
		delete(r.branches, name)
	}
}

// summary returns the zero one if nothing is known under a name.
func (r *Register) summary(name string) summary {
	switch f, changed := r.firms[name]; {
	case changed && f.Entry == nil:
		return summary{admitted: f.Admission.Admitted}
	case changed:
		return summary{f.Entry.Role, f.Admission.Admitted, len(f.Entry.Nodes), f.Entry.Serial, r.marks[f.Entry]}
	}
	if i, found := r.base.find(name); found {
		return r.base.summary(i)
	}
	return summary{}
}

func anyFirm(summary) bool    { return true }
func hasEntry(s summary) bool { return s.role != 0 }

// summaries yields the firms that are wanted, in order of name.
func (r *Register) summaries(wanted func(summary) bool) iter.Seq2[string, summary] {
	return func(yield func(string, summary) bool) {
		row := 0
		upTo := func(end int) bool {
			for ; row < end; row++ {
				if s := r.base.summary(row); wanted(s) && !yield(r.base.name(row), s) {
					return false
				}
			}
			return true
		}
		for _, name := range slices.Sorted(maps.Keys(r.firms)) {
			place, replaced := r.base.find(name)
			if s := r.summary(name); !upTo(place) || wanted(s) && !yield(name, s) {
				return
			}
			if replaced {
				row++
			}
		}
		upTo(r.base.len())
	}
}

// index ends the making of a register.
func (r *Register) index() {
	known := r.marks
	r.count, r.nodes, r.expulsions = 0, 0, nil
	r.marks, r.handles = map[*protocol.Entry]uint64{}, map[handle][]string{}
	for name, f := range r.firms {
		if f.Entry == nil {
			continue
		}
		mark, ok := known[f.Entry]
		if !ok {
			mark = revokedMark(f.Entry)
		}
		if mark != 0 {
			r.marks[f.Entry] = mark
		}
		for _, h := range handlesOf(f.Entry) {
			r.handles[h] = append(r.handles[h], name)
		}
	}
	for _, s := range r.summaries(anyFirm) {
		r.count, r.nodes = r.count+1, r.nodes+s.nodes
	}
	l := r.list()
	r.digests = digests{protocol.Digest("directory", &l.Names, &l.Serials), protocol.Digest("directory's revocations", &l.Marks)}
	r.listExpulsions()
}

func (r *Register) listExpulsions() {
	for name := range r.summaries(func(s summary) bool { return !s.admitted }) {
		r.expulsions = append(r.expulsions, *r.Firm(name).Admission)
	}
}

func (r *Register) list() *protocol.Compare {
	l := &protocol.Compare{Digest: r.digests.entries, Revoked: r.digests.revoked}
	for name, s := range r.summaries(hasEntry) {
		l.Names, l.Serials, l.Marks = append(l.Names, name), append(l.Serials, s.serial), append(l.Marks, s.mark)
	}
	return l
}

// listing is made only when some peer differs.
func (r *Register) listing() *protocol.Compare {
	r.listOnce.Do(func() { r.listed = r.list() })
	return r.listed
}

// Names are those of the firms with entries, in order, expelled or not.
func (r *Register) Names() []string { return r.listing().Names }

// NamesOf is Names for one role. It leaves out the firms that have been expelled, unless they are ledgers.
func (r *Register) NamesOf(role protocol.Role) (names []string) {
	for name := range r.summaries(func(s summary) bool { return s.role == role && (s.admitted || role == protocol.LedgerRole) }) {
		names = append(names, name)
	}
	return names
}

// Expulsions has the keeper's word on each firm of a role that it has expelled. The register may be nil.
func (r *Register) Expulsions(role protocol.Role) (all []protocol.Admission) {
	if r == nil {
		return nil
	}
	for _, a := range r.expulsions {
		if r.summary(a.Name).role == role {
			all = append(all, a)
		}
	}
	return all
}

// HasRevocations reports whether any firm has revoked a key.
func (r *Register) HasRevocations() bool {
	for range r.summaries(func(s summary) bool { return s.mark != 0 }) {
		return true
	}
	return false
}

// A handle is a key by which a firm may be looked up, after a byte that says whether it is an identity or a node's.
type handle [1 + len(protocol.PublicKey{})]byte

const ofNode, ofIdentity = 0, 1

func handleOf(kind byte, key protocol.PublicKey) (h handle) {
	h[0] = kind
	copy(h[1:], key[:])
	return h
}

func handlesOf(e *protocol.Entry) []handle {
	handles := []handle{handleOf(ofIdentity, e.Identity)}
	nodes := e.Nodes
	if StandbyOf(e) != nil {
		waiting := Waiting(e.Name, nodes[0].Key)
		nodes = append(waiting[:], nodes[0])
	}
	for _, n := range nodes {
		handles = append(handles, handleOf(ofNode, n.Key))
	}
	return handles
}

// Listers names, in order, the firms that list a key as a node's.
func (r *Register) Listers(key protocol.PublicKey) []string { return r.with(handleOf(ofNode, key)) }

// Identified names, in order, the firms that have an identity.
func (r *Register) Identified(identity protocol.PublicKey) []string {
	return r.with(handleOf(ofIdentity, identity))
}

func (r *Register) with(h handle) []string {
	changed := func(name string) bool { return r.firms[name].Admission != nil }
	names := append(slices.DeleteFunc(r.base.with(h), changed), r.handles[h]...)
	slices.Sort(names)
	return slices.Compact(names)
}

// Contested returns every key that is listed for more than one node, and perhaps some that no longer are.
func (r *Register) Contested() (keys []protocol.PublicKey) {
	handles := r.base.repeated()
	for h, names := range r.handles {
		if len(names) > 1 || r.base != nil && len(r.with(h)) > 1 {
			handles = append(handles, h)
		}
	}
	slices.SortFunc(handles, func(a, b handle) int { return bytes.Compare(a[:], b[:]) })
	for _, h := range slices.Compact(handles) {
		if h[0] == ofNode {
			keys = append(keys, protocol.PublicKey(h[1:]))
		}
	}
	return keys
}
