package sim

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

// The connector is down and its standby is up throughout. The outgoing ledger loses power, and
// is serving again well before the receiver accepts. The standby must still claim in time.
func TestAStandbyClaimsAfterTheOutgoingLedgerLosesPower(t *testing.T) {
	bugs.Open(t, 8, bugs.Always)
	for _, test := range []struct{ name, ledger, faults string }{
		{"control, the connector is up", "ledger B", "reboot B"},
		{"control, the replicas are killed with the power on", "ledger B", "kill c0\nkill B\nstart B"},
		{"three replicas lose power", "ledger B", "kill c0\nreboot B"},
		{"a lone replica loses power", "ledger B replicas=1", "kill c0\nreboot B"},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\n"+test.ledger+"\nconnector c0 on=(A,B) standby"))
			defer s.close()
			defer func() {
				if err := asError(recover()); err != nil {
					t.Errorf("%v\n%s", err, s.tell(s.byKey["p"]))
				}
			}()
			script := "wait 5s\npay p mode=universal deadline=5s after=4800ms\nwait 3s\n" + test.faults + "\nwait 30s"
			for _, l := range lines(t, script) {
				s.step(l)
			}
			if o := s.byKey["p"]; o.answer.State != client.Paid {
				t.Errorf("the receiver was paid, and the connector was not:\n%s", s.tell(o))
			}
		})
	}
}
