package statesync

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file gets damaged pages back from the other members. It takes nobody's word for
// one: the member's own next page names its digest, or its count does if it is the last.

const mendAgain = 250 * time.Millisecond

// A gap is a run of pages that the member has had, and cannot read.
type gap struct {
	first, last uint64
	digest      protocol.Hash // Of the last.
}

// Missing says that a page could not be read. The member's own chain of pages reaches at.
func (s *Sync) Missing(at Position, number uint64) {
	if number <= at.Floor || number > at.Pages {
		return
	}
	found := gap{first: number, last: number, digest: at.Last}
	for ; ; found.last++ {
		if i := slices.IndexFunc(s.gaps, func(g gap) bool { return g.first <= found.last && found.last <= g.last }); i >= 0 {
			s.gaps[i].first = min(s.gaps[i].first, number)
			return
		}
		if found.last == at.Pages {
			break
		}
		if next := s.archive.Load(found.last + 1); next != nil {
			found.digest = next.Previous
			break
		}
	}
	s.gaps = append(s.gaps, found)
}

// askToMend takes the gaps in turn, so that one which nobody can fill holds up no other.
// It spares a restore's sources, since a member answers only the latest Fetch.
func (s *Sync) askToMend(now protocol.Instant, at Position) {
	s.gaps = slices.DeleteFunc(s.gaps, func(g gap) bool { return g.last <= at.Floor })
	if len(s.gaps) == 0 || now < s.nextMend {
		return
	}
	g := s.gaps[0]
	s.gaps, s.nextMend = append(s.gaps[1:], g), now.Add(mendAgain)
	for member, name := range s.member.Names {
		busy := s.restore != nil && s.restore.sources[member].pending != nil
		if member != s.member.Place && !busy {
			s.out.Send(name, &Fetch{Committee: s.id, Page: g.last, After: g.first - 1})
		}
	}
}

// mend takes from any piece the pages that fit a gap.
func (s *Sync) mend(m *Piece) {
	for i := range s.gaps {
		g := &s.gaps[i]
		for g.first <= g.last && g.last <= m.Page && m.Page-g.last < uint64(len(m.Data)) {
			var page archive.Page
			if wire.Decode(m.Data[m.Page-g.last], &page) != nil || page.Digest() != g.digest {
				return
			}
			s.archive.Mend(&page)
			g.last, g.digest = g.last-1, page.Previous
		}
		if g.last < g.first {
			slog.Info("got a damaged page back from another member", "committee", s.id, "page", g.first)
			s.gaps, s.nextMend = slices.Delete(s.gaps, i, i+1), 0
			return
		}
	}
}
