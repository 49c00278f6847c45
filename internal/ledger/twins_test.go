package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// moveInTurn moves replicas one at a time, which needs no word. It returns the disks that stay in the old machines.
func (c *cluster) moveInTurn(hosts []*host) (left []*memdisk.Disk) {
	for _, h := range hosts {
		c.kill(h)
		left, h.place = append(left, h.backUp()), "the new site"
		c.up().pay(1)
		c.pass(time.Second)
	}
	return left
}

// A majority were moved in turn. The new site is cut off, and the old machines are switched on. Nobody has given any word.
func TestOldMachinesThatComeBackDoNotMakeASecondLedger(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for first := range replicas/2 + 1 {
			oldSite, newSite := newCluster(t, replicas, 0).up(), newCluster(t, replicas, 0).up()
			moved := func(c *cluster) []*host { return c.replicas[first : first+replicas/2+1] }
			left := oldSite.moveInTurn(moved(oldSite))
			newSite.moveInTurn(moved(newSite))
			for _, h := range newSite.without(moved(newSite)...) {
				newSite.sever(h)
			}
			for _, h := range moved(oldSite) {
				oldSite.kill(h)
			}
			for i, h := range moved(oldSite) {
				h.place = ""
				oldSite.restart(h, left[i])
			}
			confirmed := 0
			for i, c := range []*cluster{oldSite, newSite} {
				c.member("wallet").do(&protocol.Transfer{Slot: slot("1", i), Payee: "carol", Amount: opening * 2 / 3}, func(r *protocol.Reply) {
					if r.Refusal == protocol.OK {
						confirmed++
					}
				})
				c.pass(20 * time.Second)
			}
			if confirmed != 1 {
				t.Fatalf("of %d replicas, two thirds of an account's balance was spent at %d sites", replicas, confirmed)
			}
			oldSite.wantWaiting(replication.ErrMoved, moved(oldSite)...)
			oldSite.kill(moved(oldSite)[0])
			oldSite.startWith(moved(oldSite)[0], Options{OldMachinesOff: true})
			oldSite.wantAgreement(len(left) + 1)
		}
	}
}

// The third replica is cut off as soon as it has answered the second successor, so it never hears that one in raft.
func TestOldMachinesWaitThoughTheThirdHasOnlyAnsweredASuccessor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		c := newCluster(t, 3, seed).up()
		a, b, third := c.replicas[0], c.replicas[1], c.replicas[2]
		left := c.moveInTurn([]*host{a})
		c.kill(b)
		left, b.place = append(left, b.backUp()), "the new site"
		c.pay(1)
		c.start(b)
		c.await("it to rejoin", 5*time.Second, b.serving)
		c.sever(third)
		c.pay(1)
		c.comeBack(left, third)
		c.wantWaiting(replication.ErrMoved, a, b)
	}
}

// comeBack has the old machines of the first two replicas take their names, beside a third that was cut off.
func (c *cluster) comeBack(left []*memdisk.Disk, third *host) {
	for _, h := range c.replicas[:2] {
		c.kill(h)
	}
	c.heal(third)
	clear(c.leaders)
	for i, h := range c.replicas[:2] {
		h.place = ""
		c.restart(h, left[i])
	}
}

// Only the disk that was left last knows of a move.
func TestOldMachinesWaitThoughTheThirdHasLostItsDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	left, third := c.moveInTurn(c.replicas[:2]), c.replicas[2]
	c.kill(third)
	c.kill(c.hosts["wallet"]) // It stays with the new site, and its heads with it.
	c.comeBack(left, third)
	c.restart(third, memdisk.New())
	if c.pass(10 * time.Second); c.leader() != nil && c.leader().replica.Status().HaltedBy == "" {
		t.Error("the old machines serve")
	}
}

// A majority were moved in turn, and the replicas that stayed have forgotten it. The last of the old machines may only have been frozen.
func TestOldMachinesWaitWhateverTheOthersHaveForgotten(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for _, others := range []string{"empty", "older"} {
			for _, lastRanOn := range []bool{false, true} {
				t.Run(fmt.Sprint(replicas, " ", others, " ", lastRanOn), func(t *testing.T) {
					c := newCluster(t, replicas, 0).up()
					c.pass(time.Second)
					moved, stayed := c.replicas[:replicas/2+1], c.replicas[replicas/2+1:]
					disks, last := map[*host]*memdisk.Disk{}, moved[len(moved)-1]
					for _, h := range stayed {
						if disks[h] = h.backUp(); others == "empty" {
							disks[h] = memdisk.New()
						}
					}
					for i, left := range c.moveInTurn(moved[:len(moved)-1]) {
						disks[moved[i]] = left
					}
					process := c.freeze(last)
					disks[last], last.disk, last.place = last.backUp(), last.backUp(), "the new site"
					c.up().pay(1)

					c.kill(c.hosts["wallet"])
					for _, h := range c.replicas {
						c.kill(h)
					}
					c.pass(100 * ms)
					clear(c.leaders)
					c.thaw(last, process)
					for _, h := range c.replicas {
						if h.place = ""; h != last || !lastRanOn {
							c.restart(h, disks[h])
						}
					}
					if c.until(10*time.Second, func() bool { return c.leader() != nil && c.leader().replica != process.replica }) {
						t.Fatal("the old machines have elected a leader")
					}
					c.wantWaiting(replication.ErrMoved, c.without(last)...)

					c.kill(moved[0]) // The new site has burnt down.
					c.startWith(moved[0], Options{OldMachinesOff: true})
					c.wantAgreement(len(moved) - 1)
				})
			}
		}
	}
}

// What a peer knows of a move counts, though its log is behind the disk that was left.
func TestAnOldMachineIsExposedByAPeerThatLagged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pass(time.Second)
	a := c.leader()
	b, third := c.without(a)[0], c.without(a)[1]
	c.link(a, b).held = true
	c.pay(3)
	endA := a.replica.log.End()
	c.kill(a)
	c.link(a, b).held, c.link(a, b).queue = false, nil
	leftA := a.backUp()
	a.place = "the new site"
	c.start(a)
	c.pass(20 * ms)
	leftB := b.backUp()
	if !b.replica.log.End().Behind(endA) {
		t.Fatal("it has caught up, so this tests nothing")
	}
	for _, h := range append(c.without(), c.hosts["wallet"]) {
		c.kill(h)
	}
	a.place = ""
	c.restart(a, leftA)
	c.restart(b, leftB)
	c.restart(third, memdisk.New())
	c.wantWaiting(replication.ErrMoved, c.replicas...)
}

// The others cannot tell a power cut from having been left behind themselves.
func TestAMoveWhileTheOthersAreDownNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	for _, h := range c.replicas {
		c.kill(h)
	}
	h := c.replicas[0]
	h.place = "elsewhere"
	for _, h := range c.replicas {
		c.start(h)
	}
	c.wantWaiting(replication.ErrMoved, c.replicas...)
	c.kill(h)
	c.startWith(h, Options{OldMachinesOff: true})
	c.wantAgreement(1)
}

// No disk at the old site is from after the first move, so it is a ledger that has gone back, and only a member can tell.
func TestASiteThatIsPutBackToBeforeAnyMoveStopsAtAMembersHead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	old := c.backUp()
	c.moveInTurn(c.replicas[:2])
	c.pass(2 * time.Second)
	for _, h := range c.replicas {
		c.kill(h)
	}
	clear(c.leaders)
	for i, h := range c.replicas {
		h.place = ""
		c.restart(h, old[i])
	}
	unanswered := c.unanswered("wallet", "1")
	c.pass(10 * time.Second)
	for _, h := range c.replicas {
		if h.replica.Status().HaltedBy != "wallet" || !unanswered() {
			t.Fatalf("%s has not stopped before it answered", h.name)
		}
	}
}

func TestAVoterOfTwoGoesBackToItsOldMachineOnlyOnItsOperatorsWord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	h := c.replicas[0]
	left := c.moveInTurn([]*host{h})
	c.kill(c.replicas[2])
	c.pass(demotion)
	h.place = ""
	c.restart(h, left[0])
	c.wantWaiting(replication.ErrMoved, h)
}

// The third disk is from before the moves, and so is wrong about where the others are.
func TestAnOldDiskDoesNotMakeItsPeersSeemMoved(t *testing.T) {
	t.Parallel()
	for third := range 3 {
		c := newCluster(t, 3, 0).up()
		c.pass(time.Second)
		h := c.replicas[third]
		old := h.backUp()
		c.moveInTurn(c.without(h))
		for _, each := range c.replicas {
			c.powerOff(each, 0)
		}
		h.disk = old
		c.wantAgreement(2)
	}
}

// The operator's word was false, and the third replica is out of reach. Only a caller that has seen the successors can tell.
func TestAFrozenPairThatWasReplacedStopsAtItsSuccessorsHead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	a, b := c.replicas[0], c.replicas[1]
	oldA, oldB := c.freeze(a), c.freeze(b)
	c.pass(2 * time.Second)
	a.disk, a.place, b.disk, b.place = a.backUp(), "elsewhere", b.backUp(), "elsewhere"
	c.startWith(a, Options{OldMachinesOff: true})
	c.up().pay(1)
	c.pass(2 * time.Second)

	clear(c.leaders)
	c.isolate(oldA, oldB)
	unanswered := c.unanswered("wallet", "1")
	c.await("both to stop", 10*time.Second, func() bool {
		return a.replica.Status().HaltedBy == "wallet" && b.replica.Status().HaltedBy == "wallet"
	})
	if !unanswered() {
		t.Error("the old machines have answered, and lack a confirmed transfer")
	}
}

// A replica is promoted before it has caught up. Until it has, a restart of either other is still an outage.
func TestALedgerIsFragileUntilItsThirdReplicaHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	client, usual, back := c.member("wallet").client, c.directory.Ledger("L").Bounds().Failover, c.follower()
	c.kill(back)
	c.pass(demotion)
	c.pay(2000)
	back.line = 1500
	c.start(back)
	if c.pass(70 * time.Second); back.serving() || len(c.leader().replica.Status().Demoted) > 0 {
		t.Fatal("it is not both promoted and copying, so this tests nothing")
	}
	if got := client.Bounds().Failover; got != usual+protocol.ReplicaRestart {
		t.Errorf("no replica can be spared, and the failover is %v", got)
	}
	back.line = 0
	if c.up().pass(time.Minute + 2*time.Second); client.Bounds().Failover != usual {
		t.Errorf("it has caught up, and the failover is %v", client.Bounds().Failover)
	}
}

// The leader is alone when the demotion falls due. It could not commit one, and would then refuse the replica that comes back.
func TestALeaderThatIsAloneDemotesNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	leader, cut := c.leader(), c.follower()
	busy := func(d time.Duration) {
		for end := c.now.Add(d); c.now < end; c.pass(100 * ms) {
			c.pay(1)
		}
	}
	busy(time.Second)
	c.sever(cut)
	busy(5 * time.Second)
	c.kill(c.without(leader, cut)[0])
	c.pass(5 * time.Second)
	c.heal(cut)
	c.payWithin(3*time.Second, "the cut")
}
