package attacks_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
)

// A merchant lists its offers ten times a second. Two accounts send it all the dust that they may, which it ignores.
func TestDustDoesNotDelayAMerchantThatListsItsOffers(t *testing.T) {
	n := start(t, spec)
	url, _, _ := n.API("A")
	a := must(n.Client("A"))
	ctx, stop := context.WithTimeout(t.Context(), 14*time.Second)
	var s siege
	defer s.work.Wait()
	defer stop()
	merchant := ownConnections(url, must(a.Token(ctx, "A:1")))
	go func() {
		for t.Context().Err() == nil {
			offers, _ := merchant.Offers(t.Context())
			for _, p := range offers {
				if p.Amount > 1 {
					go merchant.Accept(t.Context(), p.ID)
				}
			}
			time.Sleep(100 * time.Millisecond)
		}
	}()
	for _, sender := range []string{"A:5", "A:6"} {
		c := ownConnections(url, must(a.Token(ctx, sender)))
		s.repeat(ctx, 1, func() {
			var b client.Batch
			for i := range client.MaxBatch {
				b.Orders = append(b.Orders, client.Order{Key: fmt.Sprint(time.Now().UnixNano(), i), Sender: sender, Receiver: "A:1", Amount: 1, MaxCost: 1, Mode: client.Atomic})
			}
			_, _ = c.Batch(ctx, b)
		})
	}
	must(0, must(n.Client("B")).SetAutoAccept(ctx, "B:2", true))
	bystanders{t, ownConnections(url, must(a.Token(ctx, "A:0")))}.payUntil(ctx)
}
