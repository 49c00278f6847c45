package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// A quorum of notaries seals an execute verdict with a signature that the receiver never made.
func TestNoCommitteeExecutesWithoutTheReceiver(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"pushed", "requested", "ahead of its escrow"} {
		t.Run(way, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			wallet, leader, deadline := c.member("wallet"), c.leader(), c.now.Add(time.Minute)
			wallet.ok(ours.charter(c.now.Add(time.Hour)))
			honest := escrow(protocol.Atomic, slot("1", "honest"), "carol", deadline)
			stolen := escrow(protocol.Atomic, slot("1", "stolen"), "carol", deadline)
			m := ours.seal([]protocol.Leaf{
				{Payment: stolen.Terms.ID(), Execute: true, Acceptance: &protocol.Proof{Signature: accept(honest.Terms)}},
				{Payment: honest.Terms.ID(), Execute: true, Acceptance: &protocol.Proof{Signature: accept(honest.Terms)}},
			})
			wallet.ok(honest)
			switch way {
			case "pushed":
				wallet.ok(stolen)
				leader.core.Step(c.now, "n0", m)
			case "requested":
				wallet.ok(stolen)
				wallet.ok(m)
			default: // The escrow is in an earlier entry, which has yet to commit.
				c.sync = 50 * ms
				c.round(leader, "wallet", &protocol.Request{Tag: 1 << 20, Body: stolen})
				c.pass(15 * ms)
				c.round(leader, "wallet", &protocol.Request{Tag: 1<<20 + 1, Body: m})
			}
			c.pass(time.Second)
			c.wantBalance("carol", opening+10, 0)
			c.wantBalance("1", opening-20, 10)

			leader.core.Step(c.now, "n1", ours.decide(false, stolen.Terms))
			c.pass(time.Second)
			c.wantBalance("1", opening-10, 0)
		})
	}
}
