package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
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

// Each registrar is given a fresh store in turn, while the ledger serves.
func TestRegistrarsThatHaveLostTheirStoresDoNotDenyARecall(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{false, true} {
		for stays := range 2 {
			c, voters, demoted := withDemoted(t, 3, 0)
			x, y, z := voters[1-stays], voters[stays], demoted[0]
			old := y.backUp()
			if c.sever(x); paused {
				x.paused = c.now.Add(time.Minute)
			}
			c.heal(z)
			c.pay(1)
			for _, name := range c.directory.Names(config.Notary) {
				c.hosts[name].registrar = nil
				c.pass(5 * time.Second)
			}
			c.kill(c.hosts["wallet"])
			c.sever(z)
			c.restart(y, old)
			c.heal(x)
			c.pass(time.Minute)
			c.wantWaiting(replication.ErrNeedsVouch, y)
			c.heal(z)
			c.up().wantBalance("1", opening-2, 0)
		}
	}
}

func TestALeaderTellsRegistrarsThatHaveLostTheirStoresOfADemotion(t *testing.T) {
	t.Parallel()
	c, voters, demoted := withDemoted(t, 3, 0)
	c.wipeRegistrars()
	c.pass(4 * time.Second)
	c.restart(voters[1], voters[1].disk)
	c.pay(1)
	c.kill(voters[0])
	c.heal(demoted[0])
	c.pay(1)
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

// Any replicas are cut off or restarted, and one registrar forgets. One replica, the same throughout, may come back on any earlier disk.
// The wallet is never left to remember a head.
func TestNothingConfirmedIsLostAsDemotionsAreRecalled(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	recalls := 0
	for seed := range uint64(*seeds) {
		c := newCluster(t, 3+2*int(seed%2), seed).up()
		c.trace = nil
		c.pass(time.Second)
		shaky, confirmed := c.replicas[seed/2%3], []*protocol.Transfer{}
		disks := []*memdisk.Disk{shaky.backUp()}
		for step := range 60 {
			switch h := c.replicas[c.random.IntN(len(c.replicas))]; c.random.IntN(8) {
			case 0, 1, 2:
				c.sever(h)
			case 3, 4, 5:
				c.heal(h)
			case 6:
				c.restart(h, h.disk)
			case 7:
				c.kill(shaky)
				shaky.disk = disks[c.random.IntN(len(disks))]
				c.restart(shaky, shaky.backUp())
			}
			c.hosts["n0"].registrar = nil
			c.setRegistrarsDown(c.random.IntN(8) == 0)
			command := transfer(step)
			c.member("wallet").do(command, func(r *protocol.Reply) {
				if r.Refusal == protocol.OK {
					confirmed = append(confirmed, command)
				}
			})
			recalled := false
			c.until(c.upTo(10*time.Second), func() bool {
				recalled = recalled || slices.ContainsFunc(c.replicas, func(h *host) bool { return h.replica.group.Recalled() })
				return false
			})
			if recalled {
				recalls++
			}
			c.kill(c.hosts["wallet"])
			clear(c.leaders)
			disks = append(disks, shaky.backUp())
		}
		c.setRegistrarsDown(false)
		for _, h := range c.replicas {
			c.heal(h)
		}
		c.pass(demotion)
		book := c.up().leader().replica.book
		for _, command := range confirmed {
			if book.Escrow(command.On("L"), false) == nil {
				t.Fatalf("with seed %d a confirmed transfer is lost", seed)
			}
		}
	}
	if t.Logf("%d steps had a recall", recalls); recalls == 0 {
		t.Error("the schedules are too tame to show anything")
	}
}
