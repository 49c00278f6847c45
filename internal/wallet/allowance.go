package wallet

import (
	"time"

	"example.com/relay/internal/protocol"
)

// What one peer may have us do. Beyond that it is ignored, or told that we are busy.
const (
	// A new listing costs a signature check and a new graph.
	listingEvery = 100 * time.Millisecond
	listingBurst = 32
)

// An allowance is a token bucket, kept as the time at which it will be full again.
type allowance protocol.Instant

func (a *allowance) take(now protocol.Instant, every time.Duration, burst int) bool {
	empty := now.Add(time.Duration(burst) * every)
	full := min(max(protocol.Instant(*a), now), empty) // The clock may have gone back.
	ok := full.Add(every) <= empty
	if ok {
		full = full.Add(every)
	}
	*a = allowance(full)
	return ok
}
