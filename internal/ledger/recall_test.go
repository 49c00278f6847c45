package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
)

// withDemoted returns a ledger that has made one payment, and has demoted as many replicas as it can. Those are still cut off.
func withDemoted(t *testing.T, replicas int, seed uint64) (c *cluster, voters, demoted []*host) {
	c = newCluster(t, replicas, seed).up()
	c.pay(1)
	c.pass(time.Second)
	demoted = c.without(c.leader())[:replicas/2]
	for _, h := range demoted {
		c.sever(h)
	}
	c.pass(demotion)
	return c, c.without(demoted...), demoted
}

func TestADemotedReplicaStandsInForAVoterWithinTheFailoverOfAFragileLedger(t *testing.T) {
	t.Parallel()
	returns := map[string]func(c *cluster, h *host, old *memdisk.Disk){
		"is heard again":       func(*cluster, *host, *memdisk.Disk) {},
		"restarts":             func(c *cluster, h *host, _ *memdisk.Disk) { c.restart(h, h.disk) },
		"restarts with no log": func(c *cluster, h *host, empty *memdisk.Disk) { c.restart(h, empty) },
	}
	for how, comeBack := range returns {
		for _, replicas := range []int{3, 5} {
			for lost := range replicas/2 + 1 {
				t.Run(fmt.Sprint(how, replicas, lost), func(t *testing.T) {
					c, voters, demoted := withDemoted(t, replicas, uint64(lost))
					c.setRegistrarsDown(true, "n2")
					c.pay(2)
					c.kill(voters[lost])
					c.heal(demoted[0])
					comeBack(c, demoted[0], memdisk.New())
					start := c.now
					c.pay(1)
					if took := c.now.Sub(start); took > c.directory.Ledger("L").Bounds().Failover+protocol.ReplicaRestart {
						t.Errorf("it served after %v", took)
					}
					t.Logf("it served after %v", c.now.Sub(start))
					c.wantBalance("1", opening-4, 0)
				})
			}
		}
	}
}

// This is the run for which a voter could not take a demoted replica in place of the other.
func TestAnOldDiskFromBeforeARecallDoesNotSkipTheReplicaThatWasRecalled(t *testing.T) {
	t.Parallel()
	for stays := range 2 {
		c, voters, demoted := withDemoted(t, 3, 0)
		x, y, z := voters[1-stays], voters[stays], demoted[0]
		old := y.backUp()
		c.sever(x)
		c.heal(z)
		c.pay(1)
		c.kill(c.hosts["wallet"])
		c.sever(z)
		c.hosts["n0"].registrar = nil
		c.hosts["n1"].asRegistrar().restart()
		c.restart(y, old)
		c.heal(x)
		c.pass(time.Minute)
		c.wantWaiting(replication.ErrNeedsVouch, y)
		c.heal(z)
		c.up().wantBalance("1", opening-2, 0)
	}
}

// Each voter sees the demoted replica, and not the other.
func TestOnlyOneOfTwoVotersHasADemotionRecalled(t *testing.T) {
	t.Parallel()
	c, voters, demoted := withDemoted(t, 3, 0)
	x, y, z := voters[0], voters[1], demoted[0]
	old := z.backUp()
	c.sever(y)
	c.heal(z)
	c.pay(1)
	c.kill(c.hosts["wallet"])
	c.sever(x)
	c.restart(z, old)
	c.heal(y)
	if c.pass(time.Minute); y.replica.leader != nil {
		t.Fatal("the voter that lacks a transfer leads")
	}
	c.heal(x)
	c.up().wantBalance("1", opening-2, 0)
}

func TestAVoterRestartsThoughTheReplicaThatWasRecalledInItsPlaceHasGoneAgain(t *testing.T) {
	t.Parallel()
	c, voters, demoted := withDemoted(t, 3, 0)
	c.kill(voters[0])
	c.heal(demoted[0])
	c.await("the recall", 5*time.Second, func() bool { return voters[1].replica.group.Recalled() })
	c.kill(demoted[0])
	c.start(voters[0])
	c.pay(1)
	c.pass(demotion)
	for _, h := range voters {
		c.restart(h, h.disk)
		c.pay(1)
	}
}

func TestALedgerWhoseRegistrarsAreDownRestartsBesideALostReplica(t *testing.T) {
	t.Parallel()
	c, voters, demoted := withDemoted(t, 3, 0)
	c.setRegistrarsDown(true)
	c.pass(7 * time.Second)
	for _, h := range voters {
		c.restart(h, h.disk)
		c.pay(1)
	}

	c.setRegistrarsDown(false)
	c.pass(3 * time.Second)
	c.kill(voters[0])
	c.heal(demoted[0])
	c.pay(1)
}
