package attacks_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
)

// A merchant lists its offers ten times a second. Two accounts send it all the dust that they may, which it ignores.
func TestDustDoesNotDelayAMerchantThatListsItsOffers(t *testing.T) {
	slow.Timed(t)
	dustAMerchant(t, spec, "A:5", "A:6")
}

// One wallet has only so many payments under way, so this dust comes from two accounts at each of six.
func TestDustFromSixWalletsDoesNotDelayAMerchantThatListsItsOffers(t *testing.T) {
	bugs.Open(t, 415, bugs.Sometimes)
	slow.Timed(t)
	wide, senders := spec, []string{"A:5", "A:6"}
	for _, id := range []string{"V", "W", "X", "Y", "Z"} {
		ledger := fmt.Sprintf(`{"id": %q, "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 1000000, "trust": "all"},`, id)
		connector := fmt.Sprintf(`{"id": "C%s", "trust": "all", "accounts": {%[1]q: 0, "A": 100000000}, "pairs": [{"from": %[1]q, "to": "A", "rate": [1, 1], "fee": 0}]},`, id)
		wide = strings.NewReplacer(`"ledgers": [`, `"ledgers": [`+ledger, `"connectors": [`, `"connectors": [`+connector).Replace(wide)
		senders = append(senders, id+":5", id+":6")
	}
	dustAMerchant(t, wide, senders...)
}

func dustAMerchant(t *testing.T, spec string, senders ...string) {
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
	for _, sender := range senders {
		ledger, _, _ := strings.Cut(sender, ":")
		url, _, _ := n.API(ledger)
		c := ownConnections(url, must(must(n.Client(ledger)).Token(ctx, sender)))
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
