package sim

import (
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// Nobody is hostile. The first connector is paused, and the sender withdraws. The middle ledger hears of the abort while
// it holds nothing, and changes its leader. Then the connector resumes, and forwards on the news that was waiting for it.
func TestAnEscrowThatFollowsItsAbortIsRefundedThoughItsLedgerHasANewLeader(t *testing.T) {
	bugs.Open(t, 104, bugs.Always)
	for name, failover := range map[string]bool{"control: the same leader": false, "a new leader": true} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nledger C\nconnector c0 on=(A,B)\nconnector c1 on=(B,C)"))
			defer s.close()
			play := func(script string) {
				for _, l := range lines(t, script) {
					s.step(l)
				}
			}
			play("pay first\nsettle\nwait 1s\npay late deadline=9m\nuntil A/wallet sends=Prepare\npause c0\nwait 4s")
			if first := s.byKey["late"].slots[0]; first.State != protocol.Refunded {
				t.Fatalf("it has not been withdrawn: %s", s.tell(s.byKey["late"]))
			}
			if failover {
				play("reboot B/leader")
			}
			play("wait 4s\nheal\nwait 5m")
			for _, e := range s.audit.shown {
				if e.State == protocol.Prepared {
					t.Errorf("five minutes after the abort, %d of %s's is still locked:\n%s", e.Amount, e.Payer, s.tell(e.order))
				}
			}
		})
	}
}
