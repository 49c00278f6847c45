package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// One replica lags, one is restored from a backup, and the third finds its store corrupt. The log that
// it sets aside is whole, and goes further than any that is left. The ledger may not go on without it.
func TestAnOldDiskDoesNotOutvoteALogThatWasSetAside(t *testing.T) {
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

// outvote has some transfers confirmed after the first three, and leaves them only on the disk that it returns, which is corrupt.
func (c *cluster) outvote(transfers int) (corrupt *host) {
	c.up().pay(3)
	c.pass(time.Second)
	lagging := c.follower()
	c.kill(lagging)
	restored, corrupt := c.leader(), c.follower()
	backup := restored.backUp()
	c.pay(transfers)
	c.condemn(corrupt) // At once, so that it has not heard of the last commit.
	c.restart(restored, backup)
	c.start(lagging)
	return corrupt
}

func TestALogThatWasSetAsideIsSalvagedThoughItIsNotKnownToBeCommitted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.outvote(1)
	c.wantAgreement(4)
}

func TestALedgerWaitsForWhatIsOnlyInAStoreThatWasSetAside(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, damage := range []bool{false, true} {
		c := newCluster(t, 3, 0)
		corrupt := c.outvote(300)
		sound := corrupt.backUp()
		if damage {
			must(t, files.Replace(corrupt.disk, "/data/replica/log-0", nil)) // The other file still has a checkpoint's place.
		}
		c.start(corrupt)
		c.wantWaiting(replication.ErrSetAside, c.replicas...)
		c.restart(corrupt, sound)
		c.putBack(corrupt)
		c.wantAgreement(303)
	}
}

// Only one disk is affected, so nobody may have to wait for an operator.
func TestACorruptLeaderWithAnUncommittedEntryRecoversFromAPowerCut(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		c := newCluster(t, replicas, 0).up()
		c.pay(300)
		leader := c.leader()
		leader.cut = true
		c.member("wallet").do(&protocol.Transfer{Slot: slot("1", "last"), Payee: "carol", Amount: 1}, nil)
		c.pass(100 * ms)
		c.condemn(leader)
		for _, h := range c.replicas {
			c.powerOff(h, 0)
		}
		leader.cut = false
		c.wantAgreement(301)
	}
}

func TestALogOfAnotherHistoryIsNotSalvaged(t *testing.T) {
	t.Parallel()
	c, backup := afterATrial(t, 3)
	must(t, backup.Rename("/data/replica", "/data/replica.corrupt"))
	for _, h := range c.replicas {
		c.kill(h)
	}
	c.replicas[0].disk = backup
	c.wantAgreement(3)
}

// cutPowerWithATail cuts the power when the leader has an entry that nobody else has. It returns that replica.
func (c *cluster) cutPowerWithATail() *host {
	leader := c.leader()
	leader.cut = true
	c.member("wallet").do(&protocol.Transfer{Slot: slot("1", "last"), Payee: "carol", Amount: 1}, nil)
	c.pass(100 * ms)
	for _, h := range c.replicas {
		c.powerOff(h, 0)
	}
	leader.cut = false
	return leader
}

// spoilFounders has a replica set its disk aside, with a bad bit in its superblock, or with nothing left of that.
func spoilFounders(t *testing.T, h *host, wholly bool) {
	const path = "/data/replica/" + superblock.Name
	data, err := files.Read(h.disk, path)
	must(t, err)
	data[40] ^= 1
	if wholly {
		clear(data)
	}
	must(t, files.Replace(h.disk, path, data))
	must(t, files.Touch(h.disk, "/data/replica/"+corruptFile))
}

// untilCheckpoint leaves the logs with no entry to compare.
const untilCheckpoint = 3 * time.Minute

func TestDamageToOneReplicasFoundersDoesNotStopTheLedger(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		wholly bool
		idle   time.Duration
	}{"one bit": {false, untilCheckpoint}, "the whole file": {true, time.Second}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.pay(3)
			c.pass(test.idle)
			spoilFounders(t, c.cutPowerWithATail(), test.wholly)
			c.wantAgreement(4)
		})
	}
}

func TestALedgerOutlastsALogThatNothingTiesToItsHistory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(3)
	c.pass(untilCheckpoint)
	spoilFounders(t, c.cutPowerWithATail(), true)
	c.wantAgreement(4)
}

func TestALogOfAnotherHistoryIsNotSalvagedForHavingDamagedFounders(t *testing.T) {
	t.Parallel()
	for _, wholly := range []bool{false, true} {
		c, backup := afterATrial(t, 3)
		for _, h := range c.replicas {
			c.kill(h)
		}
		c.replicas[0].disk = backup
		spoilFounders(t, c.replicas[0], wholly)
		must(t, backup.Remove("/data/replica/superblock.founders"))
		for _, h := range c.replicas {
			c.start(h)
		}
		if wholly {
			c.wantWaiting(replication.ErrSetAside, c.replicas...)
		} else {
			c.wantAgreement(3) // The file's second copy shows that the log is a stranger's.
		}
	}
}
