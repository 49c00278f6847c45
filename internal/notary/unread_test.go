package notary_test

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
)

// A Submit waits in every member's inbox until long after its deadline, as behind a flood from its sender.
func TestAnUnreadSubmitHoldsBackOnlyItsOwnPayment(t *testing.T) {
	for _, lost := range []bool{false, true} {
		s := newStory(t, 4)
		deadline := s.now.Add(time.Second)
		answer, other := s.submit(s.terms(deadline), true), s.terms(deadline)
		s.tell(ask(termsOf(answer)), s.names...)
		s.tell(ask(other), s.names...)
		everywhere := func(from string, m any) {
			for member := range s.names {
				s.members[member].inbox = append(s.members[member].inbox, input{from, m})
			}
		}
		everywhere("", node.Queued{Message: answer, Read: s.now})
		s.run(3 * time.Second)
		if _, decided := s.verdicts[other.ID()]; !decided {
			t.Error("a payment that it does not name has no verdict")
		}
		if !lost {
			everywhere("wallet", answer)
		}
		everywhere("", node.Dequeued{Message: answer})
		s.run(2 * time.Second)
		if execute, decided := s.verdicts[idOf(answer)]; !decided || execute == lost {
			t.Errorf("lost with its link: %v; decided: %v; execute: %v", lost, decided, execute)
		}
	}
}

func TestAnArchiveThatHangsRaisesAnAlarm(t *testing.T) {
	slow.Medium(t)
	a, _ := newArchived(t)
	a.members[0].stuck = true
	if a.run(2 * time.Minute); !strings.Contains(a.status(0).Archive, "does not answer") {
		t.Errorf("while it hangs, the status says %q", a.status(0).Archive)
	}
	a.members[0].stuck = false
	if a.run(5 * time.Second); a.status(0).Archive != "" {
		t.Errorf("afterwards it says %q", a.status(0).Archive)
	}
}
