package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// behindOnALine has a follower miss some transfers, and starts it again on a line of so many bytes a second.
func behindOnALine(t *testing.T, o Options, transfers, line int) (*cluster, *host) {
	c := newCluster(t, 3, 0)
	c.options, c.trace = o, nil
	h := c.up().follower()
	c.kill(h)
	c.payWithLongNotes(transfers)
	c.pass(time.Second)
	h.line = line
	c.start(h)
	return c, h
}

// A follower comes back to an idle ledger. Its line carries all that it lacks in under 10 s, but no whole part in 3 s.
func TestACopyOverASlowLineEnds(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]Options{"from the log": {}, "from a snapshot": {CheckpointBytes: 256 << 10}} {
		t.Run(name, func(t *testing.T) {
			c, h := behindOnALine(t, o, 300, 125_000)
			c.await("it catches up", time.Minute, h.serving)
			c.kill(c.leader())
			c.await("it and the third elect a leader", 5*time.Second, func() bool { return c.leader() != nil })
		})
	}
}

// One part takes over 3 s because its source is paused, and the line is fast. At this distance
// each costs 0.4 s, so the rest takes 14 s with the pause, and would take 20 s in parts of half the size.
func TestAPausedSourceDoesNotLeaveThePartsSmall(t *testing.T) {
	t.Parallel()
	c, h := behindOnALine(t, Options{ChunkBytes: 32 << 10}, 300, 0)
	c.apart = 200 * ms
	end := h.replica.group.Log.End()
	c.await("the copy begins", 5*time.Second, func() bool { return h.replica.group.Log.End() != end })
	for _, other := range c.replicas {
		if other != h {
			other.paused = c.now.Add(4 * time.Second)
		}
	}
	c.await("it catches up", 16*time.Second, h.serving)
}

// A follower is down while the log grows by more than one part of a copy, and comes back to an idle ledger.
// Its line carries all that it lacks in under 10 s. At twice the rate it catches up.
func TestAReplicaCatchesUpOverASlowLine(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.options, c.trace = Options{}, nil
	h := c.up().follower()
	c.kill(h)
	c.payWithLongNotes(300)
	h.line = 125_000
	c.start(h)
	if !c.until(30*time.Second, h.serving) {
		t.Error("it has not caught up after 30 s")
	}
}

// The line carries all that the follower lacks in 5 s, and its copy is done in under 10.
func TestAReplicaOnASlowLineIsNotSentItsCopyAgain(t *testing.T) {
	c, h := behindOnALine(t, Options{}, 300, 125_000)
	c.await("it catches up", 20*time.Second, h.serving)
	c.pass(10 * time.Second)
	if size := h.replica.log.Size(); h.carried > size*11/10 {
		t.Errorf("its log has %d bytes, and it was sent %d", size, h.carried)
	}
}

// The transfers come all at once, so one entry holds a whole chunk of them.
func TestALargeEntryIsCopiedOverASlowLine(t *testing.T) {
	c, h := behindOnALine(t, Options{}, 1, 125_000)
	c.await("it catches up", 5*time.Second, h.serving)
	c.kill(h)
	for i := range 300 {
		c.member("wallet").do(&protocol.Transfer{Slot: slot("2", i), Payee: "carol", Amount: 1, Note: make([]byte, protocol.MaxNote)}, nil)
	}
	c.pass(time.Second)
	c.start(h)
	c.await("it catches up again", 5*time.Minute, h.serving)
}
