package admission

import "time"

// A door turns new orders away in a lasting overload, while that still costs nothing. An order that is taken and never
// let in costs a read, a row and a voided slot, in the same queues as the payments that were let in. The window
// would take that delay for theirs and shrink, which leaves more to be voided, until hardly any are paid.
type door struct {
	// pressure is for how long the queue has lately grown though payments were arriving. In a stall none do, so its orders wait.
	pressure time.Duration
	growth   int  // Since the last review,
	arrivals bool // as is this.
}

// patience is the pressure at which the door shuts.
const patience = MaxTransit

// review follows some time, for a part of which the wallet was busy.
func (d *door) review(elapsed time.Duration, busy float64, queued int) {
	switch elapsed = min(elapsed, TransitTime); { // Any longer, and the wallet was idle or paused.
	case queued == 0:
		d.pressure -= elapsed
	case d.growth > 0 && busy > spare: // That is no stall, and the wallet has no time to spare for those that wait.
		d.pressure += 4 * elapsed
	case d.growth > 0 && d.arrivals:
		d.pressure += elapsed
	}
	d.pressure, d.growth, d.arrivals = min(max(d.pressure, 0), 2*patience), 0, false
}

// shut reports whether enough wait already to keep the window full.
func (g *Gate[P]) shut() bool {
	return g.door.pressure >= patience && len(g.queue) >= max(int(g.size)/2, Headroom)
}
