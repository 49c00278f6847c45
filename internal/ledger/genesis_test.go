package ledger

import (
	"errors"
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/lab/testkit/memdisk"
)

func TestAnEmptyReplicaJoinsOnceItsSettingsAreCorrected(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	h := c.follower()
	c.genesis.Customers++
	c.restart(h, memdisk.New())
	c.await("it to stop", time.Second, func() bool { return errors.Is(h.err, replication.ErrGenesis) })
	c.genesis.Customers--
	c.wantAgreement(1)
	c.restart(h, h.disk)
	c.wantAgreement(1)
}
