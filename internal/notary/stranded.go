package notary

import (
	"log/slog"
	"time"

	"example.com/relay/internal/notary/rejoin/quorumread"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/protocol"
)

// This file is how a committee answers for its past without a log. A member that cannot catch up may not trust its own
// disk, which could be an old one (rejoin.go). So it musters the others, and endorses the pages that a quorum's disks agree on.

// strandedAfter is how long a member tries to catch up before it musters too, and how long it then keeps to
// the same pages. Only cost depends on it. Blocks do not put it off, since a liar can make those at will.
const strandedAfter = 10 * time.Second

// stranding is the part of a seat that does without the log.
type stranding struct {
	muster    *quorumread.Muster
	opened    protocol.Instant
	goal      uint64             // The last page that it musters for,
	goalUntil protocol.Instant   // and until when. Nobody can be shown to have had a page all the while if each round asks about a newer one.
	unbroken  statesync.Position // The last page that is known to follow from all those before it on the disk,
	kept      uint64             // and the last of them that is known to be synced.
	mustered  uint64             // The last that a quorum has.
}

// stranded reports whether the member gets nothing from the log that would let it endorse its pages.
func (s *seat) stranded() bool {
	return s.fork.halted || !s.serving && s.clock.Sub(s.opened) >= strandedAfter
}

// lastPage returns the end of the chain on the disk. The disk may be ahead of the count, and beyond
// that have pages from half a snapshot of another branch, which do not keep the member to that branch.
func (s *seat) lastPage() uint64 {
	at := &s.unbroken
	if !s.fork.halted && s.count.Pages > at.Pages {
		*at = s.count.Position()
	}
	for p := s.archive.Load(at.Pages + 1); p != nil && p.Previous == at.Last; p = s.archive.Load(at.Pages + 1) {
		at.Pages, at.Last, at.Closed = p.Number, p.Digest(), max(at.Closed, p.Closes)
	}
	return at.Pages
}

// keeps reports whether the chain is synced up to a page, and if not sees to that.
func (s *seat) keeps(page uint64) bool {
	if page > s.kept {
		s.afterSync(func() { s.kept = max(s.kept, page) })
	}
	return page <= s.kept
}

// callMuster is a chore.
func (s *seat) callMuster() {
	if !s.stranded() {
		return
	}
	if s.goalUntil <= s.clock {
		s.goal, s.goalUntil = s.lastPage(), s.clock.Add(strandedAfter)
	}
	if s.goal == s.mustered || !s.keeps(s.goal) {
		return
	}
	if s.committee.Quorum() == 1 {
		s.agree(s.goal) // Its own disk is a quorum's.
		return
	}
	round := s.muster.Begin()
	for member, name := range s.names {
		if member != s.me {
			page := s.muster.Next(member, s.unbroken.Floor, s.goal)
			s.out.Send(name, &quorumread.Call{Committee: s.id, Caller: s.nonce, Round: round, Page: page, Digest: s.digest(page)})
		}
	}
}

// answerMuster says nothing of a page that is not yet synced, since the caller asks again.
func (s *seat) answerMuster(from string, m *quorumread.Call) {
	if !s.limits.musters.Allow(s.clock, string(s.id[:])+from, 1) {
		return
	}
	named := m.Page == 0 || m.Digest != protocol.Hash{} // Two damaged pages are not the same page.
	held := named && m.Page <= s.lastPage() && s.digest(m.Page) == m.Digest
	if !held || s.keeps(m.Page) {
		s.out.Send(from, &quorumread.Reply{Call: *m, Life: s.nonce, Held: held})
	}
}

func (s *seat) hearMuster(member int, m *quorumread.Reply) {
	if m.Caller != s.nonce || m.Page > s.kept {
		return
	}
	s.muster.Hear(member, m)
	s.agree(s.muster.Agreed())
}

// agree takes the last page that a quorum's disks have had at one instant.
func (s *seat) agree(page uint64) {
	if page > s.mustered {
		s.mustered = page
		s.desk.Mustered(page)
		slog.Warn("a quorum has the same pages, so this member will endorse those without the log", "committee", s.id, "pages", page)
	}
}
