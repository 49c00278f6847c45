package api_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
)

// A customer leaves an offer unanswered, and turns automatic acceptance on for future ones.
func TestARestartDoesNotAcceptAnOfferFromBeforeTheChoice(t *testing.T) {
	bugs.Open(t, 57, bugs.Always)
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			n := pocket.New(t, local.Options{})
			order := client.Order{Key: "unwanted", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Deadline: time.Now().Add(time.Minute)}
			_, err := n.Wallet("A").Pay(t.Context(), order)
			n.Check(err)
			waiting := func() bool {
				offers, _ := n.Wallet("B").Offers(t.Context())
				return len(offers) == 1
			}
			n.Eventually("the offer", waiting)

			time.Sleep(time.Second) // Well beyond any clock's skew.
			n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", true))
			if restart {
				n.Restart("B/wallet", nil)
			}
			var p client.Payment
			n.Eventually("the offer to end, or to be shown again", func() bool {
				p, _ = n.Wallet("A").Payment(t.Context(), order.Sender, order.Key)
				return waiting() || p.State.Final()
			})
			if p.State == client.Paid {
				t.Error("the wallet signed for an offer that was made before the choice, and that its customer never accepted")
			}
		})
	}
}
