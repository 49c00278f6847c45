package notary

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/relay/internal/notary/committee/windup"
	"example.com/relay/protocol"
)

// Status is what a notary's operator can see. Counts are since it started.
type Status struct {
	Willing  bool         `json:"willing"` // It would take another seat, and has refused none that is needed.
	Draining bool         `json:"draining"`
	DiskFull bool         `json:"disk_full,omitempty"` // Its disk is short of space.
	Damaged  bool         `json:"damaged,omitempty"`   // It has met an old page that it cannot read.
	Archive  string       `json:"archive,omitempty"`   // What is wrong with its closings.
	Copying  int          `json:"copying,omitempty"`   // The committees of whose closings it has yet to copy some.
	Retired  int          `json:"retired,omitempty"`   // The committees on which it no longer sits.
	Seats    []SeatStatus `json:"seats"`
}

// SeatStatus is one committee, as this member has it.
type SeatStatus struct {
	Committee protocol.CommitteeID `json:"committee"`
	Members   []string             `json:"members"` // One that has left the directory has no name.
	F         int                  `json:"f"`
	Charter   time.Time            `json:"charter_until,omitzero"`
	CaughtUp  bool                 `json:"caught_up"`
	Unfilled  bool                 `json:"unfilled,omitempty"`    // The committee has a log, which this member has yet to copy.
	Halted    bool                 `json:"halted,omitempty"`      // Its log contradicts its disk, so it decides nothing.
	Forked    []string             `json:"forked,omitempty"`      // The members that have spoken from another branch of the log.
	WoundUp   bool                 `json:"wound_up,omitempty"`    // Its operator has ended it.
	Deserted  bool                 `json:"deserted,omitempty"`    // Other members' operators have, and this one's has not.
	Locked    []windup.Locked      `json:"locked,omitempty"`      // The payments that it then cannot decide.
	LostKey   bool                 `json:"lost_key,omitempty"`    // A member's key is revoked, and no successor runs yet.
	Idle      bool                 `json:"idle,omitempty"`        // It is unused, so this member lets its charter run out.
	Closed    time.Time            `json:"closed_until,omitzero"` // Closings answer for the deadlines up to then.
	Height    uint64               `json:"height"`
	Payments  int                  `json:"payments"` // Undecided, or decided a moment ago.
	Executed  uint64               `json:"executed"`
	Aborted   uint64               `json:"aborted"`

	// What it has ignored for want of room, ration or its caller's allowance. Repeats count too.
	DroppedAnswers   uint64 `json:"dropped_answers,omitempty"`
	DroppedQuestions uint64 `json:"dropped_questions,omitempty"`
}

// Status takes time in proportion to the seats.
func (n *Notary) Status() Status {
	status := Status{Willing: n.willing(), Draining: n.draining, DiskFull: n.short(), Damaged: n.disk.Damaged(), Seats: []SeatStatus{}}
	if status.Retired = len(n.retired.charters); n.keeper != nil {
		status.Archive = n.keeper.Trouble()
		status.Copying, _ = n.keeper.Behind()
	}
	for _, s := range n.seats {
		seat := SeatStatus{
			Committee: s.id, Members: slices.Clone(s.names), F: s.committee.F(), CaughtUp: s.lags() == nil, Unfilled: s.unfilled,
			Halted: s.fork.halted, Forked: s.dissenters(), LostKey: n.awaitsSuccessor(s), Idle: s.idle(), Deserted: s.deserted() && !s.frozen,
			Height: s.count.Height, Payments: s.observer.Len(), Executed: s.executed, Aborted: s.aborted,
			DroppedAnswers: s.observer.Dropped.Answers, DroppedQuestions: s.observer.Dropped.Questions,
		}
		if s.winding != nil {
			seat.WoundUp, seat.Locked = true, s.winding.Locked()
			seat.Halted, seat.Forked = false, nil // Those alarms have been dealt with.
			seat.Payments = len(seat.Locked)
		}
		if s.charter.Until != 0 {
			seat.Charter = s.charter.Until.Time()
		}
		if sealed := s.position().Sealed; sealed != 0 && sealed != protocol.Never {
			seat.Closed = sealed.Time()
		}
		if seat.LostKey && s.successorRefused {
			status.Willing = false
		}
		status.Seats = append(status.Seats, seat)
	}
	return status
}

// Unready says why the notary counts as one of its committees' faults, or is nil.
func (n *Notary) Unready() error {
	for _, s := range n.seats {
		why := s.lags
		if s.frozen || !s.fork.halted && s.abandoned() {
			why = s.lacksClosings
		}
		if err := why(); err != nil {
			return err
		}
	}
	return cmp.Or(n.lacksAnyClosings(), n.unanswered())
}

// over reports whether the committee's log is at an end, so that the member cannot catch up with it.
func (s *seat) over() bool { return s.frozen || s.deserted() || s.abandoned() }

// lags says why the member does not do its whole part in the committee, or is nil.
// Its status, its readiness and its answers to the others all rest on this.
func (s *seat) lags() error {
	switch lacks := s.lacksClosings(); {
	case s.fork.halted:
		return fmt.Errorf("the log of committee %.8s has forked from its disk", s.id)
	case s.serving, lacks != nil:
		return lacks
	case s.deserted():
		return fmt.Errorf(`others have wound committee %.8s up, so it cannot catch up: if its store is the latest, or is empty because that is lost, run "relay admin wind-up %s CONFIG", but never on an old copy`,
			s.id, s.id)
	case s.unfilled:
		return fmt.Errorf(`it has not caught up with committee %.8s, and needs %d members that still have its log: if fewer do, wipe nothing, and see "Put corrupt stores back" in the notary's guide`,
			s.id, s.committee.F()+1)
	}
	return fmt.Errorf("it has not caught up with committee %.8s", s.id)
}

// lacksAnyClosings also covers the committees on which the notary has no seat.
func (n *Notary) lacksAnyClosings() (why error) {
	if n.keeper != nil {
		_, why = n.keeper.Behind()
	}
	return why
}
