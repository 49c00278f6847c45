package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// unlink ends a node's connections to some others, and keeps it from making new ones until the story heals.
func (s *story) unlink(name string, others ...string) {
	for _, other := range others {
		s.playAll(fmt.Sprintf("cut %s %s\ncut %[2]s %[1]s", name, other))
		for _, ends := range [][2]string{{name, other}, {other, name}} {
			for _, c := range s.named[ends[0]].process.peer(s.named[ends[1]]).conns {
				c.reset()
			}
		}
	}
}

func TestADeclinedPaymentEndsAsDeclinedThoughTheWordOfThatIsLost(t *testing.T) {
	faults := map[string]func(*story){
		"the wallets lose each other": func(s *story) {
			s.unlink("A/wallet", "B/wallet")
			s.playAll("wait 8100ms")
			s.unlink("A/wallet", "B/wallet")
			s.playAll("heal")
		},
		"the sender's restarts":         func(s *story) { s.playAll("wait 7s\nkill A/wallet\nwait 2s\nstart A/wallet") },
		"it is down until the deadline": func(s *story) { s.playAll("wait 7s\nkill A/wallet\nwait 30s\nstart A/wallet") },
		"its ledger is down too":        func(s *story) { s.playAll("wait 7s\nkill A/wallet\nkill A\nwait 40s\nstart A\nstart A/wallet") },
		"the receiver's then stays down": func(s *story) {
			s.playAll("wait 7s\nkill A/wallet\nwait 2s\nkill B/wallet\nstart A/wallet\nwait 20s\nstart B/wallet")
		},
	}
	for _, mode := range bothModes {
		for name, fault := range faults {
			t.Run(fmt.Sprint(mode, " ", name), func(t *testing.T) {
				s := newStory(t, lines(t, loneLedgers))
				defer s.close()
				s.playAll(fmt.Sprintf("pay k mode=%s deadline=30s receiver=decline after=8s\nuntil B/wallet sends=Receive", mode))
				fault(s)
				s.playAll("settle")
				if p := s.byKey["k"].answer; p.Failure.Code != string(protocol.Declined) || p.Attempt != 0 {
					t.Errorf("attempt %d ends as %s", p.Attempt, p.Failure.Code)
				}
			})
		}
	}
}

func TestNoReasonIsMadeUpForADeclineThatNobodyCanShow(t *testing.T) {
	for _, mode := range bothModes {
		unknown := customer.ReasonUnknown
		if mode == "universal" {
			unknown = protocol.Stalled // Past its deadline, it may even have paid its receiver.
		}
		for fault, want := range map[string]protocol.Refusal{
			"kill B\nstart A/wallet\nwait 10s\nstart B":           protocol.Declined,
			"wait 3m\nstart A/wallet":                             protocol.Declined,
			"wait 40s\nkill B\nstart A/wallet\nwait 10s\nstart B": unknown,
		} {
			s := newStory(t, lines(t, loneLedgers))
			s.playAll(fmt.Sprintf("pay k mode=%s deadline=30s receiver=decline after=2s\nwait 1s\nkill A/wallet\nwait 2s\n%s\nsettle", mode, fault))
			failure := s.byKey["k"].answer.Failure
			if protocol.Refusal(failure.Code) != want || (failure.By != "") != (want == protocol.Declined) {
				t.Errorf("in %s mode, after %q, it ends as %s by %q, and should as %s", mode, fault, failure.Code, failure.By, want)
			}
			s.close()
		}
	}
}

func TestAPaymentThatWasNeverOfferedIsNotCalledDeclined(t *testing.T) {
	for _, mode := range bothModes {
		s := newStory(t, lines(t, "ledger A replicas=1\nledger B replicas=1\nconnector c on=(A,B)"))
		s.playAll("auto-accept account=B:1\nwait 1s\npay learn amount=1 deadline=90s receiver=unasked\nsettle\nwait 3s")
		s.playAll(fmt.Sprintf("pay k mode=%s deadline=8s\nuntil A/wallet sends=Prepare\npause c\nwait 50ms\nkill A/wallet\nauto-accept account=B:1 off\nwait 200ms", mode))
		s.named["c"].resume()
		s.playAll("wait 8s\nstart A/wallet\nsettle")
		if o := s.byKey["k"]; !o.slots[0].Terms.Prompt || o.answer.Failure.Code == string(protocol.Declined) {
			t.Errorf("prompt is %v, and %s", o.slots[0].Terms.Prompt, s.tell(o))
		}
		s.close()
	}
}

func TestAnAcceptanceIsRepeatedWhenTheNotariesComeBackBeforeItsDeadline(t *testing.T) {
	for after := 6 * time.Second; after < 10*time.Second; after += 500 * ms {
		s := newStory(t, lines(t, loneLedgers))
		s.playAll(fmt.Sprintf("pay k deadline=20s after=%v\nwait 4s", after))
		s.playAll("kill N0\nkill N1\nkill N2\nkill N3\nwait 13s\nstart N0\nstart N1\nstart N2\nstart N3\nsettle")
		if o := s.byKey["k"]; o.answer.Failure != nil {
			t.Errorf("accepted after %v: %s", after, s.tell(o))
		}
		s.close()
	}
}

func TestADeclineThatNobodyCanShowIsNotCalledAPassedDeadline(t *testing.T) {
	s := newStory(t, lines(t, loneLedgers))
	defer s.close()
	s.playAll("pay k mode=atomic deadline=30s receiver=decline after=8s\nuntil B/wallet sends=Receive")
	s.playAll("wait 7s\nkill A/wallet\nkill A\nwait 5s\nkill B\nwait 35s\nstart A\nstart A/wallet\nwait 20s\nstart B\nsettle")
	if code := s.byKey["k"].answer.Failure.Code; code != string(customer.ReasonUnknown) {
		t.Errorf("it ends as %s", code)
	}
}
