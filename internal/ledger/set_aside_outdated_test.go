package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
)

// loseLog stops a replica and removes its data, but not what it has set aside.
func (c *cluster) loseLog(h *host) {
	c.kill(h)
	must(c.t, h.disk.RemoveAll("/data/replica"))
}

// afterMending has one replica set its data aside and catch up. Of six transfers, the last three are then on its disk alone.
func afterMending(t *testing.T) (c *cluster, mended *host) {
	c = newCluster(t, 3, 0).up()
	c.pay(3)
	c.pass(time.Second)
	mended, lagging, third := c.replicas[0], c.replicas[1], c.replicas[2]
	c.condemn(mended)
	c.wantAgreement(3)
	c.pass(5 * time.Second)
	c.kill(lagging)
	c.pay(3)
	c.loseLog(third)
	return c, mended
}

func TestALogThatWasSetAsideLongAgoDoesNotStandForOneThatIsLost(t *testing.T) {
	t.Parallel()
	c, mended := afterMending(t)
	c.loseLog(mended)
	for _, h := range c.replicas {
		c.start(h)
	}
	c.wantWaiting(replication.ErrNotWhole, c.replicas...)
}

func TestASecondLogThatIsSetAsideStandsForItsReplica(t *testing.T) {
	t.Parallel()
	c, mended := afterMending(t)
	c.condemn(mended)
	for _, h := range c.replicas {
		c.start(h)
	}
	c.wantWaiting(replication.ErrSetAside, c.replicas...)
}
