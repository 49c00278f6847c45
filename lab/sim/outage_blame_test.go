package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

func (s *story) playAll(script string) {
	for _, l := range lines(s.t, script) {
		s.step(l)
	}
}

const loneLedgers = "ledger A replicas=1\nledger B replicas=1\nconnector c0 on=(A,B)"

// failureAfterAnOutage is what a sender is told if its receiver is paid, and one ledger
// is killed, paused or isolated from then until some time after the sender's escrow has expired.
func failureAfterAnOutage(t *testing.T, how, ledger string, beyondExpiry time.Duration) *client.Error {
	s := newStory(t, lines(t, loneLedgers))
	defer s.close()
	s.spec.signedLost = true
	s.playAll("beyond-bounds\npay k mode=universal deadline=4s after=1500ms\nuntil c0 sends=Prepare\nwait 600ms")
	if ledger == "B" { // It dies before the connector has heard of the execution.
		s.playAll("until B/wallet sends=Request\ncut B c0\nwait 30ms")
	}
	if how == "isolate" {
		s.undo = append(s.undo, s.partition(s.nodes(ledger), s.others(s.nodes(ledger)...), false))
	} else {
		s.playAll(how + " " + ledger)
	}
	o := s.byKey["k"]
	in := o.slots[0]
	s.runUntil(in.Expiry.Add(beyondExpiry))
	s.playAll("heal")
	if how == "kill" {
		s.playAll("start " + ledger)
	}
	s.playAll("settle")
	if in.State != protocol.Refunded || in.onward[0].State != protocol.Executed {
		t.Fatalf("set-up: %s", s.tell(o))
	}
	return o.answer.Failure
}

func TestAConnectorIsNotBlamedForAnOutageThatEndsAtTheExpiry(t *testing.T) {
	for _, how := range []string{"kill", "pause"} {
		for _, ledger := range []string{"A", "B"} {
			if why := failureAfterAnOutage(t, how, ledger, 200*ms); why.By == "c0" {
				t.Errorf("after %s %s, the order ends as %s by %s", how, ledger, why.Code, why.By)
			}
		}
	}
}

func TestAConnectorIsNotBlamedForALedgerThatIsCutOffFromEverybody(t *testing.T) {
	for _, ledger := range []string{"A", "B"} {
		for _, until := range []time.Duration{200 * ms, 3 * time.Second} {
			if why := failureAfterAnOutage(t, "isolate", ledger, until); why.By == "c0" {
				t.Errorf("%s was cut off until %v after the expiry, and the order ends as %s by %s", ledger, until, why.Code, why.By)
			}
		}
	}
}

func TestAPaidReceiverWhoseLedgerIsDownIsNotSaidToHaveMissedTheDeadline(t *testing.T) {
	if why := failureAfterAnOutage(t, "kill", "B", 30*time.Second); why.Code != string(protocol.Stalled) || why.By != "" {
		t.Errorf("the receiver was paid, and the order ends as %s by %q", why.Code, why.By)
	}
}

func TestABriefOutageExcusesNoConnectorThatWillNotClaim(t *testing.T) {
	s := newStory(t, lines(t, loneLedgers))
	defer s.close()
	s.spec.signedLost = true
	s.playAll("cheat c0 withhold\npay k mode=universal deadline=4s after=1500ms\nwait 2s\nreboot A\nreboot B\nsettle")
	if why := s.byKey["k"].answer.Failure; why.Code != string(protocol.Stalled) || why.By != "c0" {
		t.Errorf("the order ends as %s by %q", why.Code, why.By)
	}
}

func TestAnUnansweredOrderMissesItsDeadlineThoughTheLastLedgerIsSlowToSaySo(t *testing.T) {
	for fault, within := range map[string]time.Duration{"wait 0s": time.Second, "delay A/wallet B 300ms": 4 * time.Second, "pause B": 4 * time.Second} {
		s := newStory(t, lines(t, loneLedgers))
		s.playAll("pay k mode=universal deadline=4s receiver=never\nwait 3s\n" + fault)
		o := s.byKey["k"]
		in := o.slots[0]
		for in.State != protocol.Refunded {
			s.playAll("wait 10ms")
		}
		refunded := s.now
		if fault == "pause B" {
			s.playAll("wait 3s\nheal")
		}
		s.runUntil(refunded.Add(within))
		if o.answer == nil || o.answer.Failure == nil || o.answer.Failure.Code != string(protocol.DeadlinePassed) {
			t.Errorf("with %q, %v after the refund: %s", fault, within, s.tell(o))
		}
		s.close()
	}
}

func TestAConnectorIsNotNamedForALedgerOnTheWayThatIsDown(t *testing.T) {
	s := newStory(t, lines(t, loneLedgers+"\nledger C\nconnector c1 on=(B,C)"))
	defer s.close()
	s.playAll("beyond-bounds\npay k to=C:1 mode=universal\nuntil A/wallet sends=Prepare\nkill B\nwait 1m\nstart B\nsettle")
	if why := s.byKey["k"].answer.Failure; why.Code != string(protocol.LedgerSlow) || why.By != "B" {
		t.Errorf("the order ends as %s by %q", why.Code, why.By)
	}
}

func TestAnOrderEndsWithin5sOfItsRefundThoughTheLastLedgerIsSilent(t *testing.T) {
	s := newStory(t, lines(t, loneLedgers))
	defer s.close()
	s.playAll("beyond-bounds\npay k mode=universal deadline=4s receiver=never\nwait 3s\npause B")
	o := s.byKey["k"]
	for o.slots[0].State != protocol.Refunded {
		s.playAll("wait 10ms")
	}
	s.playAll("wait 5s")
	if o.answer == nil || o.answer.Failure == nil || o.answer.Failure.Code != string(protocol.Stalled) {
		t.Errorf("5 s after the refund: %s", s.tell(o))
	}
}

func TestAnOrderEndsWithin5sOfItsRefundThoughTheLastLedgerAnswersLate(t *testing.T) {
	s := newStory(t, lines(t, loneLedgers))
	defer s.close()
	s.spec.signedLost = true
	s.playAll("beyond-bounds\ndelay A/wallet B/wallet 150ms\nwait 30s\npay k mode=universal deadline=4s after=1500ms\nuntil c0 sends=Prepare\nwait 900ms")
	s.playAll("until B/wallet sends=Request\ncut B c0\nwait 30ms\npause B")
	o := s.byKey["k"]
	in := o.slots[0]
	for in.State == protocol.Prepared {
		s.playAll("wait 10ms")
	}
	s.playAll("wait 3950ms\nheal\nwait 1050ms")
	if in.onward[0].State != protocol.Executed || o.answer == nil || o.answer.Failure == nil || o.answer.Failure.Code != string(protocol.Stalled) {
		t.Errorf("5 s after the refund: %s", s.tell(o))
	}
}

func TestAPaidReceiverBeyondALedgerThatIsDownIsNotSaidToHaveMissedTheDeadline(t *testing.T) {
	s := newStory(t, lines(t, loneLedgers+"\nledger C\nconnector c1 on=(B,C)"))
	defer s.close()
	s.spec.signedLost = true
	s.playAll("beyond-bounds\npay k to=C:1 mode=universal deadline=4s after=1500ms\nuntil c1 sends=Prepare\nwait 600ms\nkill B/0\nwait 90s\nstart B/0\nsettle")
	if why := s.byKey["k"].answer.Failure; why.Code != string(protocol.Stalled) || why.By != "" {
		t.Errorf("the order ends as %s by %q", why.Code, why.By)
	}
}
