package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// One replica's disk stops answering: its sync neither ends nor fails. All the others are well, and are a majority.
func TestOneHungDiskDoesNotStopTheLedger(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for name, pick := range map[string]func(*cluster) *host{"control, a follower's": (*cluster).follower, "the leader's": (*cluster).leader} {
			t.Run(fmt.Sprint(replicas, " replicas/", name), func(t *testing.T) {
				c := newCluster(t, replicas, 0).up()
				owed := escrow(protocol.Universal, slot("1", "owed"), "carol", c.now.Add(5*time.Minute))
				c.member("wallet").ok(owed)
				c.pass(time.Second)

				hung := pick(c)
				hung.slowDisk = time.Hour
				c.member("wallet").do(&protocol.Transfer{Slot: slot("2", "first"), Payee: "3", Amount: 1}, nil)
				c.pass(time.Second)

				var reply *protocol.Reply
				c.member("carol").do(claim(owed), func(r *protocol.Reply) { reply = r })
				if !c.until(10*time.Minute, func() bool { return reply != nil }) {
					t.Fatalf("a claim sent five minutes before its expiry has no answer after ten; the replica with the hung disk still leads: %v, and its readiness check gives: %v",
						c.leader() == hung, hung.replica.Unready())
				}
				if reply.Refusal != protocol.OK {
					t.Fatalf("the claim is refused as %s", reply.Refusal)
				}
			})
		}
	}
}

func TestALeaderWithAHungDiskIsReplacedWithinTheFailover(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for seed := range uint64(10) {
			c := newCluster(t, replicas, seed).up()
			c.pass(time.Second)
			hung, start := c.leader(), c.now
			hung.slowDisk = time.Hour
			c.pay(1)
			if took, bound := c.now.Sub(start), c.directory.Ledger("L").Bounds().Failover; took > bound {
				t.Errorf("%d replicas, seed %d: the commit took %v, and the bound is %v", replicas, seed, took.Round(ms), bound)
			}
			c.pass(5 * time.Second)
			if hung.replica.Unready() == nil {
				t.Errorf("%d replicas, seed %d: the replica with the hung disk says that it is ready", replicas, seed)
			}
		}
	}
}

func TestSlowDisksUnseatNoLeaderThatCannotBeBettered(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*cluster){
		"every sync takes 2 to 4 s": func(c *cluster) { c.sync = 4 * time.Second },
		"a follower is down":        func(c *cluster) { c.leader().slowDisk = 4 * time.Second; c.kill(c.follower()) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.pass(time.Second)
			terms := len(c.leaders)
			slow(c)
			for range 50 {
				c.pay(1)
			}
			if len(c.leaders) != terms {
				t.Errorf("the leaders, by term, were %v", c.leaders)
			}
		})
	}
}

// stutter has a host run for only a moment in each 300 ms, for as long as some condition holds.
func (c *cluster) stutter(h *host, while func() bool) {
	if while() {
		h.paused = c.now.Add(290 * ms)
		c.after(300*ms, func() { c.stutter(h, while) })
	}
}

var slownesses = map[string]func(*cluster, *host){
	"disk":      func(_ *cluster, h *host) { h.slowDisk = 100 * ms },
	"line":      func(_ *cluster, h *host) { h.aloof = 100 * ms },
	"processor": func(c *cluster, h *host) { c.stutter(h, func() bool { return true }) },
	"machine": func(c *cluster, h *host) {
		for _, other := range c.replicas {
			c.round(other, "", max(other.crowding, 50))
		}
		h.crowding = 100
		c.round(h, "", h.crowding)
	},
}

// steady orders a transfer in each 20 ms, and returns the longest that one of them took, once all have ended.
func (c *cluster) steady(d time.Duration) (longest *time.Duration) {
	longest = new(time.Duration)
	for end := c.now.Add(d); c.now < end; c.pass(20 * ms) {
		began := c.now
		c.member("wallet").do(&protocol.Transfer{Slot: slot("2", began), Payee: "3", Amount: 1}, func(*protocol.Reply) { *longest = max(*longest, c.now.Sub(began)) })
	}
	return longest
}

func TestASlowLeaderHandsOverToASoundFollower(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for name, slow := range slownesses {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " of ", replicas), func(t *testing.T) {
				c := newCluster(t, replicas, uint64(replicas)).up()
				c.steady(time.Second)
				terms := len(c.leaders)
				slow(c, c.leader())
				c.steady(3 * time.Second)
				after := c.steady(20 * time.Second)
				if c.pass(time.Second); *after > 50*ms || len(c.leaders) != terms+1 {
					t.Errorf("from 3 s on a transfer took up to %v, and the leaders, by term, were %v", *after, c.leaders)
				}
			})
		}
	}
}

func TestNobodyHandsOverForAStallOrWhileAllAreSlow(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	faults := map[string]func(*cluster){
		"one long round":    func(c *cluster) { c.leader().paused = c.now.Add(500 * ms) },
		"slow commits":      func(c *cluster) { c.ackDelay = 300 * ms },
		"a slow follower":   func(c *cluster) { c.follower().slowDisk, c.follower().aloof = 300*ms, 200*ms },
		"replicas are away": func(c *cluster) { c.apart = 100 * ms },
		"one long sync": func(c *cluster) {
			h := c.leader()
			h.slowDisk = 450 * ms
			c.after(100*ms, func() { h.slowDisk = 0 })
		},
		"machines that differ a little": func(c *cluster) {
			for _, h := range c.replicas {
				c.round(h, "", node.Crowding(80))
			}
			c.round(c.leader(), "", node.Crowding(100))
		},
		"a full machine, of which the leader needs most": func(c *cluster) {
			for _, h := range c.replicas {
				c.round(h, "", node.Strain(10*ms))
			}
			slownesses["processor"](c, c.leader())
		},
	}
	for name, slow := range slownesses {
		faults["every "+name] = func(c *cluster) {
			for _, h := range c.replicas {
				slow(c, h)
			}
		}
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.steady(time.Second)
			terms := len(c.leaders)
			fault(c)
			if c.steady(20 * time.Second); len(c.leaders) != terms {
				t.Errorf("the leaders, by term, were %v", c.leaders)
			}
		})
	}
}

func TestALoadThatFollowsTheLeadMovesItOnlyOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	terms := len(c.leaders)
	for end, last := c.now.Add(50*time.Second), (*host)(nil); c.now < end; c.steady(100 * ms) {
		if h := c.leader(); h != nil && h != last {
			c.stutter(h, func() bool { return c.leader() == h })
			last = h
		}
	}
	if len(c.leaders) != terms+1 {
		t.Errorf("the leaders, by term, were %v", c.leaders)
	}
}

func TestADemotionInterruptsNoCaller(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	wallet := c.member("wallet").client
	session, usual := wallet.Session(), wallet.Bounds().Failover
	c.kill(c.follower())
	if c.steady(12 * time.Second); wallet.Bounds().Failover <= usual || wallet.Session() != session {
		t.Errorf("its failover has gone from %v to %v, and its caller from session %d to %d", usual, wallet.Bounds().Failover, session, wallet.Session())
	}
}

// One disk that stalls serves some of its writers long before the others, and not always the same ones.
func TestDisksThatAreAllSlowAndUnevenMoveTheLeadOnceAtMost(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, longest := range []time.Duration{150 * ms, 400 * ms, 600 * ms, time.Second} {
		for seed := range uint64(3) {
			c := newCluster(t, 3, seed).up()
			c.steady(time.Second)
			terms := len(c.leaders)
			for range 40 {
				for _, h := range c.replicas {
					h.slowDisk = time.Duration(c.random.Int64N(int64(longest)))
				}
				c.steady(1200 * ms)
			}
			if len(c.leaders) > terms+1 {
				t.Errorf("with syncs of up to %v, the lead moved %d times", longest, len(c.leaders)-terms)
			}
		}
	}
}

func TestAReplicaThatWinsInPlaceOfASlowLeadersHeirKeepsTheLeadAsThatWould(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.steady(time.Second)
	first := c.leader()
	term := first.replica.group.Term()
	var later []*host // In the order in which they leave that term.
	first.slowDisk = 400 * ms
	for end := c.now.Add(20 * time.Second); len(later) < 2 && c.now < end; {
		c.member("wallet").do(&protocol.Transfer{Slot: slot("2", c.now), Payee: "3", Amount: 1}, func(*protocol.Reply) {})
		c.until(20*ms, func() bool {
			for _, h := range c.replicas {
				if h != first && h.replica.group.Term() > term && !slices.Contains(later, h) {
					later = append(later, h)
				}
			}
			return len(later) == 2
		})
	}
	if len(later) < 2 {
		t.Fatal("the slow leader has not handed over")
	}
	heir, other := later[0], later[1]
	c.kill(heir)
	c.await("the third replica to lead", 10*time.Second, func() bool { return other.replica.group.Leading() })
	first.slowDisk = 0
	c.up().steady(time.Second)
	terms := len(c.leaders)
	other.slowDisk = 400 * ms
	if c.steady(20 * time.Second); len(c.leaders) != terms || c.leader() != other {
		t.Errorf("the leaders, by term, were %v", c.leaders)
	}
}

func TestNoLeaderLeavesACrowdedMachineWhileTheNetworkSettles(t *testing.T) {
	t.Parallel()
	c := withBeats(t, longest...)
	terms := len(c.leaders)
	slownesses["machine"](c, c.leader())
	if c.steady(node.Settling - 2*time.Second); len(c.leaders) != terms {
		t.Errorf("the leaders, by term, were %v", c.leaders)
	}
	if c.steady(5 * time.Second); len(c.leaders) != terms+1 {
		t.Errorf("in the end the leaders, by term, were %v", c.leaders)
	}
}
