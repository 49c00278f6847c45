package admission

import (
	"time"

	"example.com/relay/protocol"
)

// Each lane may have a payment or two that it has not earned, so that trouble on the way to one ledger shuts out no other. But in a large
// network those are more than all that a prompt one has under way, and they alone would keep full machines late for good.
// So once every payment is late, and our own machine has long been far short of CPU or our notaries are behind, the trouble
// is no lane's, and only the wallet's credits count.

const (
	// A jam begins with jamArrivals in a row that have queued for jamTime, or with none for that long. It ends with one that is within the target.
	jamTime     = 2 * mostTarget
	jamArrivals = 3
	// jamSpare stands for the spare credits, which all wallets have at once.
	jamSpare = 2
	// It also ends once the machine's lag is under jamLag. What is still slow then would be no quicker with fewer payments.
	jamLag = starvedLag / 4
)

type jam struct {
	late    int              // Arrivals in a row, up to jamArrivals.
	arrived protocol.Instant // When the last of any kind did.
	awaited protocol.Instant // Since when payments have been under way, and none has.
	entered protocol.Instant // When a payment last took a credit.
	behind  bool
}

// SetNotariesBehind takes the word of so many of them that one must be honest.
func (g *Gate[P]) SetNotariesBehind(behind bool) { g.jam.behind = behind }

// noteJam takes the time that a payment has spent in queues.
func (g *Gate[P]) noteJam(now protocol.Instant, queued time.Duration) {
	switch j := &g.jam; {
	case g.Jammed() && queued > mostTarget:
		j.late = jamArrivals
	case queued >= jamTime && g.overrun():
		j.late = j.late%jamArrivals + 1
	default:
		j.late = 0
	}
	g.jam.arrived, g.jam.awaited = now, now
}

// enterJam comes before a payment takes its credit.
func (g *Gate[P]) enterJam(now protocol.Instant) {
	if g.jam.entered = now; g.used == 0 {
		g.jam.awaited = now
	}
}

// overrun reports whether there is a sign of overload besides lateness, which may be that of a slow route.
func (g *Gate[P]) overrun() bool { return g.scarce >= famineTime || g.jam.behind }

// Jammed reports whether the whole network seems late from overload, so that any more work would keep it so.
func (g *Gate[P]) Jammed() bool {
	j := &g.jam
	if g.overrun() && g.used > 0 && g.reviewed.Sub(j.awaited) > jamTime+g.usual {
		return true
	}
	return j.late == jamArrivals && (g.Lag() >= jamLag || j.behind) && g.reviewed.Sub(j.arrived).Abs() < longestHold
}

// blocked reports whether a jam leaves no credit for any lane. A scout may still go, since what is under way may never arrive.
func (g *Gate[P]) blocked(now protocol.Instant) bool {
	return g.Jammed() && g.used >= g.earned+jamSpare*whole && now.Sub(g.jam.entered).Abs() < jamTime
}
