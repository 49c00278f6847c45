package notary

import (
	"log/slog"
	"maps"
	"slices"
)

// This file is how a member comes back. An old disk looks valid, and a member
// that forgot a yes could say no against a unanimous seal. So every start puts
// an entry into the log that begins a new epoch, at which each member flushes
// its observations into the log. Once 2f others have, f+1 of them honest, every
// payment sealed before has its verdict there, and the member may observe again.

// A flush is the observations that a member held when an epoch began, and that the log has yet to count.
type flush struct {
	epoch   uint64
	pending []*payment
	sent    bool
}

// joined reports whether the log has taken the entry that begins this life,
// which shows that the member has caught up.
func (s *seat) joined() bool { return s.count.Members[s.me].Nonce == s.nonce }

// observing reports whether the member may make new observations.
func (s *seat) observing() bool {
	flushed := 0
	for member, m := range s.count.Members {
		if member != s.me && m.Flushed >= s.count.Members[s.me].Joined {
			flushed++
		}
	}
	return s.joined() && flushed >= 2*s.committee.F()
}

// askToJoin asks again whenever catching up shows that it guessed its life wrong.
func (s *seat) askToJoin(chores bool) {
	if next := s.count.Members[s.me].Life + 1; chores || next != s.asked {
		s.asked = next
		s.enter(&Entry{Nonce: s.nonce, Renew: s.wish()})
	}
}

// flushObservations finishes one epoch's flush before it starts on the latest,
// or a member that kept rejoining could starve the others.
func (s *seat) flushObservations(chores bool) {
	f, done := &s.flush, s.count.Members[s.me].Flushed
	if f.epoch <= done && done < s.count.Epoch {
		*f = flush{epoch: s.count.Epoch}
		for _, p := range s.sortedPayments() {
			if p.stage == written || p.stage == saved {
				f.pending = append(f.pending, p)
				s.expedite(p)
			}
		}
	}
	for len(f.pending) > 0 && f.pending[0].stage >= counted {
		f.pending = f.pending[1:]
	}
	if f.epoch > done && len(f.pending) == 0 && (chores || !f.sent) {
		f.sent = true
		s.enter(&Entry{Flushed: f.epoch})
	}
	if !s.serving && s.observing() {
		s.serving = true
		slog.Info("caught up", "committee", s.id, "height", s.count.Height)
	}
}

func (s *seat) sortedPayments() []*payment {
	return slices.SortedFunc(maps.Values(s.payments), func(a, b *payment) int { return a.id.Compare(b.id) })
}
