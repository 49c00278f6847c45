package sim

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// All of B's replicas lose power and are back at once. Two seconds later, when B is long well again, an honest receiver accepts.
func TestAStandbyClaimsAfterItsLedgerLostPower(t *testing.T) {
	bugs.Open(t, 8, bugs.Always)
	for _, test := range []struct{ name, connector, ledger string }{
		{"control: the connector is up", "wait 0s", "reboot B"},
		{"control: no power cut", "kill c", "wait 0s"},
		{"only the standby is up", "kill c", "reboot B"},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B) standby"))
			defer s.close()
			defer func() {
				if err := asError(recover()); err != nil {
					t.Fatal(err)
				}
			}()
			s.audit.beyondBounds = true // So that the verdict is this test's own.
			play := func(script string) {
				for _, l := range lines(t, script) {
					s.step(l)
				}
			}
			play("wait 5s\npay p mode=universal amount=30000 deadline=5s after=4800ms\nwait 2800ms\n" + test.connector + "\n" + test.ledger)
			cut := s.now
			s.listener = func(from *machine, e node.Envelope) {
				if m, ok := e.Message.(*protocol.Leading); ok && m.Term != 0 && from.Ledger == "B" && e.To == walletOf("B") {
					t.Logf("B committed again %v after the cut, and its bound on a failover is %v", s.now.Sub(cut), s.spec.bounds.Failover)
				}
			}
			s.runUntil(cut.Add(20 * time.Second))
			in := s.byKey["p"].slots[0]
			if len(in.onward) != 1 || in.onward[0].State != protocol.Executed {
				t.Fatal("the set-up is wrong: ", s.tell(s.byKey["p"]))
			}
			if in.State != protocol.Executed {
				t.Errorf("PROMISE 2 BROKEN: the receiver was paid %v after the cut. The standby was up throughout, and had %v to claim. %s",
					in.onward[0].SettledAt.Sub(cut), in.Expiry.Sub(in.onward[0].SettledAt), s.tell(s.byKey["p"]))
			}
		})
	}
}
