package ledger

import (
	"fmt"
	"testing"
	"time"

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
