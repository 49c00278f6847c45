package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/files"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/memdisk"
	"example.com/relay/protocol"
)

func TestARestoredLedgerSkipsItsCursorsOnceOnEveryReplica(t *testing.T) {
	t.Parallel()
	for name, idle := range map[string]time.Duration{"at once": 0, "after a checkpoint and a restart": untilCheckpoint} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.pay(3)
			c.pass(time.Second)
			restart := func(meanwhile func()) {
				for _, h := range c.replicas {
					c.kill(h)
				}
				meanwhile()
				c.up()
			}
			restart(func() {
				first := c.replicas[0]
				must(t, files.Touch(first.disk, "/data/replica/"+restoredFile))
				if _, err := c.open(first, c.options); !errors.Is(err, errNotRestored) {
					t.Fatalf("a disk that has its founders is taken for a backup: %v", err)
				}
				must(t, first.disk.Remove("/data/replica/"+foundersFile))
				for _, h := range c.replicas[1:] {
					must(t, h.disk.RemoveAll("/data/replica"))
				}
			})
			if idle > 0 {
				c.pass(idle)
				restart(func() {})
			}
			c.pay(1)
			skipped := c.leader().replica.book.Cursor()
			c.pass(idle)
			restart(func() {})
			c.pay(1)
			c.wantAgreement(5)
			if last := c.leader().replica.book.Cursor(); skipped < 1e12 || last != skipped+1 {
				t.Errorf("the two payments after the restore have the cursors %d and %d", skipped, last)
			}
		})
	}
}

func TestAWalletIsToldOfASkipBeforeItsStreamIsLiveThoughNoCommandComes(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*cluster){
		"two new disks": func(c *cluster) { c.loseMajority() },
		"a backup": func(c *cluster) {
			c.up().pay(1)
			c.pass(time.Second)
			for _, h := range c.replicas {
				c.kill(h)
			}
			must(c.t, files.Touch(c.replicas[0].disk, "/data/replica/"+restoredFile))
			must(c.t, c.replicas[0].disk.Remove("/data/replica/"+foundersFile))
			c.replicas[1].disk, c.replicas[2].disk = memdisk.New(), memdisk.New()
			c.up()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0)
			lose(c)
			told, live := false, false
			c.member("wallet").watch(protocol.Watch{After: protocol.Present, Held: true}, func(m *protocol.Changes) {
				told, live = told || len(m.Skips) > 0, m.Live
				if live && !told {
					t.Fatal("the stream is live, and has told of no skip")
				}
			})
			c.await("a live stream", 10*time.Second, func() bool { return live })
		})
	}
}

func TestEveryReplicaKeepsTheRecordOfASkip(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(2)
	c.pass(61 * time.Second) // So those two are in no tail.
	c.replaceMajority()
	want := []protocol.Skip{{Tail: 2, From: 3, To: c.leader().replica.book.Cursor() - 1}}
	c.pass(untilCheckpoint)
	c.kill(c.replicas[0])
	c.kill(c.replicas[1])
	c.start(c.replicas[0])
	c.replicas[1].disk = memdisk.New() // This one must copy it.
	c.up().pay(1)
	c.pass(time.Second)
	for i, h := range c.replicas {
		if got := h.replica.book.Skips(); !slices.Equal(got, want) {
			t.Errorf("replica %d has the skips %v, want %v", i, got, want)
		}
	}
}

// payBeyond has a payment made, which must have a later cursor than a lost one.
func (c *cluster) payBeyond(lost uint64) {
	c.t.Helper()
	c.pay(1)
	if cursor := c.leader().replica.book.Cursor(); cursor <= lost {
		c.t.Fatalf("a new payment has the cursor %d, and a lost one had %d", cursor, lost)
	}
}

// Each way leaves a ledger that has lost some payments, and returns their last cursor.
func TestALedgerSkipsTheCursorsThatItsOperatorGaveUp(t *testing.T) {
	t.Parallel()
	lag := func(c *cluster) (lost uint64) {
		c.kill(c.replicas[2])
		c.pay(3)
		return c.leader().replica.book.Cursor()
	}
	giveUp := func(c *cluster, corrupt ...*host) {
		for _, h := range corrupt {
			c.start(h)
		}
		c.wantWaiting(replication.ErrSetAside, corrupt...)
		for _, h := range corrupt {
			c.kill(h)
			must(c.t, h.disk.RemoveAll("/data/"+asideDir))
		}
	}
	for name, lose := range map[string]func(*cluster) uint64{
		"two new disks, of which one is given the word": func(c *cluster) uint64 {
			lost := lag(c)
			c.kill(c.replicas[0])
			c.restart(c.replicas[1], memdisk.New())
			c.replicas[0].disk = memdisk.New()
			c.startWith(c.replicas[0], Options{OldMachinesOff: true})
			return lost
		},
		"two corrupt disks": func(c *cluster) uint64 {
			lost := lag(c)
			c.condemn(c.replicas[0])
			c.condemn(c.replicas[1])
			c.start(c.replicas[2])
			giveUp(c, c.replicas[:2]...)
			c.startWith(c.replicas[0], Options{OldMachinesOff: true})
			return lost
		},
		"a corrupt disk beside an old one": func(c *cluster) uint64 {
			corrupt := c.outvote(300)
			lost := corrupt.replica.book.Cursor()
			giveUp(c, corrupt)
			return lost
		},
		"a vouch for an old disk": func(c *cluster) uint64 {
			h := c.replicas[0]
			backup, lost := h.backUp(), lag(c)
			c.kill(h)
			c.kill(c.replicas[1])
			h.disk, c.replicas[1].disk = backup, memdisk.New()
			c.startWith(c.replicas[2], Options{Vouched: true})
			c.startWith(h, Options{Vouched: true})
			c.await("a leader", 10*time.Second, func() bool { return c.leader() != nil })
			return lost
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.pay(1)
			c.pass(time.Second)
			lost := lose(c)
			cutPower := func() {
				c.up().pass(time.Second)
				for _, h := range c.replicas {
					c.powerOff(h, 0)
				}
				c.up()
			}
			cutPower() // No batch has followed the loss, and the operator's word is gone.
			c.payBeyond(lost)
			skipped := c.leader().replica.book.Cursor()
			cutPower()
			if c.pay(1); c.leader().replica.book.Cursor() != skipped+1 {
				t.Error("it has skipped again")
			}
		})
	}
}

func TestASkipWaitsForAReplicaOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	vouched := c.replicas[0]
	for _, h := range c.replicas { // Either may come to lead.
		h.firstFormat = true
	}
	c.up().pay(1)
	c.kill(c.replicas[2])
	c.kill(vouched)
	c.startWith(vouched, Options{Vouched: true})
	if c.pay(1); c.leader().replica.book.Cursor() != 2 {
		t.Error("it has logged an entry that its only peer may not read")
	}
	vouched.firstFormat, c.replicas[1].firstFormat = false, false
	c.pass(time.Second)
	c.payBeyond(3)
}

// replaceMajority loses a payment with two disks of three, and has another made, which must have a later cursor.
func (c *cluster) replaceMajority() { c.payBeyond(c.loseMajority()) }

// loseMajority replaces two disks of three, and returns the cursor of the payment that only they had.
func (c *cluster) loseMajority() uint64 {
	c.up().pay(1)
	c.pass(time.Second)
	known := c.replicas[2].replica.group.Term()
	c.kill(c.replicas[2])
	c.pay(1)
	lost := c.leader().replica.book.Cursor()
	for _, h := range c.replicas[:2] {
		c.kill(h)
		h.disk = memdisk.New()
	}
	for term := range c.leaders {
		if term > known { // Only the lost disks knew of it, so it may be used again.
			delete(c.leaders, term)
		}
	}
	c.start(c.replicas[2])
	for _, h := range c.replicas[:2] {
		c.startWith(h, Options{OldMachinesOff: true})
	}
	return lost
}

func TestASkipDoesNotWaitForAReplicaThatCanReadIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	for _, h := range c.replicas { // Any may come to lead.
		h.thirdFormat = true
	}
	c.replaceMajority()
}

func TestAReplacedMajoritySkipsThoughTheSurvivorIsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]bool{"the last release": false, "one before it": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0)
			slices.Reverse(c.replicas) // So that the survivor is the first to stand.
			survivor := c.replicas[2]
			survivor.noSetback, survivor.thirdFormat, survivor.firstFormat = true, true, first
			if c.replaceMajority(); c.leader() == survivor {
				t.Error("the survivor leads")
			}
		})
	}
}

func TestAfterTheSkipAReplicaOfAnEarlierReleaseDoesNotSlowAFailover(t *testing.T) {
	t.Parallel()
	failOverBesideAnEarlierRelease(t, (*cluster).replaceMajority, 400*ms)
}

func TestBeforeTheSkipAFailoverBesideAnEarlierReleaseKeepsItsBound(t *testing.T) {
	bugs.Open(t, 724, bugs.Always)
	t.Parallel()
	failOverBesideAnEarlierRelease(t, func(c *cluster) { c.loseMajority() }, 1500*ms)
}

func failOverBesideAnEarlierRelease(t *testing.T, setback func(*cluster), limit time.Duration) {
	for seed := range uint64(10) {
		c := newCluster(t, 3, seed)
		slices.Reverse(c.replicas) // So that the survivor is the first to stand.
		c.replicas[2].noSetback, c.replicas[2].thirdFormat = true, true
		setback(c)
		c.pass(10 * time.Second)
		began := c.now
		c.kill(c.leader())
		c.pay(1)
		if took := c.now.Sub(began); took > limit {
			t.Errorf("seed %d: the failover took %v", seed, took)
		}
	}
}

func TestNoCursorIsGivenOutTwiceBesideAReplicaOfAnEarlierRelease(t *testing.T) {
	bugs.Open(t, 664, bugs.Always)
	c := newCluster(t, 3, 0)
	for _, h := range c.replicas {
		h.firstFormat = true
	}
	c.replaceMajority()
}

// restoreLone gives a lone replica a copy of a backup, marked as the guide says, and returns the cursor that is lost.
func (c *cluster) restoreLone(backup *memdisk.Disk, o Options) (lost uint64) {
	h := c.replicas[0]
	lost = h.replica.book.Cursor()
	c.kill(h)
	h.disk = backup
	h.disk = h.backUp()
	must(c.t, files.Touch(h.disk, "/data/replica/"+restoredFile))
	c.startWith(h, o)
	return lost
}

// setClocks puts the clocks of a lone replica and its wallet ahead, or right.
func (c *cluster) setClocks(ahead time.Duration) {
	c.replicas[0].skew, c.member("wallet").host.skew = ahead, ahead
}

const year = 365 * 24 * time.Hour

// The backup has a time that is ahead, so the log's time stands still after each restore.
func TestASecondRestoreSkipsFurtherThoughTheLogsTimeIsAhead(t *testing.T) {
	t.Parallel()
	for name, restoredAhead := range map[string]bool{"by the right clock": false, "after one by the wrong clock": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0).up()
			h := c.replicas[0]
			c.pay(1)
			c.setClocks(year)
			if c.pay(1); restoredAhead {
				c.payBeyond(c.restoreLone(h.backUp(), c.options))
			}
			c.setClocks(0)
			c.kill(h)
			c.startWith(h, Options{ClockIsRight: true})
			c.pay(1)
			backup := h.backUp()
			for range 2 {
				c.pay(3)
				c.pass(time.Minute)
				lost := c.restoreLone(backup, c.options)
				c.up().powerOff(h, 0)
				c.up().payBeyond(lost)
			}
		})
	}
}

func TestARestoreSkipsWhatFollowedARestoreByAWrongClock(t *testing.T) {
	bugs.Open(t, 561, bugs.Always)
	c := newCluster(t, 1, 0).up()
	c.pay(1)
	backup := c.replicas[0].backUp()
	c.setClocks(year)
	c.payBeyond(c.restoreLone(backup, c.options))
	c.setClocks(0)
	c.payBeyond(c.restoreLone(backup, c.options))
}
