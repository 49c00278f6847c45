package openpayments_test

import (
	"fmt"
	"path"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

// The merchant accepts each offer that its stream shows, as it must for its other payments.
func TestAMerchantThatAcceptsEveryOfferIsNotPaidTwiceForABill(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	sender, merchant := c.Wallet("A"), c.Wallet("B")
	c.Check(merchant.SetAutoAccept(t.Context(), "B:2", false))
	events, err := merchant.Events(t.Context(), client.Now)
	c.Check(err)
	defer events.Close()
	go func() {
		for e, err := events.Next(); err == nil; e, err = events.Next() {
			if e.Payment.State == client.Offered {
				_ = merchant.Accept(t.Context(), e.Payment.ID)
			}
		}
	}()
	bill, paid := c.bill(yen(100)), 0
	for i := range 100 {
		order := client.Order{Key: fmt.Sprint(i), Sender: "A:1", Receiver: "B:2", Amount: 100, MaxCost: 200, Memo: "open-payments/" + path.Base(bill)}
		_, err := sender.Pay(t.Context(), order)
		c.Check(err)
		p, err := sender.Wait(t.Context(), order.Sender, order.Key)
		if c.Check(err); p.State == client.Paid {
			paid++
		}
	}
	if paid != 1 {
		t.Errorf("the bill was paid in full %d times", paid)
	}
}
