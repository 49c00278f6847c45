package receive

import "sync/atomic"

// A Gauge is what the core must know of the front end without waiting. Any goroutine may use it.
type Gauge struct {
	TicketHolders atomic.Int32 // Counts the streams whose readers keep tickets.
}

// Serving says whether the wallet takes customers' calls.
func (r *Receiver) Serving(serving bool) {
	r.shared.Lock()
	defer r.shared.Unlock()
	if r.shared.config = nil; serving && !r.submits.Rationed() && r.room.roomy() { // The core decides who has a ration, or the last of the room.
		r.shared.config = r.config
	}
}
