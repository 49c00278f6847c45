package attacks_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

// Nobody attacks. A payroll's receivers simply do not answer.
func TestManyPaymentsWithOneDeadlineAreRefundedInTime(t *testing.T) {
	bugs.Open(t, 3426, bugs.Sometimes)
	const payments, accounts = 25_000, 100
	n := start(t, strings.ReplaceAll(spec, `"customers": 10,`, `"customers": 100,`))
	ctx, a := t.Context(), must(n.Client("A"))
	deadline := time.Now().Add(time.Minute)
	events := must(a.Follow(ctx, client.Now))
	defer events.Close()
	for first := 0; first < payments; first += 250 {
		var orders []client.Order
		for i := first; i < first+250; i++ {
			orders = append(orders, client.Order{
				Key: fmt.Sprint(i), Sender: fmt.Sprint("A:", i%accounts), Receiver: fmt.Sprint("B:", i/accounts%accounts),
				Amount: 1, MaxCost: 3, Mode: client.Atomic, Deadline: deadline,
			})
		}
		for len(must(a.Batch(ctx, client.Batch{Orders: orders})).Orders) > 0 {
			if time.Sleep(time.Second); time.Now().After(deadline) {
				t.Skip("the wallet did not take them all in time")
			}
		}
	}
	ended, late, latest := map[string]bool{}, 0, time.Duration(0)
	for len(ended) < payments {
		if p := must(events.Next()).Payment; p.State.Final() && !ended[p.Key] {
			ended[p.Key] = true
			if latest = max(latest, p.Updated.Sub(deadline)); p.Updated.Sub(deadline) > refundBound {
				late++
			}
		}
	}
	if t.Logf("the last ended %v after its deadline", latest); late > 0 {
		t.Errorf("%d ended more than %v after their deadline", late, refundBound)
	}
}
