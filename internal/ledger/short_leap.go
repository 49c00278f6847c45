package ledger

import (
	"cmp"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// agrees stands for a caller's clock that was not behind the replica's when it answered.
const agrees = protocol.Instant(math.MaxInt64)

// A shortLeap guards against what a leapGuard lets pass: up to maxLeap that the machine has not counted. Every restart looks
// like that, so the replica leads. It only holds its work back while its clock has reached the expiry of an escrow whose payee
// says that there is still time. That payee may be wrong, or lie, so it can cost no more time than the leap was long.
type shortLeap struct {
	counted protocol.Instant // The last time that was not in doubt, aged by ticks. It is zero unless a lone replica has led.
	ticked  protocol.Instant // The same for the last reading of the clock, doubted or not.
	poll    *leapDoubt
	atRisk  []owedEscrow // Those held at the leap, by expiry.
	spent   time.Duration

	holding bool // The last round was held back.
	owedOne bool // That was for a gap which the machine had counted. A starved replica has one in every round.
}

type owedEscrow struct {
	id     protocol.EscrowID
	payee  string
	expiry protocol.Instant
}

// holdsBack reports whether the leader must sit this round out.
func (r *Replica) holdsBack() bool {
	s := &r.shortLeap
	switch {
	case s.counted == 0, s.owedOne:
		s.holding, s.owedOne = false, false
	case r.clock > s.ticked.Add(r.group.ClockSlack+TickEvery): // The next tick will tell a leap from a pause.
		next := r.book.NextExpiry()
		s.holding = next != 0 && next <= r.clock
	default:
		r.dropUndisputed()
		s.holding = s.poll != nil && s.atRisk[0].expiry <= r.clock
	}
	return s.holding
}

func (r *Replica) tickShortLeap(passed time.Duration) {
	s := &r.shortLeap
	if s.counted == 0 {
		return
	}
	passed = cmp.Or(passed, TickEvery)
	leapt := r.clock > s.ticked.Add(passed+r.group.ClockSlack)
	s.counted, s.ticked = s.counted.Add(passed), r.clock
	if leapt {
		r.doubtShortLeap()
	}
	r.dropUndisputed()
	leap := r.clock.Sub(s.counted)
	if s.poll == nil || leap <= r.group.ClockSlack || s.spent >= min(leap, maxLeap) || s.poll.lasted >= horizon {
		*s = shortLeap{counted: r.clock, ticked: r.clock, owedOne: s.holding}
		return
	}
	if s.holding {
		s.spent += passed
		if !s.poll.disputed && s.poll.lasted >= r.answerTime() {
			s.poll.disputed = true
			slog.Warn("its clock is ahead of a payee's, so it waits before it lets an escrow expire", "payee", s.atRisk[0].payee, "at_most", min(leap, maxLeap))
		}
	}
	if s.poll.lasted%pollTime == 0 {
		r.greetListeners()
		for _, name := range slices.Sorted(maps.Keys(r.greeted)) {
			r.out.Send(name, &protocol.Echo{})
		}
	}
	s.poll.lasted += TickEvery
}

func (r *Replica) doubtShortLeap() {
	s := &r.shortLeap
	s.poll = &leapDoubt{parties: map[string]protocol.Instant{}, others: map[string]protocol.Instant{}, awaited: r.parties()}
	s.poll.standbys, s.atRisk = r.standbysOf(s.poll.awaited), nil
	for e := range r.book.Held(0) {
		if _, party := s.poll.awaited[e.Payee]; party && e.Terms.Mode == protocol.Universal {
			s.atRisk = append(s.atRisk, owedEscrow{e.ID, e.Payee, e.Expiry})
		}
	}
	slices.SortStableFunc(s.atRisk, func(a, b owedEscrow) int { return cmp.Compare(a.expiry, b.expiry) })
}

// dropUndisputed leaves a disputed escrow first in line, or ends the poll.
func (r *Replica) dropUndisputed() {
	s := &r.shortLeap
	if s.poll == nil {
		return
	}
	for len(s.atRisk) > 0 && !r.mayBeAlive(s.atRisk[0]) {
		s.atRisk = s.atRisk[1:]
	}
	if len(s.atRisk) == 0 || s.poll.count() == agrees {
		s.poll, s.atRisk = nil, nil
	}
}

// mayBeAlive reports whether an escrow's payee is behind our clock and short of its expiry, or may yet say so.
func (r *Replica) mayBeAlive(e owedEscrow) bool {
	s := &r.shortLeap
	if e.expiry <= s.counted || !r.book.Holds(e.id) {
		return false
	}
	if clock, answered := s.poll.clockOf(e.payee); answered {
		return clock < e.expiry
	}
	return s.poll.lasted < s.poll.awaited[e.payee]
}

func (r *Replica) hearShortLeap(from string, clock protocol.Instant) {
	if r.shortLeap.poll == nil {
		return
	}
	if clock == 0 || clock >= r.clock.Add(-r.group.ClockSlack) { // An earlier release gives no time.
		clock = agrees
	}
	r.noteClock(r.shortLeap.poll, from, clock)
}
