package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// "One bad clock moves [the log's time] by at most that sum and 100 ms." At no moment here is more than one clock wrong.
func TestAClockThatWasMendedLongAgoDoesNotHelpAnotherToMoveTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name    string
		earlier time.Duration // How wrong the first clock once was.
	}{{"control, the first clock was never wrong", 0}, {"the first clock was once a day ahead", 24 * time.Hour}} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, 3, 0)
			first := c.replicas[0]

			// One machine boots with a bad clock, which is soon put right. The ledger's time is unharmed.
			first.skew = test.earlier
			c.up().pay(1)
			c.pass(time.Second)
			first.skew = 0
			c.pay(1)
			if c.leader() != first {
				t.Fatal("the test needs the first replica to lead")
			}
			c.pass(10 * time.Minute)

			owed := escrow(protocol.Universal, slot("1", "owed"), "carol", c.now.Add(time.Minute))
			c.member("wallet").ok(owed)
			if ahead := first.replica.book.Now().Sub(c.now); ahead.Abs() > time.Second {
				t.Fatalf("the log's time is already %v out", ahead)
			}

			// Much later another clock is wrong for a few seconds, and the leader crashes and is restarted.
			second := c.replicas[2]
			second.skew = 24 * time.Hour
			c.kill(first)
			c.pass(3 * time.Second)
			second.skew = 0
			c.up().pass(time.Second)

			if ahead := c.leader().replica.book.Now().Sub(c.now); ahead > time.Second {
				t.Errorf("every clock is right, and the log's time is %v ahead", ahead.Round(time.Second))
			}
			if r := c.member("carol").ask(claim(owed)); r.Refusal != protocol.OK {
				t.Errorf("the connector's claim, %v before the expiry, is refused as %s", owed.Expiry.Sub(c.now).Round(time.Second), r.Refusal)
			}
			next := escrow(protocol.Universal, slot("1", "next"), "carol", c.now.Add(time.Hour))
			if r := c.member("wallet").ask(next); r.Refusal != protocol.OK {
				t.Errorf("a new escrow that expires in an hour is refused as %s", r.Refusal)
			}
		})
	}
}

// A replica dies, perhaps with a bad clock, and later one of the others' clocks goes wrong. The log's time must neither run ahead,
// which refunds escrows that are still owed, nor lag, which lets a late claim execute.
func TestOneBadClockDoesNotMoveTimeWhileAReplicaIsDown(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const day = 24 * time.Hour
	for _, replicas := range []int{3, 5} {
		for dead, pickDead := range roles {
			for bad, pickBad := range roles {
				for _, skews := range [][2]time.Duration{{0, day}, {0, -day}, {day, day}, {-day, -day}} {
					t.Run(fmt.Sprintf("%d replicas/%s dies %v out/%s goes %v out", replicas, dead, skews[0], bad, skews[1]), func(t *testing.T) {
						c := newCluster(t, replicas, 0).up()
						c.pass(time.Second)
						for range replicas / 2 {
							h := pickDead(c)
							h.skew = skews[0]
							c.pass(time.Second)
							c.kill(h)
							c.pass(5 * time.Second)
						}
						pickBad(c).skew = skews[1]
						c.pass(time.Minute)
						c.pay(1)
						c.requireTrueTime()
					})
				}
			}
		}
	}
}

// The new leader has heard no clock but those of its voters, and they disagree.
func TestASlowClockDoesNotHoldTimeBackAfterAFailover(t *testing.T) {
	t.Parallel()
	for slow := 1; slow < 3; slow++ {
		c := newCluster(t, 3, 0).up()
		if c.leader() != c.replicas[0] {
			t.Fatal("the test needs the first replica to lead")
		}
		c.replicas[slow].skew = -time.Hour
		c.pass(time.Minute)
		c.kill(c.replicas[0])
		c.pass(time.Minute)
		c.pay(1)
		c.requireTrueTime()
	}
}

var roles = map[string]func(*cluster) *host{"the leader": (*cluster).leader, "a follower": (*cluster).follower}

func (c *cluster) requireTrueTime() {
	c.t.Helper()
	b := c.directory.Ledger("L").Bounds()
	if out := c.leader().replica.book.Now().Sub(c.now); out.Abs() > b.Message+2*b.Skew+100*ms {
		c.t.Errorf("the log's time is %v out", out)
	}
}

// A replica is down, and a follower's clock is behind. The time that stands in for the dead one is aged by the leader's ticks, which a pause stops.
func TestOneSlowClockDoesNotHoldTimeBackAfterTheLeaderHasPaused(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.pass(time.Second)
			c.kill(c.follower())
			c.pass(time.Second)
			leader := c.leader()
			for _, h := range c.replicas {
				if h != leader {
					h.skew = skew
				}
			}
			c.pass(time.Second)
			leader.paused = c.now.Add(10 * time.Second)
			c.pass(5 * time.Minute)
			c.pay(1)
			c.requireTrueTime()

			late := escrow(protocol.Universal, slot("1", "late"), "carol", c.now.Add(2*time.Second))
			c.member("wallet").ok(late)
			c.pass(late.Expiry.Sub(c.now) + 5*time.Second)
			if r := c.member("carol").ask(claim(late)); r.Refusal == protocol.OK {
				t.Error("a claim that came 5 s after the expiry has executed")
			}
		})
	}
}

// Every clock is right. All the replicas pause, and a Prepare waits in the leader's link.
func TestAPausedLedgerDoesNotCallAGoodDeadlineTooFarOff(t *testing.T) {
	for _, pause := range []time.Duration{50 * time.Second, 70 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.pay(1)
			leader, wallet := c.leader(), c.member("wallet")
			for _, h := range c.replicas {
				h.paused = c.now.Add(pause)
			}
			c.pass(pause - time.Second)
			var reply *protocol.Reply
			wallet.hear = func(_ string, input any) {
				if r, ok := input.(*protocol.Reply); ok && r.Tag == 1<<40 {
					reply = r
				}
			}
			p := escrow(protocol.Universal, slot("1", "good"), "carol", c.now.Add(30*time.Second))
			wallet.tell(leader, &protocol.Request{Tag: 1 << 40, Body: p, Within: 90 * time.Second})
			c.pass(5 * time.Second)
			if reply != nil && reply.Refusal != protocol.OK {
				t.Errorf("a deadline that is 30 s off is refused as %s", reply.Refusal)
			}
		})
	}
}
