package failover

import (
	"time"

	"example.com/relay/protocol"
)

// An active node that is slow, or whose clock is wrong, fails its payments and is never silent for long.
// Its answers to echoes show both. It is replaced once that has lasted, if a waiting node's answers show neither.

const (
	// mostHarm is for how long it may ail, less a third of the time that has passed. One stall counts for half at most.
	mostHarm = 800 * time.Millisecond
	// wrongClock is far beyond any ledger's skew, and takes a good part of a short deadline.
	wrongClock = 2 * time.Second
	// The load may be what makes a node slow, and would make its partner so. So slowness has one replaced only once in restTime.
	restTime = time.Minute
	// An older number is not that of one of our echoes.
	longestTrip = 10 * time.Second
)

type ailment struct {
	harm     time.Duration
	trip     time.Duration // The active node's last that did harm, or zero if its clock did.
	answered protocol.Instant
	relief   string // A waiting node that does better.
}

// echo is numbered by when it is sent.
func echo(now protocol.Instant) *protocol.Echo { return &protocol.Echo{Number: uint64(now)} }

// examine returns an answer's round trip, or zero if it shows nothing.
func (u *Umpire) examine(now protocol.Instant, m *protocol.Echo) (trip time.Duration, wrong bool) {
	if m.Number > uint64(now) || m.Clock == 0 || now.Sub(protocol.Instant(m.Number)) > longestTrip {
		return 0, false
	}
	trip = max(now.Sub(protocol.Instant(m.Number)), 1)
	logTime := now.Add(u.Behind)
	return trip, m.Clock > logTime.Add(wrongClock) || m.Clock < logTime.Add(-trip-wrongClock)
}

func (u *Umpire) examineActive(now protocol.Instant, p *post, m *protocol.Echo) {
	trip, wrong := u.examine(now, m)
	if trip == 0 {
		return
	}
	slow := u.slow
	if p.silence < trip-u.tick { // It has been at work, and its answer has waited its turn.
		slow *= 2
	}
	harm := min(now.Sub(p.answered).Abs(), mostHarm/2)
	switch p.answered = now; {
	case wrong:
		p.harm, p.trip = min(p.harm+harm, 2*mostHarm), 0
	case trip > slow && p.rest <= 0:
		p.harm, p.trip = min(p.harm+min(harm, trip+u.tick), 2*mostHarm), trip
	}
}

func (u *Umpire) examineWaiting(now protocol.Instant, p *post, from string, m *protocol.Echo) {
	if trip, wrong := u.examine(now, m); trip > 0 && !wrong && (p.trip == 0 || trip < p.trip/4) {
		p.relief = from
	} else if trip > 0 && p.relief == from {
		p.relief = ""
	}
}

// tickAilment returns the node that should take over, if one should.
func (u *Umpire) tickAilment(p *post) (relief string) {
	if p.harm >= mostHarm && p.relief != "" && p.starting <= 0 && p.losses.waiting == 0 && (p.trip == 0 || !u.settling(p)) {
		return p.relief
	}
	if p.harm, p.rest = max(p.harm-u.tick/3, 0), max(p.rest-u.tick, 0); p.harm == 0 || !u.leads {
		p.harm, p.relief = 0, ""
	}
	return ""
}
