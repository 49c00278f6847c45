package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// failureAfterAnOutage is what a sender is told if its receiver is paid, and one ledger
// is down from then until some time after the sender's escrow has expired.
func failureAfterAnOutage(t *testing.T, ledger string, beyondExpiry time.Duration) *client.Error {
	s := newStory(t, lines(t, "ledger A replicas=1\nledger B replicas=1\nconnector c0 on=(A,B)"))
	defer s.close()
	play := func(script string) {
		for _, l := range lines(t, script) {
			s.step(l)
		}
	}
	play("beyond-bounds\npay k mode=universal deadline=4s after=1500ms\nuntil c0 sends=Prepare\nwait 600ms")
	if ledger == "B" { // It dies before the connector has heard of the execution.
		play("until B/wallet sends=Request\ncut B c0\nwait 30ms")
	}
	play("kill " + ledger)
	o := s.byKey["k"]
	in := o.slots[0]
	s.runUntil(in.Expiry.Add(beyondExpiry))
	play("heal\nstart " + ledger + "\nsettle")
	if in.State != protocol.Refunded || in.onward[0].State != protocol.Executed {
		t.Fatalf("set-up: %s", s.tell(o))
	}
	return o.answer.Failure
}

func TestAConnectorIsNotBlamedForAnOutageThatEndsAtTheExpiry(t *testing.T) {
	bugs.Open(t, 512, bugs.Always)
	for _, ledger := range []string{"A", "B"} {
		if why := failureAfterAnOutage(t, ledger, 200*ms); why.By == "c0" {
			t.Errorf("%s was down, and the order ends as %s by %s", ledger, why.Code, why.By)
		}
	}
}

func TestAPaidReceiverWhoseLedgerIsDownIsNotSaidToHaveMissedTheDeadline(t *testing.T) {
	bugs.Open(t, 520, bugs.Always)
	if why := failureAfterAnOutage(t, "B", 30*time.Second); why.Code == string(protocol.DeadlinePassed) {
		t.Errorf("the receiver was paid, and the order ends as %s", why.Code)
	}
}
