package attacks_test

// Nobody is hostile here. These are the ways in which bytes get into C's line without passing one ledger's window.

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

var (
	bothLedgers = []string{"A/0", "A/1", "A/2", "B/0", "B/1", "B/2"}
	everybody   = append([]string{"A/wallet", "B/wallet", "N0", "N1", "N2", "N3"}, bothLedgers...)
)

func TestAClaimCrossesALineThatTwoLedgersShare(t *testing.T) {
	slow.Timed(t)
	behindALine(t, bothLedgers, 3, func(s *slowLine) { s.claimBehindABatch(200) })
}

// The line is C's only one, so the wallets' proposals cross it too.
func TestAClaimCrossesAConnectorsOnlyLine(t *testing.T) {
	slow.Timed(t)
	for _, kbits := range []int{200, 1000} {
		t.Run(fmt.Sprint(kbits, "kbit"), func(t *testing.T) {
			behindALine(t, everybody, 3, func(s *slowLine) { s.claimBehindABatch(kbits) })
		})
	}
}

func TestAClaimCrossesAVerySlowLineThatIsShared(t *testing.T) {
	slow.Timed(t)
	for name, far := range map[string][]string{"by-two-ledgers": bothLedgers, "by-everybody": everybody} {
		t.Run(name, func(t *testing.T) {
			behindALine(t, far, 3, func(s *slowLine) { s.claimBehindABatch(56) })
		})
	}
}

// prize has C forward one payment, which waits for its receiver until a deadline.
func (s *slowLine) prize(deadline time.Time) []client.Payment {
	s.order(0, 1, deadline)
	offers := s.offers(time.Now().Add(3 * time.Second))
	if len(offers) == 0 {
		s.t.Fatal("set-up: C did not forward")
	}
	return offers
}

// stream has payments made from one ledger to the other at a steady pace, until a time.
func (s *slowLine) stream(wallet *client.Client, from, to string, mode client.Mode, every time.Duration, each int, until time.Time) {
	for n := 0; time.Now().Before(until); time.Sleep(every) {
		var batch client.Batch
		for range each {
			n++
			batch.Orders = append(batch.Orders, client.Order{Key: fmt.Sprint(n), Sender: fmt.Sprint(from, ":", 2+n%8), Receiver: to + ":2", Amount: 1, MaxCost: 3, Mode: mode})
		}
		must(wallet.Batch(s.t.Context(), batch))
	}
}

// C has been paid for a steady stream of universal payments, and reads their executions again as it starts.
func TestAConnectorThatRestartsOnASlowLineClaimsInTime(t *testing.T) {
	slow.Timed(t)
	for kbits, every := range map[int]time.Duration{56: 400 * time.Millisecond, 200: 100 * time.Millisecond} {
		t.Run(fmt.Sprint(kbits, "kbit"), func(t *testing.T) {
			onASlowLine(t, "B", 3, func(s *slowLine) {
				s.Rate(kbits)
				deadline := time.Now().Add(25 * time.Second)
				offers := s.prize(deadline)
				s.stream(s.a, "A", "B", client.Universal, every, 1, deadline.Add(-time.Second))
				time.Sleep(time.Until(deadline.Add(-500 * time.Millisecond)))
				s.network.Kill("C")
				time.AfterFunc(500*time.Millisecond, func() { must(0, s.network.Start("C")) })
				t.Logf("C was paid %v after the receiver accepted", s.accept(offers, 1).Round(10*time.Millisecond))
			})
		})
	}
}

func TestAClaimCrossesALineThatSlowsInHeavyUse(t *testing.T) {
	slow.Timed(t)
	onASlowLine(t, "A", 3, func(s *slowLine) { s.collapse(200) })
}

func TestAClaimCrossesALineThatCollapsesInHeavyUse(t *testing.T) {
	slow.Timed(t)
	onASlowLine(t, "A", 3, func(s *slowLine) { s.collapse(56) })
}

// collapse slows the line while it carries 500 payments a second, shortly before a receiver accepts.
func (s *slowLine) collapse(kbits int) {
	deadline := time.Now().Add(10 * time.Second)
	offers := s.prize(deadline)
	time.AfterFunc(time.Until(deadline.Add(-2*time.Second)), func() { s.Rate(kbits) })
	s.stream(s.b, "B", "A", client.Atomic, 200*time.Millisecond, 100, deadline.Add(-500*time.Millisecond))
	s.t.Logf("C was paid %v after the receiver accepted", s.accept(offers, 1).Round(10*time.Millisecond))
}

// The line falls to a fourteenth of the slowest that C has stated. Its universal payment may be lost, and no atomic one.
func TestALineThatFallsBelowTheStatedSlowestCostsOnlyWhatWasAtStake(t *testing.T) {
	slow.Timed(t)
	onASlowLine(t, "A", 3, func(s *slowLine) {
		deadline := time.Now().Add(10 * time.Second)
		offers := s.prize(deadline)
		time.AfterFunc(time.Until(deadline.Add(-2*time.Second)), func() { s.Rate(4) })
		s.stream(s.b, "B", "A", client.Atomic, 200*time.Millisecond, 100, deadline.Add(-500*time.Millisecond))
		must(s.b.Batch(t.Context(), client.Batch{Accept: []string{offers[0].ID}}))
		t.Logf("the universal payment is %s", must(s.a.Wait(t.Context(), "A:1", "prize0")).State)
		s.Rate(100_000)
		time.Sleep(20 * time.Second)
		received, charged := must(s.a.Account(t.Context(), "A:2")).Available-1_000_000, 0
		for i := range 8 {
			charged += int(1_000_000 - must(s.b.Account(t.Context(), fmt.Sprint("B:", 2+i))).Available)
		}
		if received == 0 || charged != 3*int(received) {
			t.Errorf("C paid out %d atomic payments of 1, and was paid %d at 3 each", received, charged)
		}
	})
}
