package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

func (c *cluster) mayStop(h *host) error {
	h.replica.AskPeers(protocol.Digest("poll", &c.now))
	c.pass(3 * TickEvery)
	return h.replica.MayStop()
}

func TestAReplicaMayStopOnlyIfItsLedgerGoesOnAndItCanRejoin(t *testing.T) {
	t.Parallel()
	for replicas, spareAfterDemotion := range map[int]bool{3: false, 5: true} {
		c := newCluster(t, replicas, 0).up()
		c.pay(1)
		next, other := c.replicas[0], c.replicas[1]
		if err := c.mayStop(next); err != nil {
			t.Errorf("with all %d up: %v", replicas, err)
		}
		c.kill(other)
		if c.mayStop(next) == nil {
			t.Errorf("one of %d may stop while a voter is silent", replicas)
		}
		c.pass(15 * time.Second)
		if err := c.mayStop(next); (err == nil) != spareAfterDemotion {
			t.Errorf("with one of %d demoted: %v", replicas, err)
		}
		c.start(other)
		c.pass(5 * time.Second)
		if err := c.mayStop(next); err != nil {
			t.Errorf("with all %d back: %v", replicas, err)
		}
	}
	if c := newCluster(t, 1, 0).up(); c.mayStop(c.leader()) == nil {
		t.Error("a lone replica may stop")
	}
}

func TestAReplicaMayNotStopIfTooFewOthersHaveSpace(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	free, full, sound := c.disks(), c.replicas[0], c.replicas[1]
	free[full] = 1 << 30
	if c.pass(time.Second); c.mayStop(sound) == nil || c.mayStop(full) != nil {
		t.Errorf("one with space is told %v, and the one without %v", c.mayStop(sound), c.mayStop(full))
	}
}
