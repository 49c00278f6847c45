package attacks_test

// No member is faulty. One customer with two accounts tries to have its wallet avoid the cheaper
// of two connectors for everybody. Another customer would then pay the dearer one's fee.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

func TestTwoAccountsCannotFrameAConnector(t *testing.T) {
	slow.Timed(t) // A wallet rightly passes over a connector that is starved. TestTwoAccountsFloodsFrameNoConnector is this on virtual time.
	const dear = `"connectors": [{"id": "D", "trust": "all", "accounts": {"A": 0, "B": 100000000},
	 "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 50}]},`
	n := start(t, strings.Replace(spec, `"connectors": [`, dear, 1))
	a := must(n.Client("A"))
	url, _, _ := n.API("A")
	must(0, must(n.Client("B")).SetAutoAccept(t.Context(), "B:2", true))
	ctx, stop := context.WithTimeout(t.Context(), siegeTime)
	var s siege
	defer s.work.Wait()
	defer stop()
	// The connector takes only so many of a sender's escrows that expire in one second.
	deadline := time.Now().Add(15 * time.Second)
	for _, sender := range []string{"A:5", "A:6"} {
		customer := ownConnections(url, must(a.Token(ctx, sender)))
		o := client.Order{Sender: sender, Receiver: "B:6", Amount: 1, MaxCost: 3, Mode: client.Universal, Deadline: deadline}
		s.repeat(ctx, 1, func() {
			b := client.Batch{Orders: slices.Repeat([]client.Order{o}, client.MaxBatch)}
			for i := range b.Orders {
				b.Orders[i].Key = fmt.Sprint(time.Now().UnixNano(), " ", i)
			}
			_, _ = customer.Batch(ctx, b)
			time.Sleep(200 * time.Millisecond)
		})
	}
	costs := map[int64]int{}
	for i := 0; ctx.Err() == nil; i++ {
		o := client.Order{Key: fmt.Sprint(i), Sender: "A:0", Receiver: "B:2", Amount: 100, MaxCost: 200, Mode: client.Atomic}
		costs[must(a.Pay(t.Context(), o)).Cost]++
		time.Sleep(50 * time.Millisecond)
	}
	if costs[102] == 0 || len(costs) > 1 {
		t.Errorf("another customer's payments should all cost 102, and by cost they are %v", costs)
	}
}
