package submit

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// A committee whose disks are at their floor takes up only so many more of a wallet's answers, and cannot tell
// whose they are. So we divide them among origins and their senders, and give no answer for those that have had their part.

const (
	RationLasts = 5 * time.Second // Notaries repeat their word for as long as it holds.
	maxRationed = 256             // Committees, in one notary's word.
)

type rations struct {
	words map[string]rationWord // By notary.
	stale bool
	sizes map[protocol.CommitteeID]int
	used  flow.Room
}

type rationWord struct {
	committees []protocol.CommitteeID
	size       int // What is left, and what we had used.
	heard      protocol.Instant
}

// Hear takes a notary's word of what is left.
func (d *Desk) Hear(now protocol.Instant, from string, m *protocol.Shortage) {
	if !d.config.Network.Is(from, config.Notary) {
		return
	}
	s := &d.rations
	if s.words == nil {
		s.words = map[string]rationWord{}
	}
	committees := slices.Clone(m.Rationed[:min(len(m.Rationed), maxRationed)])
	s.words[from], s.stale = rationWord{committees, s.used.Total() + min(m.Ration, math.MaxInt32), now}, true
}

// ReviseRations goes by the (f+1)-th smallest that a committee's members have told of, so that liars can neither withhold an answer nor waste the ration.
func (d *Desk) ReviseRations(now protocol.Instant) {
	s := &d.rations
	count := len(s.words)
	maps.DeleteFunc(s.words, func(_ string, w rationWord) bool { return now.Sub(w.heard).Abs() > RationLasts })
	if !s.stale && len(s.words) == count {
		return
	}
	s.stale, s.sizes = false, map[protocol.CommitteeID]int{}
	seen := map[protocol.CommitteeID]bool{}
	for _, w := range s.words {
		for _, id := range w.committees {
			if !seen[id] {
				seen[id] = true
				d.sizeRation(id)
			}
		}
	}
	if len(s.sizes) == 0 {
		s.used = flow.Room{}
	}
}

func (d *Desk) sizeRation(id protocol.CommitteeID) {
	charter := d.charter(id)
	if charter == nil {
		return
	}
	var sizes []int
	for _, identity := range charter.Committee.Identities() {
		if member := d.config.Network.Identified(identity); member != nil && slices.Contains(d.rations.words[member.Name].committees, id) {
			sizes = append(sizes, d.rations.words[member.Name].size)
		}
	}
	if f := charter.Committee.F(); len(sizes) > f {
		slices.Sort(sizes)
		d.rations.sizes[id] = sizes[f]
	}
}

// TakeRation reports whether a sender's first answer to a payment may leave. A repeat always may.
func (d *Desk) TakeRation(committee protocol.CommitteeID, origin, sender string) bool {
	size, rationed := d.rations.sizes[committee]
	if !rationed {
		return true
	}
	ration, path := space.Ration{Used: &d.rations.used, Size: size}, []string{origin, sender}
	if !ration.Allows(path) {
		return false
	}
	ration.Take(path)
	return true
}

// Rationed reports whether any committee's answers are.
func (d *Desk) Rationed() bool { return len(d.rations.sizes) > 0 }
