package ledger

import (
	"testing"
	"time"
)

// The leader falls silent while it hears no majority, and the one that restarts must not wait an election's time for it to speak.
func TestALedgerWithNoReplicaToSpareGoesOnAsSoonAsARestartEnds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	leader, gone := c.leader(), c.follower()
	c.kill(gone)
	c.pass(demotion)
	other := c.without(leader, gone)[0]
	c.kill(other)
	c.pass(600 * time.Millisecond)
	c.start(other)
	c.payWithin(400*time.Millisecond, "a restart")
}

// That one could not commit the demotion, which would still keep the silent one out.
func TestAReplicaThatIsRestartingBacksNoDemotion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	leader, silent := c.leader(), c.follower()
	other := c.without(leader, silent)[0]
	c.sever(silent)
	c.pass(5 * time.Second)
	c.kill(other)
	c.start(other)
	c.pass(demotion)
	c.kill(other)
	c.heal(silent)
	c.payWithin(5*time.Second, "the cut")
}
