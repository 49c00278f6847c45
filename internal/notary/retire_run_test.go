package notary_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// With the real log and the real store, whose rows go while the notary runs on.
func TestRealNotariesRetireACommitteeAndFoundItsSuccessor(t *testing.T) {
	slow.Test(t)
	c := newCluster(t, 4)
	var ahead atomic.Int64
	c.world = func(_ int, w *node.World) {
		w.Now = func() protocol.Instant { return in(time.Duration(ahead.Load())) }
	}
	c.start(c.everyone()...)
	c.found()
	paid, first := c.pay(), c.committee

	// The founding's call for charters may have come before a member was listening.
	c.awaitCharters(1, func() { c.send(&protocol.WatchCharters{}, c.everyone()...) })
	ahead.Store(int64(48 * time.Hour))
	c.awaitCharters(0, func() {})
	c.committee.Founded++
	c.other, c.chartered = &first, false
	c.found()
	later := c.terms(in(49 * time.Hour))
	c.expect(later, true, c.submit(later, true), c.everyone()...)

	c.kill(c.everyone()...)
	c.start(0, 1) // A quorum had the closing, so one of these does.
	c.committee, c.other = first, new(c.committee)
	c.expect(paid, true, ask(paid), 0, 1)
}

// awaitCharters waits until every member has shown so many.
func (c *cluster) awaitCharters(n int, ask func()) {
	var shown []string
	again, timeout := time.Tick(200*time.Millisecond), time.After(2*time.Minute)
	for len(shown) < len(c.names) {
		select {
		case e := <-c.mesh.Urgent():
			c.mesh.Handle(e, func(from string, message any) {
				if m, ok := message.(*protocol.Charters); ok && len(m.Charters) == n && !slices.Contains(shown, from) {
					shown = append(shown, from)
				}
			})
		case <-again:
			ask()
			c.mesh.Flush()
		case <-timeout:
			c.t.Fatalf("only %v show %d charters", shown, n)
		}
	}
}
