package bench

import (
	"time"

	"example.com/relay/protocol"
)

var started = time.Now()

// now is the wall clock as it was when the program started, plus the time
// since. Unlike the wall clock it is never stepped.
func now() protocol.Instant { return protocol.InstantOf(started.Add(time.Since(started))) }
