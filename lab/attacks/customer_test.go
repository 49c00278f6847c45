package attacks_test

// No member is faulty. One customer, with only its own token, sends one-cent atomic payments to a second
// account that never answers, all with one deadline. It gets every cent back, and pays no fee.

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestOneCustomerDelaysEveryonesRefunds(t *testing.T) {
	slow.Timed(t)
	const dust = 300_000
	n := start(t, spec)
	ctx, a := t.Context(), must(n.Client("A"))
	url, _, _ := n.API("A")
	customer, began := client.New(url, must(a.Token(ctx, "A:5"))), time.Now()
	deadline := began.Add(100 * time.Second)
	for i := range 8 {
		o := client.Order{Key: fmt.Sprint(i), Sender: "A:0", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Atomic, Deadline: deadline.Add(time.Duration(i+1) * time.Second)}
		must(a.Pay(ctx, o))
	}
	sent := 0
	for key := 0; sent < dust && time.Until(deadline) > 10*time.Second; time.Sleep(150 * time.Millisecond) {
		var b client.Batch
		for range client.MaxBatch {
			key++
			b.Orders = append(b.Orders, client.Order{Key: fmt.Sprint(key), Sender: "A:5", Receiver: "A:6", Amount: 1, MaxCost: 1, Mode: client.Atomic, Deadline: deadline})
		}
		refusals := must(customer.Batch(ctx, b)).Orders
		for _, refusal := range refusals {
			if refusal.Code != string(protocol.Busy) {
				t.Fatalf("the dust is turned away, and not as busy: %v", refusal)
			}
		}
		sent += client.MaxBatch - len(refusals)
	}
	time.Sleep(2 * time.Second)
	held := must(customer.Account(ctx, "A:5")).Held
	t.Logf("the customer has %d cents held, after %v", held, time.Since(began).Round(time.Second))
	if held < int64(sent)*9/10 || held == 0 {
		t.Fatalf("the wallet took %d orders, and the attack has not set itself up", sent)
	}
	var worst time.Duration
	for i := range 8 {
		p := must(a.Wait(ctx, "A:0", fmt.Sprint(i)))
		hop := must(a.Trace(ctx, "A:0", fmt.Sprint(i))).Hops[0]
		for tries := 0; hop.SettledAt.IsZero() && tries < 20; tries++ {
			hop = must(a.Trace(ctx, "A:0", fmt.Sprint(i))).Hops[0]
		}
		if hop.SettledAt.IsZero() {
			t.Fatalf("another customer's escrow is %s", hop.State)
		}
		t.Logf("another customer's payment: %s %.2f s after its deadline", hop.State, hop.SettledAt.Sub(p.Deadline).Seconds())
		worst = max(worst, hop.SettledAt.Sub(p.Deadline))
	}
	if worst > refundBound {
		t.Errorf("PROMISE 4's bound is 0.9 s, and one customer made it %v", worst)
	}
}
