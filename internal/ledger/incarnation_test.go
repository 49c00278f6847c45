package ledger

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
)

// A frozen is a replica's process on a machine that has stopped, and may go on.
type frozen struct {
	replica *Replica
	disk    *memdisk.Disk
}

// freeze takes a process away from its name, between two of its jobs.
func (c *cluster) freeze(h *host) frozen {
	c.await("its sync", time.Second, func() bool { return !h.replica.group.Syncing() })
	f := frozen{h.replica, h.disk}
	h.replica = nil // So that it is not closed.
	c.kill(h)
	return f
}

// thaw kills whichever process has the name, and gives that back.
func (c *cluster) thaw(h *host, f frozen) {
	c.kill(h)
	h.disk = f.disk
	c.run(h, f.replica)
}

// The successor confirms a transfer with one peer. The other, which lacks it, is then left alone with the old machine.
func TestAThawedReplicaDoesNotHelpToLoseWhatItsSuccessorConfirmed(t *testing.T) {
	t.Parallel()
	for _, forgets := range []string{"nothing", "its memory", "its disk"} {
		t.Run("the other peer forgets "+forgets, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.pay(1)
			c.pass(time.Second)
			twin, witness, lagging := c.replicas[0], c.replicas[1], c.replicas[2]
			old := c.freeze(twin)
			c.restart(twin, memdisk.New())
			c.up().pass(time.Second)
			switch forgets {
			case "its memory":
				c.powerOff(lagging, 0)
			case "its disk":
				c.restart(lagging, memdisk.New())
			}
			c.up().pass(time.Second)

			lagging.cut = true
			c.pay(1)
			successor := twin.disk
			c.thaw(twin, old)
			witness.cut = true
			for _, h := range []*host{twin, witness} {
				l := c.link(h, lagging)
				l.queue = slices.DeleteFunc(l.queue, func(p parcel) bool {
					_, raft := p.input.(*replication.Raft)
					return raft
				})
			}
			lagging.cut = false
			c.wantWaiting(replication.ErrSuperseded, twin)

			witness.cut = false
			c.restart(twin, successor)
			c.wantAgreement(2)
		})
	}
}

// Only one disk is lost: that of the peer with which the successor confirmed the transfer.
func TestAThawedReplicasAnswerDoesNotCount(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	twin, wiped, lagging := c.replicas[0], c.replicas[1], c.replicas[2]
	old := c.freeze(twin)
	c.restart(twin, memdisk.New())
	c.up().pass(time.Second)
	c.powerOff(lagging, 0)
	c.pay(1)

	successor := twin.disk
	c.kill(wiped)
	c.thaw(twin, old)
	c.restart(wiped, memdisk.New())
	c.start(lagging)
	if c.pass(10 * time.Second); wiped.serving() || lagging.serving() {
		t.Error("they rejoined on the old machine's word")
	}
	c.restart(twin, successor)
	c.wantAgreement(2)
}

// It is the successor that is given up. A restart makes the old machine the latest again.
func TestASupersededReplicaRejoinsWhenItIsRestarted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	h := c.leader()
	old := c.freeze(h)
	for range 3 {
		c.restart(h, memdisk.New())
		c.up().pay(1)
	}
	c.thaw(h, old)
	c.wantWaiting(replication.ErrSuperseded, h)
	c.pay(1)
	c.restart(h, h.disk)
	c.wantAgreement(5)
}

// replaceWhileStarting restarts a replica that can reach nobody, freezes it while it waits, and starts its successor.
// Each of its starts takes a higher incarnation. The last has the options.
func (c *cluster) replaceWhileStarting(h *host, starts int, o Options) frozen {
	h.cut = true
	for range starts - 1 {
		c.restart(h, h.disk)
		c.pass(time.Second)
	}
	c.kill(h)
	c.startWith(h, o)
	c.pass(time.Second)
	old := c.freeze(h)
	for _, peer := range c.replicas {
		if peer != h {
			c.link(h, peer).queue = nil
		}
	}
	h.cut = false
	c.restart(h, memdisk.New())
	c.up().pass(time.Second)
	return old
}

// The vouch was true when it was given. It must not outlast a later start of the replica.
func TestAVouchDoesNotOutlastASuccessor(t *testing.T) {
	t.Parallel()
	for name, starts := range map[string]int{"started once": 1, "started more often than its successor": 5} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.pay(1)
			c.pass(time.Second)
			twin, witness, lagging := c.replicas[0], c.replicas[1], c.replicas[2]
			o := c.options
			o.Vouched = true
			old := c.replaceWhileStarting(twin, starts, o)

			lagging.cut = true
			c.pay(1)
			successor := twin.disk
			c.thaw(twin, old)
			witness.cut = true
			for _, h := range []*host{twin, witness} {
				l := c.link(h, lagging)
				l.queue = slices.DeleteFunc(l.queue, func(p parcel) bool {
					_, raft := p.input.(*replication.Raft)
					return raft
				})
			}
			lagging.cut = false
			if c.pass(10 * time.Second); twin.serving() {
				t.Fatal("the old machine serves with a peer that also lacks the confirmed transfer")
			}
			c.wantWaiting(replication.ErrVouchOutlived, twin)

			witness.cut = false
			c.restart(twin, successor)
			c.wantAgreement(2)
		})
	}
}

// The peer knows of one of the disk's own starts, which is neither the last to have rejoined nor the last of all.
func TestAVouchOutlastsTheDisksOwnStarts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	h := c.replicas[0]
	c.kill(c.replicas[1])
	for _, cut := range []bool{false, false, true, true} {
		h.cut = cut
		c.restart(h, h.disk)
		c.pass(time.Second)
	}
	c.kill(h)
	c.link(h, c.replicas[2]).queue = nil
	h.cut = false
	c.startWith(h, Options{Vouched: true})
	c.await("it to serve", 10*time.Second, h.serving)
}

func TestAReplicaThatFrozeWhileStartingDoesNotDeposeItsSuccessor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	twin := c.replicas[0]
	old := c.replaceWhileStarting(twin, 1, c.options)
	c.pay(1)
	c.thaw(twin, old)
	if c.pass(10 * time.Second); twin.serving() {
		t.Error("the old machine has taken the place of one that started after it")
	}
}

func TestAReplicaThatWasCutOffWhileStartingDoesNotDeposeItsSuccessor(t *testing.T) {
	bugs.Open(t, 313, bugs.Always)
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	twin := c.replicas[0]
	old := c.replaceWhileStarting(twin, 1, c.options)
	for old.replica.clock < c.now { // The old machine has run on, and what it sent was lost.
		old.replica.Step(old.replica.clock.Add(TickEvery), "", node.Tick{})
		old.replica.out.Take()
	}
	c.thaw(twin, old)
	if c.pass(10 * time.Second); twin.serving() {
		t.Error("the old machine has taken the place of one that started after it")
	}
}

// After several starts the old machine has the higher incarnation. A survey of its own would have its peers take that.
func TestAReplicaThatFrozeWhileStartingLeavesItsSuccessorsIncarnation(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	twin := c.replicas[0]
	old := c.replaceWhileStarting(twin, 5, c.options)
	c.pass(time.Second)
	successor := c.freeze(twin)
	c.thaw(twin, old)
	c.wantWaiting(replication.ErrRival, twin)
	c.thaw(twin, successor)
	c.wantAgreement(1)
}

func TestASoleProcessThatIsPausedWhileStartingRejoinsByItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	h := c.leader()
	c.restart(h, memdisk.New())
	h.paused = c.now.Add(3 * time.Second)
	c.wantAgreement(1)
}

// isolate takes two old machines back, with the successors and the third replica out of their reach.
func (c *cluster) isolate(oldA, oldB frozen) {
	for _, h := range c.replicas {
		c.kill(h)
	}
	for _, from := range c.replicas {
		for _, to := range c.replicas {
			if from != to {
				c.link(from, to).queue = nil
			}
		}
	}
	c.thaw(c.replicas[0], oldA)
	c.thaw(c.replicas[1], oldB)
}

// Two replicas freeze, and are started elsewhere. There can be no second ledger until their operator says that they are off.
func TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger(t *testing.T) {
	t.Parallel()
	for disks, why := range map[string]error{"new": replication.ErrNotWhole, "copied": replication.ErrMoved} {
		t.Run("the successors' disks are "+disks, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.pay(1)
			c.pass(time.Second)
			pair := c.replicas[:2]
			for _, h := range pair {
				c.freeze(h)
				if h.disk, h.place = h.backUp(), "elsewhere"; disks == "new" {
					h.disk = memdisk.New()
				}
			}
			c.pass(2 * time.Second)
			for range 2 { // A restart is no word from the operator.
				for _, h := range pair {
					c.restart(h, h.disk)
				}
				if c.wantWaiting(why, pair...); c.leader() != nil {
					t.Fatal("the ledger has a leader")
				}
			}
		})
	}
}

// The operator's word was false. The third replica knows of the successors, however slow it is to answer.
func TestFrozenReplicasAskWhetherTheyWereReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	a, b, third := c.replicas[0], c.replicas[1], c.replicas[2]
	oldA, oldB := c.freeze(a), c.freeze(b)
	c.pass(2 * time.Second)
	a.disk, a.place, b.disk, b.place = a.backUp(), "elsewhere", b.backUp(), "elsewhere"
	c.startWith(a, Options{OldMachinesOff: true})
	c.up().pay(1)

	c.isolate(oldA, oldB)
	c.after(500*ms, func() { c.start(third) })
	answered := false
	c.member("carol").do(&protocol.GetBalance{Account: "carol"}, func(*protocol.Reply) { answered = true })
	if c.wantWaiting(replication.ErrSuperseded, a, b); answered {
		t.Fatal("the old machines have answered, and lack a confirmed transfer")
	}
}

func TestAMovedMajorityWaitForTheirOperatorsWord(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3, 5} {
		c := newCluster(t, replicas, 0).up()
		c.pay(1)
		move := func(hosts []*host, place string) {
			for _, h := range hosts {
				c.kill(h)
			}
			for _, h := range hosts {
				h.place = place
				c.start(h)
			}
		}
		move(c.replicas[:replicas/2], "a minority")
		c.wantAgreement(1)

		moved := c.replicas[:replicas/2+1]
		move(moved, "a majority")
		c.wantWaiting(replication.ErrMoved, moved...)
		c.kill(moved[0])
		c.startWith(moved[0], Options{OldMachinesOff: true})
		c.wantAgreement(1)

		move(moved, "a majority") // They are bound to the new place now.
		c.wantAgreement(1)
	}
}

// The survivor has everything, but nothing can show that.
func TestAMajorityOfEmptyDisksDoNotServeOnAnyWord(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for _, marked := range []bool{false, true} {
			c := newCluster(t, replicas, 0).up()
			c.pay(1)
			c.pass(time.Second)
			replaced := c.replicas[:replicas/2+1]
			for _, h := range replaced {
				c.kill(h)
				if h.disk = memdisk.New(); marked {
					must(t, MarkFirstStart(h.disk, h.data))
				}
				c.startWith(h, Options{OldMachinesOff: true})
			}
			c.wantWaiting(replication.ErrNotWhole, replaced...)
		}
	}
}

func TestALedgerOutlastsPausesOfAllThatAreUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	pause := func(hosts ...*host) {
		for _, h := range hosts {
			h.paused = c.now.Add(time.Minute)
		}
		c.pass(time.Minute)
		start := c.now
		if c.pay(1); c.now.Sub(start) > 3*time.Second {
			t.Errorf("the next payment took %v", c.now.Sub(start))
		}
	}
	pause(c.replicas...)
	up := c.replicas[:2]
	c.kill(c.replicas[2])
	pause(up...)
	for _, h := range up {
		pause(h)
	}
	pause(up...)
	c.wantAgreement(5)
}

// The old machines run on, in a world of their own that has been the same as the other until then.
func TestTwoReplicasThatAreCutOffAndStartedFromCopiesDoNotMakeASecondLedger(t *testing.T) {
	t.Parallel()
	oldSite, newSite := newCluster(t, 3, 0).up(), newCluster(t, 3, 0).up()
	oldSite.kill(oldSite.replicas[2])
	for i, h := range newSite.replicas[:2] {
		h.place = "the new site"
		newSite.restart(h, oldSite.replicas[i].backUp())
	}
	confirmed := 0
	for i, c := range []*cluster{oldSite, newSite} {
		all := &protocol.Transfer{Slot: slot("1", i), Payee: "carol", Amount: opening}
		c.member("wallet").do(all, func(r *protocol.Reply) {
			if r.Refusal == protocol.OK {
				confirmed++
			}
		})
		c.pass(time.Minute)
	}
	if confirmed > 1 {
		t.Error("an account's whole balance was spent at each site")
	}
}

func TestALedgerOutlivesALostDiskAndAPauseOfTheOthers(t *testing.T) {
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.kill(c.replicas[0])
	for _, h := range c.replicas[1:] {
		h.paused = c.now.Add(2500 * ms)
	}
	c.pass(3 * time.Second)
	c.restart(c.replicas[0], memdisk.New())
	c.wantAgreement(1)
}

func TestALedgerOutlivesACorruptDiskAndAPauseOfTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.condemn(c.replicas[0])
	for _, h := range c.replicas[1:] {
		h.paused = c.now.Add(2500 * ms)
	}
	c.pass(3 * time.Second)
	c.wantAgreement(1)
}

func TestALedgerOutlivesAPauseBesideAnEmptyDisk(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		c := newCluster(t, replicas, 0).up()
		c.pay(1)
		empty, others := c.replicas[0], c.replicas[1:]
		pause := func(hosts []*host) {
			c.kill(empty)
			for _, h := range hosts {
				h.paused = c.now.Add(5 * time.Second)
			}
			c.restart(empty, memdisk.New())
		}
		pause(others[1:])
		c.wantAgreement(1)

		pause(others)
		c.wantAgreement(1)
	}
}
