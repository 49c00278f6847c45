package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// The largest entry crosses the line in 2.5 s, and all that the follower lacks in 6 s.
// It is copied if it is the first that the follower lacks.
func TestSmallEntriesDoNotKeepALargerOneFromBeingCopied(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.options, c.trace = Options{}, nil
	h := c.up().follower()
	c.kill(h)
	c.payWithLongNotes(200)
	for i := range 150 {
		c.member("wallet").do(&protocol.Transfer{Slot: slot("2", i), Payee: "carol", Amount: 1, Note: make([]byte, protocol.MaxNote)}, nil)
	}
	c.pass(time.Second)
	end := c.leader().replica.group.Log.End()
	h.line = 125_000
	c.start(h)
	c.await("it has the whole log", 3*time.Minute, func() bool { return !h.replica.group.Log.End().Behind(end) })
}

// The line is fast, but a round trip takes 0.8 s. What the follower lacks is 20 whole parts, or 16 s.
func TestPausesOfADistantSourceDoNotLeaveThePartsSmall(t *testing.T) {
	c, h := behindOnALine(t, Options{ChunkBytes: 32 << 10}, 300, 0)
	c.apart = 400 * ms
	end := c.leader().replica.group.Log.End()
	for range 3 {
		c.await("a part comes", time.Minute, grown(h))
		for _, other := range c.replicas {
			if other != h {
				other.paused = c.now.Add(4 * time.Second)
			}
		}
		c.pass(4 * time.Second)
	}
	c.await("it has the whole log", 30*time.Second, func() bool { return !h.replica.group.Log.End().Behind(end) })
}

func grown(h *host) func() bool {
	end := h.replica.group.Log.End()
	return func() bool { return h.replica.group.Log.End() != end }
}

// A round trip takes 1.4 s. What the follower lacks is 20 whole parts, or 28 s.
func TestPausesOfAVeryDistantSourceDoNotLeaveThePartsSmall(t *testing.T) {
	c, h := behindOnALine(t, Options{ChunkBytes: 32 << 10}, 300, 0)
	c.apart = 700 * ms
	end := c.leader().replica.group.Log.End()
	for range 3 {
		c.await("a part comes", time.Minute, grown(h))
		for _, other := range c.replicas {
			if other != h {
				other.paused = c.now.Add(4 * time.Second)
			}
		}
		c.pass(4 * time.Second)
	}
	c.await("it has the whole log", 50*time.Second, func() bool { return !h.replica.group.Log.End().Behind(end) })
}

// The largest entry crosses the line in 2.8 s, but not in 3 s together with the small ones that share its stretch.
func TestALargeEntryIsNotHeldBackByTheRestOfItsStretch(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.options, c.trace = Options{}, nil
	h := c.up().follower()
	c.kill(h)
	for i := range 125 {
		c.member("wallet").do(&protocol.Transfer{Slot: slot("1", i), Payee: "carol", Amount: 1, Note: make([]byte, protocol.MaxNote)}, nil)
		if i < 100 {
			c.pass(20 * ms)
		}
	}
	c.pass(time.Second)
	log := c.leader().replica.group.Log
	for _, e := range log.After(log.Base().Index, log.Size()) {
		h.line = max(h.line, len(e.Data)*10/28)
	}
	end := log.End()
	c.start(h)
	c.await("it has the whole log", 5*time.Minute, func() bool { return !h.replica.group.Log.End().Behind(end) })
}
