package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// One replica's disk stops answering: its sync neither ends nor fails. All the others are well, and are a majority.
func TestOneHungDiskDoesNotStopTheLedger(t *testing.T) {
	bugs.Open(t, 21, bugs.Always)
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
