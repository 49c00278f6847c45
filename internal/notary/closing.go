package notary

import (
	"encoding/binary"
	"errors"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/closings"
	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
)

// This file is a member's part in closing the committee's past, so that its store holds only the last few minutes.
//
//  1. It says how far it would close: up to a whole period that is past, if there is anything there.
//  2. When f+1 would, and the log has its every yes up to there, it says Close. With a quorum's, the log closes those deadlines.
//  3. It draws the closing from its pages, and signs that as it would the page that closed them.
//  4. With a quorum's votes it puts the closing on its shelf, and says so. When a quorum has, the pages may go.
//
// The log takes one closing at a time. A member that misses one copies it from the others (package closings).

const (
	// closeEvery is the period, unless the horizon is short. A deadline is closed one to two periods after it has passed.
	closeEvery = time.Minute
	// leastLag allows for the members' clocks, and for a restart, however short the horizon is.
	leastLag = 5 * time.Second
	// closingVerdicts bounds the memory that drawing a closing takes, to some 170 MB for a moment, or twice that if a deadline has more.
	closingVerdicts = 1 << 17
	// barePages are worth a closing though they have no verdicts. A faulty member can make them without end.
	barePages = 1024
)

// closer is the part of a seat that closes its past.
type closer struct {
	stance      tally.Stance
	planned     closing.Span     // The span that it last looked over.
	followed    bool             // The keeper knows of the committee.
	working     bool             // A job is under way.
	retry       protocol.Instant // When one that has failed may be run again.
	drawing     *stroll          // Of the latest draft.
	soughtUntil protocol.Instant // The latest closed deadline that a caller has asked about.
	draft       *closing.Draft
	drawnFloor  uint64 // The floor that the draft will allow.
	signatures  votes  // The latest from each member, not yet checked.
}

// closable is how far the member would let the log close, by its own clock. Each committee's periods have a phase of their own: to draw a
// closing takes a core for a second, and a machine may have members of several.
func (s *seat) closable() protocol.Instant {
	period := min(s.config.KeepsFor()/4, closeEvery)
	past := s.now.Add(-max(period, leastLag))
	phase := protocol.Instant(binary.BigEndian.Uint32(s.id[:]))
	return archive.Edge(past - (past+phase)%protocol.Instant(period.Microseconds()))
}

// closePast is a chore.
func (s *seat) closePast() {
	if s.keeper == nil {
		return
	}
	s.follow()
	if s.draft != nil && (s.draft.Until != s.count.Closed || s.keeper.Has(s.id, s.count.Closed)) {
		s.draft = nil
	}
	if !s.observing() {
		return
	}
	switch {
	case s.working, s.clock < s.retry:
	case s.draft != nil:
		s.sealClosing()
	case s.count.Closed != 0 && !s.keeper.Has(s.id, s.count.Closed) && s.count.Sealed < s.count.Closed:
		s.drawClosing()
	default:
		s.planClosing()
	}
	logged := s.count.Stances[s.me]
	until := min(s.closable(), s.count.Past())
	if s.count.Ending {
		until = protocol.Never
	}
	if until > max(s.stance.Close, logged.Close, s.count.Closed) && s.observer.Close(until) {
		s.stance.Close = until
	}
	if s.stance.Kept = logged.Kept; s.count.Closed != 0 && s.keeper.Has(s.id, s.count.Closed) {
		s.stance.Kept = s.count.Closed
	}
	s.stance.Close, s.stance.Floor = max(s.stance.Close, logged.Close), max(s.stance.Floor, logged.Floor)
	if s.stance.Past == 0 {
		s.stance.Past = min(s.count.Closed, s.closable())
	}
	if s.stance != logged {
		s.enter(&tally.Entry{Stance: new(s.stance)})
	}
}

// follow tells the keeper what there is to copy.
func (s *seat) follow() {
	at := s.position()
	if s.retirees != 0 {
		at.Closed = protocol.Never
	}
	if logless := s.unfilled && s.over(); logless || at.Closed != 0 || s.followed {
		s.followed = true
		s.keeper.Follow(closings.Committee{ID: s.id, Others: s.others(), Closed: at.Closed, Sealed: at.Sealed, Sealing: s.observing(), Logless: logless})
	}
}

// beside runs a job that reads the store. What it has read counts only if the store has not failed, which looks like rows that are missing.
func (s *seat) beside(work func() func()) {
	s.working = true
	disk := s.disk
	s.out.Do(func() (any, error) {
		node.BorrowThread()
		defer node.ReturnThread()
		then := work()
		return closings.Done(func() { s.working = false; then() }), disk.Err()
	})
}

func (s *seat) planClosing() {
	span, pages := closing.Span{From: s.count.Closed, Until: s.closable()}, s.archive
	if s.finished(span.Until) {
		span.Until = protocol.Never
	}
	if s.planned == span {
		return
	}
	if s.planned = span; span.Until <= span.From {
		s.stance.Past = span.Until
		return
	}
	anyway := span.Until == protocol.Never || s.count.Pages-s.count.ClosedOn > barePages
	s.beside(func() func() {
		until := pages.Cut(span, closingVerdicts)
		if until == 0 && anyway {
			until = span.Until
		}
		return func() { s.stance.Past = max(until, span.From) }
	})
}

func (s *seat) drawClosing() {
	count, charter, pages := s.count.Closings, s.charter, s.archive
	if !s.desk.MayEndorse(count.ClosedOn) {
		return
	}
	span := closing.Span{From: count.From, Until: count.Closed}
	drawing := &stroll{lasts: strollTime(span, s.closable()), stopped: s.stopped}
	drawing.hurried.Store(s.soughtUntil > span.From)
	s.drawing, pages = drawing, pages.Resting(drawing.read)
	s.beside(func() func() {
		last := pages.Load(count.ClosedOn)
		var draft *closing.Draft
		var err error = archive.MissingPage(count.ClosedOn)
		if last != nil {
			draft, err = closing.Draw(&charter, span, last.Height, last.History, pages.Executed(span, count.Floor, count.ClosedOn, closingVerdicts), drawing.drawn)
		}
		if page, failed := errors.AsType[archive.MissingPage](err); failed {
			return func() { s.missing(uint64(page)); s.retry = s.clock.Add(time.Second) }
		}
		floor, missing := pages.Floor(count.Floor, count.ClosedOn, count.Closed)
		return func() {
			if s.snapshots.Dropped() >= span.Until {
				return // The index may have gone while it was being read.
			}
			s.missing(missing)
			s.draft, s.drawnFloor, s.signatures[s.me] = draft, floor, new(s.key.Sign(draft.Statement))
			s.sealClosing()
		}
	})
}

// sealClosing sends the member's vote, and keeps the closing once it has a quorum's.
func (s *seat) sealClosing() {
	if !s.observing() {
		return
	}
	s.broadcast(&ClosingVote{s.within, *s.signatures[s.me]})
	for _, v := range s.signatures.list() {
		if !s.committee.Members[v.Member].Key.Signed(s.draft.Statement, v.Signature) {
			s.signatures[v.Member] = nil
		}
	}
	votes := s.signatures.list()
	if len(votes) < s.committee.Quorum() {
		return
	}
	s.working = true
	s.keeper.Put(s.draft, votes[:s.committee.Quorum()], func(kept bool) {
		if s.working = false; kept {
			s.stance.Floor = max(s.stance.Floor, s.drawnFloor)
		} else {
			s.retry = s.clock.Add(time.Second)
		}
	})
}

// askClosing has the keeper answer for a deadline that is closed.
func (s *seat) askClosing(caller string, terms *protocol.Terms) {
	// A member that has no log may have closings beyond its count.
	if at := s.position(); s.keeper != nil && (terms.Deadline <= at.Closed || s.stranded()) {
		s.keeper.Ask(caller, terms, terms.Deadline <= at.Sealed)
		if s.soughtUntil = max(s.soughtUntil, terms.Deadline); s.drawing != nil && terms.Deadline > at.Sealed {
			s.drawing.hurried.Store(true)
		}
	}
}

// lacksClosings says why the member may not hold its copy of each of the committee's closings, or is nil.
func (s *seat) lacksClosings() error {
	if s.keeper == nil {
		return nil
	}
	s.follow()
	return s.keeper.Lacks(s.id)
}
