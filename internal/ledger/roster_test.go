package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// demotion is how soon a ledger has to be rid of a replica that has gone.
const demotion = 10 * time.Second

func (c *cluster) without(gone ...*host) []*host {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(h *host) bool { return slices.Contains(gone, h) })
}

// payWithin has one payment made, in no more than some time.
func (c *cluster) payWithin(limit time.Duration, after string) {
	c.t.Helper()
	start := c.now
	if c.pay(1); c.now.Sub(start) > limit {
		c.t.Errorf("after %s, a payment took %v", after, c.now.Sub(start))
	}
}

// sever cuts a replica off, and loses what was on its way.
func (c *cluster) sever(h *host) {
	h.cut = true
	for _, other := range c.without(h) {
		c.link(h, other).queue, c.link(other, h).queue = nil, nil
	}
}

// heal ends a cut, and loses what was sent meanwhile.
func (c *cluster) heal(h *host) {
	c.sever(h)
	h.cut = false
}

func (h *host) ready() bool { return h.core != nil && h.replica.Unready() == nil }

func TestEachSurvivorOfThreeCanBeRestartedInTurn(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for seed := range uint64(*seeds) {
		c := newCluster(t, 3, seed).up()
		c.trip, c.sync = 10*ms, 10*ms
		c.pay(1)
		gone, paid := c.replicas[seed%3], 1
		backups := map[*host]*memdisk.Disk{}
		for _, h := range c.replicas {
			backups[h] = h.backUp()
		}
		if seed%2 == 0 {
			c.kill(gone)
		} else {
			gone.cut = true
		}
		c.pass(demotion)
		for _, fault := range []string{"a kill", "a power cut", "an old disk", "an empty disk", "a corrupt disk"} {
			for _, h := range c.without(gone) {
				switch c.pay(1); fault {
				case "a kill":
					c.kill(h)
				case "a power cut":
					c.powerOff(h, 0)
				case "an old disk":
					c.kill(h)
					h.disk = backups[h]
				case "an empty disk":
					c.kill(h)
					h.disk = memdisk.New()
				case "a corrupt disk":
					c.condemn(h)
				}
				c.pass(c.upTo(20 * time.Second >> c.random.IntN(10)))
				c.start(h)
				c.payWithin(2*time.Second, fmt.Sprintf("%s of %s in seed %d", fault, h.name, seed))
				c.await("it to be ready", time.Second, h.ready)
				paid += 2
			}
		}
		c.heal(gone)
		c.wantAgreement(paid)
	}
}

func TestWithOneOfFiveGoneARestartCostsAtMostAFailover(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for seed := range uint64(*seeds) {
		c := newCluster(t, 5, seed).up()
		gone := c.replicas[seed%5]
		c.kill(gone) // The first restart comes before its demotion.
		c.pay(1)
		for _, h := range c.without(gone) {
			c.powerOff(h, 0)
			c.start(h)
			c.payWithin(c.directory.Ledger("L").Bounds().Failover, "a restart")
			c.await("it to be ready", demotion, h.ready)
			if h.replica.Status().NeedsVouch {
				t.Fatal("it asks for a vouch")
			}
		}
		c.wantAgreement(5)
	}
}

func TestFiveReplicasOutlastRestartsInTurnWhileTwoAreDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 0).up()
	for _, h := range c.replicas[:2] {
		c.kill(h)
	}
	c.pass(demotion)
	for _, h := range c.replicas[2:] {
		c.restart(h, h.disk)
		c.payWithin(2*time.Second, "a restart")
	}
	c.wantAgreement(3)
}

func TestBothSurvivorsComeBackFromAPowerCut(t *testing.T) {
	t.Parallel()
	for _, idle := range []time.Duration{0, untilCheckpoint} {
		c := newCluster(t, 3, 0).up()
		c.kill(c.replicas[0])
		c.pass(demotion + idle)
		c.pay(1)
		for _, h := range c.replicas[1:] {
			c.powerOff(h, 0)
		}
		for _, h := range c.replicas[1:] {
			c.start(h)
		}
		c.payWithin(3*time.Second, "the power cut")
		c.wantAgreement(2)
	}
}

func TestAReplicaIsReadyOnlyOnceItVotes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	leader, back := c.leader(), c.follower()
	c.kill(back)
	if c.pass(demotion); !slices.Equal(leader.replica.Status().Demoted, []string{back.name}) {
		t.Fatalf("the leader's status is %+v", leader.replica.Status())
	}
	c.pay(1)
	c.start(back)
	c.await("it to be ready", 2*time.Second, back.ready)
	c.kill(leader) // The third may not have heard that the promotion is committed.
	c.payWithin(c.directory.Ledger("L").Bounds().Failover, "the leader's death")
}

// Only the promoted replica has heard that its promotion is committed. The other must not take itself for stranded.
func TestAPromotionOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	leader, back := c.leader(), c.follower()
	other := c.without(leader, back)[0]
	c.kill(back)
	c.pass(demotion)
	c.start(back)
	c.await("the promotion", 2*time.Second, func() bool { return len(leader.replica.Status().Demoted) == 0 })
	c.sever(other)
	c.await("it to be ready", time.Second, back.ready)
	c.sever(leader)
	if len(other.replica.Status().Demoted) == 0 {
		t.Fatal("the other has heard, so this tests nothing")
	}
	c.link(other, back).held = true // So neither is elected.
	c.heal(other)
	if c.pass(2 * time.Second); len(other.replica.Status().Demoted) > 0 {
		t.Error("it has not learnt of the promotion from the one that stands")
	}
	c.link(other, back).held = false
	c.pay(1)
}

func TestAReplicaThatIsCutOffIsUnreadyUntilItIsPromoted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	leader, cut := c.leader(), c.follower()
	c.pay(1)
	c.sever(cut)
	watch := func(d time.Duration) {
		for end := c.now.Add(d); c.now < end; c.pass(10 * ms) {
			if len(leader.replica.Status().Demoted) > 0 && cut.ready() {
				t.Fatal("it is demoted, and says that it is ready")
			}
		}
	}
	watch(demotion)
	c.heal(cut)
	if watch(2 * time.Second); !cut.ready() {
		t.Fatal(cut.replica.Unready())
	}
}

// The vouch let it count a demoted replica. Once the other voter has led, that must be over.
func TestAVouchDoesNotOverruleLaterDemotions(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	x, y, z := c.replicas[0], c.replicas[1], c.replicas[2]
	c.sever(z)
	c.pass(demotion)
	c.sever(x)
	c.heal(z)
	c.kill(y)
	c.startWith(y, Options{Vouched: true})
	c.await("it to rejoin", 5*time.Second, func() bool { return !y.replica.group.Vouched })
	c.sever(z)
	c.heal(x)
	c.pay(1)
	if c.leader() != x {
		t.Fatal("the other voter does not lead, so this tests nothing")
	}
	c.sever(x)
	c.heal(z)
	c.wantNeedsVouch(y)
}

func TestCallersAllowForALongerFailoverWhileNoReplicaCanBeSpared(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		c := newCluster(t, replicas, 0).up()
		c.pay(1)
		client, usual := c.member("wallet").client, c.directory.Ledger("L").Bounds().Failover
		want := func(failover time.Duration) {
			t.Helper()
			if got := client.Bounds().Failover; got != failover {
				t.Fatalf("of %d replicas, %v are demoted, and the failover is %v", replicas, c.leader().replica.Status().Demoted, got)
			}
		}
		for range replicas / 2 {
			want(usual)
			c.kill(c.follower())
			c.pass(demotion)
		}
		want(usual + protocol.ReplicaRestart)
		c.up().pass(time.Minute + time.Second)
		want(usual)
	}
}

func TestAReplicaThatWasBrieflyCutOffStandsInAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	leader, cut := c.leader(), c.follower()
	c.pay(1)
	c.pass(1900 * ms)
	c.sever(cut)
	c.pass(5 * time.Second)
	c.pay(1)
	c.kill(leader)
	c.heal(cut)
	c.payWithin(c.directory.Ledger("L").Bounds().Failover, "the cut")
}

func (c *cluster) wantNeedsVouch(h *host) {
	c.t.Helper()
	c.await(h.name+" to say that it needs a vouch", 3*time.Second, func() bool {
		return h.replica.Status().NeedsVouch && errors.Is(h.replica.Unready(), replication.ErrNeedsVouch)
	})
	if c.pass(time.Minute); !h.replica.Status().NeedsVouch || c.leader() != nil {
		c.t.Fatalf("%s has gone on, or stopped saying why not", h.name)
	}
}

func TestALedgerSaysAtOnceWhenItNeedsAVouch(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for name, fault := range map[string]func(c *cluster, gone, h, other *host){
		"a restart before the demotion": func(c *cluster, gone, h, _ *host) {
			c.kill(gone)
			c.pay(1)
			c.restart(h, h.disk)
		},
		"a replica that never returns from a power cut": func(c *cluster, _, h, other *host) {
			c.pay(1)
			for _, each := range c.replicas {
				c.powerOff(each, 0)
			}
			c.start(h)
			c.start(other)
		},
		"a voter that dies before a demoted replica is back": func(c *cluster, gone, _, other *host) {
			c.sever(other)
			c.pass(demotion)
			c.pay(1)
			c.kill(gone)
			c.heal(other)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, order := range [][3]int{{0, 1, 2}, {1, 0, 2}, {2, 1, 0}} {
				c := newCluster(t, 3, 0).up()
				gone, h, other := c.replicas[order[0]], c.replicas[order[1]], c.replicas[order[2]]
				fault(c, gone, h, other)
				c.wantNeedsVouch(h)
				for _, each := range []*host{h, other} {
					if each.replica.Status().NeedsVouch {
						c.kill(each)
						c.startWith(each, Options{Vouched: true})
					}
				}
				c.pay(1)
				c.pass(demotion)
				c.restart(h, h.disk) // The vouch was needed only once.
				c.payWithin(2*time.Second, "a later restart")
				c.wantAgreement(3)
			}
		})
	}
}

// If the other voter went on with the demoted replica, its old disk and the one that was cut off would lose that.
func TestADemotedReplicaDoesNotTakeThePlaceOfAVoterThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	x, y, z := c.replicas[1], c.replicas[0], c.replicas[2]
	c.sever(z)
	c.pass(demotion)
	old, confirmed := y.backUp(), 0
	c.sever(x)
	c.heal(z)
	c.member("wallet").do(&protocol.Transfer{Slot: slot("1", 1), Payee: "carol", Amount: 1}, func(*protocol.Reply) { confirmed++ })
	c.pass(time.Minute)
	if confirmed > 0 {
		t.Error("it was confirmed without the other voter")
	}
	c.sever(z)
	c.restart(y, old)
	c.heal(x)
	c.pay(1)
	c.heal(z)
	c.wantAgreement(2)
}

// The disk says that a replica is demoted, which has since been promoted, and has the only other copy of a transfer.
func TestAnOldDisksRosterIsNotBelieved(t *testing.T) {
	t.Parallel()
	for _, witnessKnows := range []string{"that the promotion is committed", "only that it was appended"} {
		c := newCluster(t, 3, 0).up()
		leader, back := c.leader(), c.follower()
		witness := c.without(leader, back)[0]
		c.sever(back)
		c.pass(demotion)
		old := leader.backUp()
		c.heal(back)
		c.await("the promotion", 2*time.Second, func() bool { return len(leader.replica.Status().Demoted) == 0 })
		if witnessKnows == "that the promotion is committed" {
			c.pass(time.Second)
		}
		c.sever(witness)
		c.pay(1)
		c.sever(back)
		c.restart(leader, old)
		c.heal(witness)
		if c.pass(time.Minute); leader.serving() {
			t.Fatalf("the witness knew %s, and the two have gone on without the transfer", witnessKnows)
		}
		c.heal(back)
		c.wantAgreement(1)
	}
}

// The other follower answers, but is far behind. A demotion would wait for it, and keep out the one that could end the stall.
func TestALeaderWhoseCommitsHaveStalledDemotesNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	leader, slow := c.leader(), c.follower()
	cut := c.without(leader, slow)[0]
	slow.line = 2000
	for range 500 {
		c.pay(1)
	}
	c.sever(cut)
	confirmed := false
	c.member("wallet").do(&protocol.Transfer{Slot: slot("1", 1), Payee: "carol", Amount: 1}, func(*protocol.Reply) { confirmed = true })
	c.pass(demotion)
	c.heal(cut)
	c.await("the transfer", 3*time.Second, func() bool { return confirmed })
}

func TestADemotionThatIsNotCommittedSparesNoAnswer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	x, y := c.leader(), c.follower()
	z := c.without(x, y)[0]
	old := y.backUp()
	c.sever(z)
	c.await("the demotion to be proposed", demotion, func() bool { return len(x.replica.Status().Demoted) > 0 })
	c.sever(x)
	c.heal(z)
	c.pay(1)
	c.sever(z)
	c.restart(y, old)
	c.heal(x)
	if c.pass(time.Minute); y.serving() {
		t.Fatal("the two have gone on without the transfer")
	}
	c.heal(z)
	c.wantAgreement(1)
}

// The successor is a clone, so it needs no word, and it has not surveyed the demoted replica.
func TestAPromotedReplicaFencesATwinThatItWasNeverToldOf(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	twin, witness, back := c.replicas[1], c.replicas[0], c.replicas[2]
	c.sever(back)
	c.pass(demotion)
	old := c.freeze(twin)
	c.restart(twin, twin.backUp())
	c.pay(1)
	c.heal(back)
	c.pass(2 * time.Second)
	c.sever(back)
	c.pay(1)

	successor := twin.disk
	c.thaw(twin, old)
	c.sever(witness)
	c.heal(back)
	c.wantWaiting(replication.ErrSuperseded, twin)
	c.heal(witness)
	c.restart(twin, successor)
	c.wantAgreement(2)
}

// Its old machine could answer the other voter's survey, if that lost its disk, and no third would contradict it.
func TestAVoterOfTwoMovesOnlyOnItsOperatorsWord(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ empty, thirdIsBack bool }{{false, false}, {true, false}, {false, true}} {
		c := newCluster(t, 3, 0).up()
		c.kill(c.replicas[2])
		c.pass(demotion)
		c.pay(1)
		h := c.replicas[0]
		if c.kill(h); test.empty {
			h.disk = memdisk.New()
		}
		if test.thirdIsBack {
			c.start(c.replicas[2])
		}
		h.place = "elsewhere"
		c.start(h)
		c.wantWaiting(replication.ErrMoved, h)
		c.kill(h)
		c.startWith(h, Options{OldMachinesOff: true})
		c.pay(1)
		c.wantAgreement(2)
	}
}

// One log of three has been through a restart, and nothing is left to check it against.
func TestOneRestartedVoterDoesNotFillTheOther(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.kill(c.replicas[2])
	c.pass(demotion)
	c.pay(1)
	c.kill(c.replicas[1])
	c.restart(c.replicas[0], c.replicas[0].disk)
	c.restart(c.replicas[1], memdisk.New())
	c.wantWaiting(replication.ErrNotWhole, c.replicas[:2]...)
	c.wantAgreement(1) // The third is back.
}

// This is TestNothingConfirmedIsLost, with outages that are long enough for demotions.
func TestNothingConfirmedIsLostAsVotersComeAndGo(t *testing.T) {
	slow.Medium(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, 3+2*int(seed%3/2), seed)
			s.trace, s.pace = nil, 400*ms
			demotions := 0
			for range 8 {
				h := s.replicas[s.random.IntN(len(s.replicas))]
				s.awayUntil[h] = s.now.Add(s.upTo(24 * time.Second))
				if s.random.IntN(2) == 0 {
					s.kill(h)
				} else {
					s.sever(h)
				}
				s.after(s.awayUntil[h].Sub(s.now), func() {
					if s.heal(h); h.core == nil {
						s.start(h)
					}
				})
				s.pass(s.upTo(demotion))
				for end := s.awayUntil[h].Add(s.upTo(4*time.Second) - 3*time.Second); s.now < end; s.pass(s.upTo(3 * time.Second >> s.random.IntN(5))) {
					if leader := s.leader(); leader != nil {
						demotions += len(leader.replica.Status().Demoted)
					}
					s.fault()
				}
			}
			if s.settle(); demotions == 0 {
				t.Fatal("no fault met a demoted replica, which tests nothing")
			}
		})
	}
}

func TestACopyGoesOnFromTheByteThatItHadReached(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]Options{"from the log": {}, "from a snapshot": {CheckpointBytes: 256 << 10}} {
		t.Run(name, func(t *testing.T) {
			// The line needs 4 s for one part of the copy, and fails every second.
			c, h := behindOnALine(t, o, 300, 125_000)
			for range 30 {
				c.pass(time.Second)
				for _, source := range c.without(h) {
					c.hangUp(h, source)
				}
			}
			if !h.serving() {
				t.Fatal("it has not caught up")
			}
			c.wantAgreement(300)
		})
	}
}
