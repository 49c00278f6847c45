package ledger

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"example.com/relay/protocol"
)

// The time in the log never goes back, so a clock that is ahead costs an outage as long as its error. A lone replica has
// no other clock to ask, but its machine counts the time of most pauses. After a long leap beyond that,
// it does not lead until the new time has lasted. It cannot go on with the old time meanwhile: after a real pause that would make late claims timely.
const (
	// maxLeap is believed at once. It is longer than any pause that a ledger's bounds should allow for.
	maxLeap = time.Minute
	// leapRatio makes a longer leap last a second for each minute. That is what an uncounted pause costs, and it bounds what a bad clock can.
	leapRatio = 60
)

var errLeap = errors.New("its clock has leapt ahead: put the clock right, or if it is right, wait a second for each minute of the leap or restart the replica")

// A leapGuard watches a lone replica's clock.
type leapGuard struct {
	started  bool
	believed protocol.Instant // The latest time that it has believed, aged by ticks.
	doubts   bool
	lasted   time.Duration // How long it has doubted.
}

// see takes a reading of the clock. It believes the first, and any that the log has reached.
func (g *leapGuard) see(now, logTime protocol.Instant) {
	g.believed = max(g.believed, logTime)
	if !g.started || now <= g.believed.Add(max(maxLeap, leapRatio*g.lasted)) {
		*g = leapGuard{started: true, believed: max(g.believed, now)}
		return
	}
	if !g.doubts {
		slog.Error(errLeap.Error(), "from", g.believed.Time(), "to", now.Time())
	}
	g.doubts = true
}

func (g *leapGuard) tick(passed time.Duration) {
	g.believed = g.believed.Add(cmp.Or(passed, TickEvery))
	if g.doubts {
		g.lasted += TickEvery
	}
}
