package receive

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/space"
	"example.com/relay/protocol"
)

// A committee whose disks are at their floor takes up only so many more of a wallet's answers, and cannot tell
// whose they are. So we divide them among origins and their senders, and withhold the answers of those that have had their part.

const (
	rationLasts = 5 * time.Second // Notaries repeat their word for as long as it holds.
	maxRationed = 256             // Committees, in one notary's word.
)

type rations struct {
	words map[string]rationWord // By notary.
	stale bool
	sizes map[protocol.CommitteeID]int // Never changed once made, since the front end reads it.
	used  flow.Room
}

type rationWord struct {
	committees []protocol.CommitteeID
	size       int // What is left, and what we had used.
	heard      protocol.Instant
}

func (r *Receiver) hearRation(from string, m *protocol.Shortage) {
	if !r.config.Network.Is(from, config.Notary) {
		return
	}
	s := &r.rations
	if s.words == nil {
		s.words = map[string]rationWord{}
	}
	committees := slices.Clone(m.Rationed[:min(len(m.Rationed), maxRationed)])
	s.words[from], s.stale = rationWord{committees, s.used.Total() + min(m.Ration, math.MaxInt32), r.now}, true
}

// reviseRations goes by the (f+1)-th smallest that a committee's members have told of, so that liars can neither withhold an answer nor waste the ration.
func (r *Receiver) reviseRations() {
	s := &r.rations
	count := len(s.words)
	maps.DeleteFunc(s.words, func(_ string, w rationWord) bool { return r.now.Sub(w.heard).Abs() > rationLasts })
	if !s.stale && len(s.words) == count {
		return
	}
	s.stale, s.sizes = false, map[protocol.CommitteeID]int{}
	seen := map[protocol.CommitteeID]bool{}
	for _, w := range s.words {
		for _, id := range w.committees {
			if !seen[id] {
				seen[id] = true
				r.sizeRation(id)
			}
		}
	}
	if len(s.sizes) == 0 {
		s.used = flow.Room{}
	}
	r.Express.mu.Lock()
	defer r.Express.mu.Unlock()
	r.Express.rationed = s.sizes
}

func (r *Receiver) sizeRation(id protocol.CommitteeID) {
	charter := cmp.Or(r.market.Charter(id), r.market.Recorded(id))
	if charter == nil {
		return
	}
	var sizes []int
	for _, identity := range charter.Committee.Identities() {
		if member := r.config.Network.Identified(identity); member != nil && slices.Contains(r.rations.words[member.Name].committees, id) {
			sizes = append(sizes, r.rations.words[member.Name].size)
		}
	}
	if f := charter.Committee.F(); len(sizes) > f {
		slices.Sort(sizes)
		r.rations.sizes[id] = sizes[f]
	}
}

// takeRation reports whether an offer's answer may leave. A repeat always may.
func (r *Receiver) takeRation(o *offer) bool {
	if size, rationed := r.rations.sizes[o.terms.Committee]; rationed && !o.submitted {
		ration, path := space.Ration{Used: &r.rations.used, Size: size}, []string{o.origin, o.sender()}
		if !o.sentAhead && !ration.Allows(path) {
			return false
		}
		ration.Take(path)
	}
	o.submitted = true
	return true
}
