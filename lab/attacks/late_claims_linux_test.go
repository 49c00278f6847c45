package attacks_test

import (
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
)

// C has taken the payments on while its line was fast. That then falls to just the speed that C has stated as its slowest.
// The origin is paused, or it would claim in C's place.
func TestManyClaimsCrossALineThatFallsToTheStatedSlowest(t *testing.T) {
	bugs.Open(t, 6100, bugs.Sometimes)
	const orders = 600
	onASlowLine(t, "A", 3, func(s *slowLine) {
		deadline := time.Now().Add(15 * time.Second)
		s.order(0, orders, deadline)
		offers := s.offers(deadline.Add(-2 * time.Second))
		s.Rate(56)
		must(0, s.network.Signal("A/wallet", syscall.SIGSTOP))
		resume := time.AfterFunc(25*time.Second, func() { _ = s.network.Signal("A/wallet", syscall.SIGCONT) })
		defer resume.Stop()
		time.Sleep(time.Until(deadline.Add(-time.Second)))
		s.t.Logf("C forwarded %d, and was paid %v after the receiver accepted", len(offers), s.accept(offers, orders).Round(10*time.Millisecond))
	})
}

// Once the escrows are in, the incoming ledger runs for only 5 ms in each 100.
func TestAFloodOnAStarvedLedgerCannotRobAConnector(t *testing.T) {
	bugs.Open(t, 6090, bugs.Sometimes)
	robTogether(t, setting("MEMBERS", 64), 8000, func(n *local.Network) {
		signal := func(s syscall.Signal, wait time.Duration) {
			for _, replica := range n.Directory.Ledger("A").Replicas {
				_ = n.SignalNoWait(replica, s) // It may have ended with the test.
			}
			time.Sleep(wait)
		}
		for end := time.Now().Add(12 * time.Second); time.Now().Before(end); {
			signal(syscall.SIGSTOP, 95*time.Millisecond)
			signal(syscall.SIGCONT, 5*time.Millisecond)
		}
	})
}
