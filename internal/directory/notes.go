package directory

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/relay/protocol"
)

// A revocation does not say whose key it was, or when it was made. To mend a fork of a firm with several nodes takes both, so its
// entry's features have notes for whoever signs next: "replaced NODE SINCE WHEN", and "disputed NODE SINCE KEY". No node goes by them.

const (
	replacedNote = "replaced %s %d %d"
	disputedNote = "disputed %s %d %s"
	// firstNote has a wallet's first key, once its grants do not. The secret of its orders' tags comes from that.
	firstNote = "first "
)

func isNote(feature string) bool {
	return strings.HasPrefix(feature, "replaced ") || strings.HasPrefix(feature, "disputed ") || strings.HasPrefix(feature, firstNote)
}

// SigningKeys returns all that an entry remembers, the oldest first.
func SigningKeys(e *protocol.Entry) (keys []protocol.PublicKey) {
	for _, feature := range e.Features {
		var key protocol.PublicKey
		if text, ok := strings.CutPrefix(feature, firstNote); ok && keys == nil && key.UnmarshalText([]byte(text)) == nil {
			keys = append(keys, key)
		}
	}
	for _, g := range e.Grants {
		if g.Use == protocol.Signing && !slices.Contains(keys, g.Key.Value) {
			keys = append(keys, g.Key.Value)
		}
	}
	return keys
}

// A replacement made the revocations that have its Since.
type replacement struct {
	node        string
	since, when protocol.Instant
}

func (r replacement) note() string { return fmt.Sprintf(replacedNote, r.node, r.since, r.when) }

func replacementsIn(e *protocol.Entry) (all []replacement) {
	for _, feature := range e.Features {
		var r replacement
		if _, err := fmt.Sscanf(feature, replacedNote, &r.node, &r.since, &r.when); err == nil {
			all = append(all, r)
		}
	}
	return all
}

// madeAt is when a node's revocations with some time were made. An entry with no note of that has only their own time.
func madeAt(e *protocol.Entry, node string, since protocol.Instant) protocol.Instant {
	for _, r := range replacementsIn(e) {
		if r.node == node && r.since == since {
			return r.when
		}
	}
	return since
}

func disputesIn(e *protocol.Entry) (keys []DoubtedKey) {
	for _, feature := range e.Features {
		var k DoubtedKey
		var text []byte
		var key protocol.PublicKey
		if _, err := fmt.Sscanf(feature, disputedNote, &k.Node, &k.Since, &text); err == nil && key.UnmarshalText(text) == nil {
			k.Key = key.Key()
			keys = append(keys, k)
		}
	}
	return keys
}

// takeNotes adds another branch's.
func (d *Draft) takeNotes(other *protocol.Entry) {
	for _, feature := range other.Features {
		if isNote(feature) {
			d.Features = append(slices.Clip(d.Features), feature)
		}
	}
}

// rewriteNotes keeps those that still matter, as far as there is room: the disputes, and then the latest replacements.
func (d *Draft) rewriteNotes() {
	disputes, replacements := slices.Concat(disputesIn(&d.Entry), d.Standing()), replacementsIn(&d.Entry)
	d.Features = withoutNotes(d.Features)
	keep := func(note string) {
		if d.Role == protocol.LedgerRole && len(d.Features) < maxFeatures && !slices.Contains(d.Features, note) {
			d.Features = append(d.Features, note)
		}
	}
	for _, k := range disputes {
		if d.stands(k) {
			keep(fmt.Sprintf(disputedNote, k.Node, k.Since, protocol.PublicKey(k.Key.Value)))
		}
	}
	slices.SortStableFunc(replacements, func(a, b replacement) int { return cmp.Compare(b.when, a.when) })
	for _, r := range replacements {
		if slices.ContainsFunc(d.Revocations, func(v protocol.Revocation) bool { return v.Since == r.since }) {
			keep(r.note())
		}
	}
}

func withoutNotes(features []string) (rest []string) {
	for _, feature := range features {
		if !isNote(feature) {
			rest = append(rest, feature)
		}
	}
	return rest
}
