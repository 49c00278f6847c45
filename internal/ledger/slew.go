package ledger

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A time daemon slews a machine's uptime with its clock, so the two agree while both run ahead. A lone leader therefore
// keeps asking some notaries for the time. Their silence proves nothing, so it serves on while they are down.

// slewTicks lets a clock that runs a twelfth fast, which is the most that Linux allows, gain under 200 ms between a question and its judging.
const slewTicks = int(time.Second / TickEvery)

// A slewGuard is that asking.
type slewGuard struct {
	excused bool // The operator has vouched for the clock, and the notaries have yet to agree with it.
	ticks   int
	ahead   map[string]bool // By notary, since the last question.
}

// stepSlew takes every input, and reports whether it was an answer. That is no sign that callers can reach the ledger.
func (r *Replica) stepSlew(from string, input any) bool {
	if r.leader == nil || !r.group.Alone() {
		return false
	}
	g := &r.slew
	switch m := input.(type) {
	case node.Tick:
		if g.ticks++; g.ticks%slewTicks == 0 {
			r.judgeSlew()
			g.ahead = map[string]bool{}
			for _, name := range r.registrars.names {
				r.out.SendLazily(name, &protocol.Echo{Number: uint64(r.clock)})
			}
		}
	case *protocol.Echo:
		// The answer was given after the question was asked, so no delay can make a right clock seem ahead.
		asked := protocol.Instant(m.Number)
		if g.ahead != nil && m.Answer && asked <= r.clock && asked > r.clock.Add(-maxTrip) && slices.Contains(r.registrars.names, from) {
			g.ahead[from] = asked.Add(-r.clockSlack()) > m.Clock
			return true
		}
	}
	return false
}

func (r *Replica) judgeSlew() {
	g, against := &r.slew, 0
	for _, ahead := range g.ahead {
		if ahead {
			against++
		}
	}
	switch f := r.timekeepers.f; {
	case len(g.ahead)-against > f:
		g.excused = false
	case against > f && !g.excused:
		slog.Warn("the notaries say that its clock has run ahead, so it stops until they confirm it")
		r.leap.drift.slewed = true
		r.forgetBoot()
	}
}
