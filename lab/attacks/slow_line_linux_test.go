package attacks_test

// Nobody is hostile here. C's line to one ledger is slow, and a batch of payments from B to A crosses it while C has a universal
// payment from A to B to claim. If that ledger is A, the batch is ahead of the claim. If it is B, it is ahead of the news.

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/shaped"
	"example.com/relay/lab/testkit/slow"
)

// A slowLine is a network in which C reaches one ledger's replicas by a shaped line.
type slowLine struct {
	*shaped.Line
	t       *testing.T
	network *local.Network
	a, b    *client.Client
}

func onASlowLine(t *testing.T, ledger string, replicas int, body func(*slowLine)) {
	behindALine(t, []string{ledger + "/0", ledger + "/1", ledger + "/2"}, replicas, body)
}

// behindALine has C reach some nodes by the line, and all others at full speed.
func behindALine(t *testing.T, far []string, replicas int, body func(*slowLine)) {
	shaped.Run(t, []string{"C"}, far, func(line *shaped.Line) {
		network := strings.NewReplacer(
			`"replicas": 3`, fmt.Sprint(`"replicas": `, replicas),
			`{"A": 0, "B": 100000000}, "pairs": [`, `{"A": 100000000, "B": 100000000}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}, `,
		).Replace(spec)
		n := create(t, network, local.Options{AutoAccept: true, Host: line.Host})
		n.Launch = line.Launch
		run(t, n, "H")
		s := &slowLine{line, t, n, must(n.Client("A")), must(n.Client("B"))}
		must(0, s.b.SetAutoAccept(t.Context(), "B:1", false))
		body(s)
	})
}

// order makes universal payments from A that wait for their receiver, with the numbers from one up to another.
func (s *slowLine) order(from, to int, deadline time.Time) {
	var batch client.Batch
	for i := from; i < to; i++ {
		batch.Orders = append(batch.Orders, client.Order{
			Key: fmt.Sprint("prize", i), Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Universal, Deadline: deadline,
		})
	}
	must(s.a.Batch(s.t.Context(), batch))
}

// offers returns those that C has forwarded by a time.
func (s *slowLine) offers(at time.Time) []client.Payment {
	time.Sleep(time.Until(at))
	return must(s.b.OffersTo(s.t.Context(), "B:1"))
}

// accept takes the offers at one moment. It returns how long after that the last of their senders was charged, and so C was paid.
func (s *slowLine) accept(offers []client.Payment, orders int) time.Duration {
	var batch client.Batch
	for _, offer := range offers {
		batch.Accept = append(batch.Accept, offer.ID)
	}
	out, back := s.Queued()
	s.t.Logf("the router holds %d bytes from C, and %d for it", out, back)
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
	defer cancel()
	began := time.Now()
	must(s.b.Batch(ctx, batch))
	paid, last := 0, began
	for i := range orders {
		if p := must(s.a.Wait(ctx, "A:1", fmt.Sprint("prize", i))); p.State == client.Paid {
			paid++
			if p.Updated.After(last) {
				last = p.Updated
			}
		}
	}
	must(0, s.network.Err())
	received := int(must(s.b.Account(ctx, "B:1")).Available-1_000_000) / 100
	if received != len(offers) || paid != received {
		s.t.Fatalf("PROMISE 2 BROKEN: of %d offers, C paid out %d, and was paid for %d", len(offers), received, paid)
	}
	return last.Sub(began)
}

func TestAClaimCrossesAShapedLineInTime(t *testing.T) {
	slow.Timed(t)
	for _, kbits := range []int{56, 200} {
		for _, replicas := range []int{1, 3} {
			for _, way := range [][2]string{{"A", "claim"}, {"B", "news"}} {
				t.Run(fmt.Sprintf("%s-%dkbit-%dreplicas", way[1], kbits, replicas), func(t *testing.T) {
					onASlowLine(t, way[0], replicas, func(s *slowLine) { s.claimBehindABatch(kbits) })
				})
			}
		}
	}
}

func (s *slowLine) claimBehindABatch(kbits int) {
	s.Rate(kbits)
	deadline := time.Now().Add(9 * time.Second)
	s.order(0, 1, deadline)
	offers := s.offers(deadline.Add(-6 * time.Second))
	if len(offers) == 0 {
		s.t.Fatal("set-up: C did not forward")
	}
	var batch client.Batch
	for i := range 1000 {
		batch.Orders = append(batch.Orders, client.Order{Key: fmt.Sprint(i), Sender: fmt.Sprint("B:", 2+i%8), Receiver: "A:2", Amount: 1, MaxCost: 3, Mode: client.Atomic})
	}
	time.Sleep(time.Until(deadline.Add(-5 * time.Second)))
	must(s.b.Batch(s.t.Context(), batch))
	time.Sleep(time.Until(deadline.Add(-500 * time.Millisecond)))
	if out, back := s.Queued(); out+back == 0 {
		s.t.Error("set-up: the line is idle")
	}
	took := s.accept(offers, 1)
	s.t.Logf("C was paid %v after the receiver accepted", took.Round(10*time.Millisecond))
	if took > gapOf(must(s.network.Config("C")))/2 {
		s.t.Error("that is over half of its gap")
	}
}

// Payments with one deadline come at a pace that the line carries, and are then all accepted together. Their claims, or their
// news, would take longer than the gap. C last measured its line while that was fast.
func TestAConnectorTakesOnNoMoreClaimsThanItsLineCarries(t *testing.T) {
	slow.Timed(t)
	const steps, fast = 140, 100_000
	for kbits, each := range map[int]int{56: 2, 200: 7, fast: 7} {
		for _, way := range [][2]string{{"A", "claim"}, {"B", "news"}} {
			t.Run(fmt.Sprintf("%s-%dkbit", way[1], kbits), func(t *testing.T) {
				onASlowLine(t, way[0], 3, func(s *slowLine) {
					s.Rate(kbits)
					deadline := time.Now().Add(75 * time.Second)
					for i := range steps {
						time.Sleep(time.Until(deadline.Add(time.Duration(i-150) * 500 * time.Millisecond)))
						s.order(i*each, (i+1)*each, deadline)
					}
					offers := s.offers(deadline.Add(-time.Second))
					if len(offers) == 0 || kbits == fast && len(offers) < steps*each {
						t.Errorf("C has refused too many: it forwarded %d", len(offers))
					}
					took := s.accept(offers, steps*each)
					t.Logf("C forwarded %d, and was paid %v after the receiver accepted", len(offers), took.Round(10*time.Millisecond))
				})
			})
		}
	}
}
