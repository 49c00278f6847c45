package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/lab/bugs"
)

// One replica lags, one is restored from a backup, and the third finds its store corrupt. The log that
// it sets aside is whole, and goes further than any that is left. The ledger may not go on without it.
func TestAnOldDiskDoesNotOutvoteALogThatWasSetAside(t *testing.T) {
	bugs.Open(t, 204, bugs.Always)
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(3)
	c.pass(time.Second)
	restored, corrupt, lagging := c.replicas[0], c.replicas[1], c.replicas[2]
	backup := restored.backUp()
	c.kill(lagging)
	c.pay(3)
	c.pass(time.Second)
	c.condemn(corrupt)
	c.restart(restored, backup)
	c.start(corrupt)
	c.start(lagging)
	c.pass(10 * time.Second)
	if c.leader() != nil {
		c.wantAgreement(6)
	} else {
		c.wantWaiting(replication.ErrSetAside, corrupt)
	}
}
