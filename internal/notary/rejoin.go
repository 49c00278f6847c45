package notary

import (
	"cmp"
	"log/slog"

	"example.com/relay/internal/notary/committee/tally"
)

// This file is how a member comes back. An old disk looks valid, and a member
// that forgot a yes could say no against a fast seal. So every start puts
// an entry into the log that begins a new epoch, at which each member flushes
// into the log the observations that it has voted on (publish/flush.go). Once 2f others have,
// f+1 of them honest, every payment sealed before has its verdict there.
//
// The log's word for that is not enough, since it may have forked. So the member then has a
// quorum seal a page that follows those flushes. All sealed pages lie on one branch (fork.go),
// so its archive now holds every page that has a seal from an earlier life, and no other can
// get one. It also copies the closings that it lacks. Only then does it observe again, or endorse a page from before this life.

// rejoining is the part of a seat that brings this member back.
type rejoining struct {
	asked   uint64 // The life that the member last asked to begin.
	awaited uint64 // The page whose seal will show that it has caught up.
	serving bool   // It has.

	correcting bool // It waits only for a sync of the observations that the log has overruled.
}

// joined reports whether the log has taken the entry that begins this life.
// That files a page, so the count has by then matched every page on the disk.
func (s *seat) joined() bool { return s.count.Members[s.me].Nonce == s.nonce && !s.fork.halted }

// observing reports whether the member may make new observations.
func (s *seat) observing() bool { return s.serving && !s.fork.halted }

// endorses reports whether the member may sign for the pages of a height. One from before this life
// may have lost out to a page that the member has forgotten signing, so that waits until it has caught up.
func (s *seat) endorses(height uint64) bool {
	return s.joined() && (s.serving || height >= s.count.Members[s.me].Joined)
}

// flushed reports whether enough others have flushed since this life began.
func (s *seat) flushed() bool {
	flushed := 0
	for member, m := range s.count.Members {
		if member != s.me && m.Flushed >= s.count.Members[s.me].Joined {
			flushed++
		}
	}
	return flushed >= 2*s.committee.F()
}

// catchUp gathers the seal of the page that marks those flushes.
func (s *seat) catchUp(chores bool) {
	if s.serving || s.correcting || !s.flushed() {
		return
	}
	if s.awaited = cmp.Or(s.awaited, s.count.Marker); s.awaited <= s.count.Floor {
		s.awaited = s.count.Pages // The others may have dropped it, and any later page will do.
	}
	if !s.desk.Gather(s.clock, s.awaited, chores) {
		return
	}
	if s.lacksClosings() != nil {
		return
	}
	if s.correcting = s.observer.Correct(); s.correcting {
		s.afterSync(func() { s.correcting = false })
		return
	}
	s.serving = true
	s.filled()
	s.wakeAt(s.clock) // For the observations that have waited.
	slog.Info("caught up", "committee", s.id, "height", s.count.Height)
}

// askToJoin asks again whenever catching up shows that it guessed its life wrong.
func (s *seat) askToJoin(chores bool) {
	if next := s.count.Members[s.me].Life + 1; chores || next != s.asked {
		s.asked = next
		s.enter(&tally.Entry{Nonce: s.nonce, Renew: s.wish()})
	}
}
