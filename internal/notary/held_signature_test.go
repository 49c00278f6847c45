package notary_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

// Nobody lies, and no disk is lost. The members cannot agree on blocks for a while, and all are restarted. The acceptance reaches
// every one of them 5 s before its deadline. Ten seconds later they are restarted again, except in the control, and the log goes on.
func TestATimelySignatureOutlivesARestartOfMembersThatHaveNotCaughtUp(t *testing.T) {
	bugs.Open(t, 72, bugs.Always)
	for _, again := range []bool{false, true} {
		t.Run(fmt.Sprint("again=", again), func(t *testing.T) {
			s := newStory(t, 4)
			s.stalled = true
			s.restart(0, 1, 2, 3)
			paid := s.submit(s.terms(s.now.Add(5*time.Second)), true)
			s.tell(paid, s.names...)
			if s.run(10 * time.Second); again {
				s.restart(0, 1, 2, 3) // The disks keep all that was written.
			}
			s.stalled = false
			for range 3 {
				s.run(time.Second)
				s.tell(paid, s.names...) // The wallet goes on repeating itself, and the ledger asking.
				s.tell(ask(termsOf(paid)), s.names...)
			}
			if execute, decided := s.verdicts[idOf(paid)]; !execute {
				t.Errorf("the signature reached every member in time, and the payment does not execute; it has a verdict: %v", decided)
			}
		})
	}
}
