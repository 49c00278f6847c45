package admission

import (
	"time"

	"example.com/relay/protocol"
)

// Each lane may have a payment or two that it has not earned, so that trouble on the way to one ledger shuts out no other. But in a large
// network those are more than all that a prompt one has under way, and they alone would keep full machines late for good.
// So once every payment is late, and our own machine has long been far short of CPU, the trouble is no lane's, and only the wallet's credits count.

const (
	// A jam begins with jamArrivals in a row that have queued for jamTime, and ends with one that is within the target.
	jamTime     = 2 * mostTarget
	jamArrivals = 3
	// jamSpare stands for the spare credits, which all wallets have at once.
	jamSpare = 2
)

type jam struct {
	late    int              // Arrivals in a row, up to jamArrivals.
	arrived protocol.Instant // When the last of any kind did.
	entered protocol.Instant // When a payment last took a credit.
}

// noteJam takes the time that a payment has spent in queues.
func (g *Gate[P]) noteJam(now protocol.Instant, queued time.Duration) {
	switch j := &g.jam; {
	case g.Jammed() && queued > mostTarget:
	case queued >= jamTime && g.scarce >= famineTime:
		j.late = j.late%jamArrivals + 1
	default:
		j.late = 0
	}
	g.jam.arrived = now
}

// Jammed reports whether the whole network seems late for want of CPU, so that any more work would keep it so.
func (g *Gate[P]) Jammed() bool {
	return g.jam.late == jamArrivals && g.Lag() > 0 && g.reviewed.Sub(g.jam.arrived).Abs() < longestHold
}

// blocked reports whether a jam leaves no credit for any lane. A scout may still go, since what is under way may never arrive.
func (g *Gate[P]) blocked(now protocol.Instant) bool {
	return g.Jammed() && g.used >= g.earned+jamSpare*whole && now.Sub(g.jam.entered).Abs() < jamTime
}
