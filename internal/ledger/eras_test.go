package ledger

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
)

// restore stops the ledger, begins an era on a copy of a backup, and gives the other replicas empty disks.
func (c *cluster) restore(backup *memdisk.Disk, o RestoreOptions) protocol.Era {
	c.t.Helper()
	for _, h := range c.replicas {
		c.kill(h)
		h.disk = memdisk.New()
	}
	clear(c.leaders) // Terms are used again.
	h := c.replicas[0]
	h.disk = backup
	h.disk = h.backUp()
	c.pass(time.Second)
	o.Now = c.now.Add(h.skew)
	for i := range o.Seed {
		o.Seed[i] = byte(c.random.Uint32())
	}
	era, err := Restore(c.node(h), h.disk, o)
	must(c.t, err)
	return era
}

func (c *cluster) node(h *host) *config.Node {
	return &config.Node{File: config.File{Name: h.name, Data: h.data, Ledger: new(c.genesis)}, Key: h.key, Network: c.directory}
}

func TestEveryReplicaHasTheSameErasAndHead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(3)
	c.pass(time.Second)
	first, backup := c.leader().replica.book.Eras(), c.replicas[0].backUp()
	c.pay(2)
	era := c.restore(backup, RestoreOptions{})
	if era.Kept.Era != first[0].ID || era.Kept.Cursor != 2 || era.Last != 3 || era.Cursor != uint64(era.Began) {
		t.Errorf("the era is %+v", era)
	}
	c.up().pay(1)
	c.pass(untilCheckpoint)
	c.kill(c.replicas[0])
	c.kill(c.replicas[1])
	c.replicas[1].disk = memdisk.New() // This one must copy them.
	c.up().pay(1)
	c.wantAgreement(5)
	for i, h := range c.replicas {
		b := h.replica.book
		if !slices.Equal(b.Eras(), append(first, era)) || b.History().Head() != c.leader().replica.book.History().Head() || b.Cursor() != era.Cursor+2 {
			t.Errorf("replica %d has the eras %+v, and the head %+v", i, b.Eras(), b.History().Head())
		}
	}
}

func TestAClientHearsOfAnEraBeforeAnythingInIt(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		c := newCluster(t, replicas, 0).up()
		wallet := c.member("wallet")
		var changes []bool
		var told []uint64
		wallet.client.OnEra = func(eras protocol.Lineage, changed bool) { changes, told = append(changes, changed), nil }
		wallet.watch(protocol.Watch{}, func(m *protocol.Changes) {
			for _, e := range m.Escrows {
				told = append(told, e.Cursor)
			}
		})
		c.pay(3)
		c.pass(time.Second)
		backup := c.replicas[0].backUp()
		c.pay(2)
		era := c.restore(backup, RestoreOptions{})
		c.up().pay(1)
		want := []uint64{era.Cursor + 1}
		if replicas > 1 {
			want = []uint64{3, era.Cursor + 1} // Nothing in the backup shows that its last entry was committed.
		}
		if !slices.Equal(changes, []bool{false, true}) || !slices.Equal(told, want) || wallet.client.Era() != era.ID {
			t.Errorf("%d replicas: it heard of the eras %v, and then of the changes %v", replicas, changes, told)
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

// restoreLone restores a lone replica and starts it, and returns the cursor that is lost.
func (c *cluster) restoreLone(backup *memdisk.Disk) (lost uint64) {
	lost = c.replicas[0].replica.book.Cursor()
	c.restore(backup, RestoreOptions{})
	c.start(c.replicas[0])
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
			c := loneWithoutNotaries(t)
			h := c.replicas[0]
			c.pay(1)
			c.setClocks(year)
			if c.pay(1); restoredAhead {
				c.payBeyond(c.restoreLone(h.backUp()))
			}
			c.setClocks(0)
			c.kill(h)
			c.startWith(h, Options{ClockIsRight: true})
			c.pay(1)
			backup := h.backUp()
			for range 2 {
				c.pay(3)
				c.pass(time.Minute)
				lost := c.restoreLone(backup)
				c.up().powerOff(h, 0)
				c.up().payBeyond(lost)
			}
		})
	}
}

// Nothing in the backup shows that a wrong clock took the cursors a year ahead, but the wallet has seen that.
// It is beyond the window that the second restore declares, so the ledger stops, and the way out is to restore that.
func TestARestoreSkipsWhatFollowedARestoreByAWrongClock(t *testing.T) {
	t.Parallel()
	c := loneWithoutNotaries(t)
	c.pay(1)
	backup := c.replicas[0].backUp()
	c.setClocks(year)
	c.payBeyond(c.restoreLone(backup))
	c.setClocks(0)
	lost := c.restoreLone(backup)
	c.wantHalted("wallet")
	c.restoreLone(c.replicas[0].backUp())
	c.payBeyond(lost)
}

// The machines that were given up had been restored by a wrong clock, and the backup does not know it. Their head is in its window all the same.
func TestANewErasCursorsBeginAboveEveryHeadThatItIsShown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.pay(1)
	h, backup := c.replicas[0], c.replicas[0].backUp()
	c.kill(h)
	h.skew = year
	first := c.restore(backup, RestoreOptions{})
	h.skew = 0
	c.up().pay(1)
	c.pass(2 * time.Second)
	c.pay(1)
	c.pass(2 * time.Second)
	lost := c.restoreLone(backup)
	c.payBeyond(lost)
	if eras := c.member("wallet").client.Eras(); lost < first.Cursor || eras.Resume(lost) != 1 {
		t.Errorf("the wallet is told %+v, and the cursor %d is lost", eras, lost)
	}
}
