package standby

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A takeover makes hundreds of links. Where machines are short of CPU, those keep other nodes silent for long enough to be replaced too,
// and pairs then trade places without end. A node that was replaced while it was short of CPU would do no better if it were called back.
// So it rests before it offers itself again, for longer each time. It goes on claiming meanwhile. See journal/a-fault-at-peak.md.

const (
	// It rests for restPerLag times its machine's lag, which is nothing on one that has CPU to spare.
	restPerLag  = 4
	longestRest = 30 * time.Second
	// That doubles each time that it is replaced again within restMemory.
	restMemory = 2 * time.Minute
)

type rest struct {
	lag      time.Duration    // The most that the machine has lately had.
	ousted   bool             // Its last spell was an active one, and the next has yet to note the time.
	since    protocol.Instant // When it last was replaced,
	doubling int              // and how often just before that.
	resting  bool
}

// step takes every input of every spell.
func (r *rest) step(input any) {
	if strain, ok := input.(node.Strain); ok {
		r.lag = max(strain.Lag(), r.lag*7/8)
	}
}

// left is how much longer a waiting node rests, if its machine stays as it is.
func (r *rest) left(now protocol.Instant) time.Duration {
	if r.ousted {
		if r.doubling = min(r.doubling+1, 8); now.Sub(r.since).Abs() > restMemory {
			r.doubling = 0
		}
		r.ousted, r.resting, r.since = false, true, now
	}
	left := min(restPerLag*r.lag<<r.doubling, longestRest) - now.Sub(r.since).Abs()
	if r.resting = r.resting && left > 0; !r.resting {
		return 0
	}
	return left
}
