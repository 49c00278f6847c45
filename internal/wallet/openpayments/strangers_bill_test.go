package openpayments_test

import (
	"crypto/rand"
	"path"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

// B:2 has chosen to be asked, and has allowed no application anything. Another customer makes a bill in its name.
func TestAStrangersBillDoesNotSignForACustomerWhoChoseToBeAsked(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	c.Check(c.Wallet("B").SetAutoAccept(t.Context(), "B:2", false))
	grant := c.ask(c.b, object{"type": "incoming-payment", "actions": []string{"create"}}, nil)
	bill := c.call("POST", c.b+"/incoming-payments", grant.at("access_token.value"), object{"walletAddress": c.receiver()})
	if bill.status >= 400 && bill.status < 500 {
		return // To refuse the bill will do.
	}
	order := client.Order{Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 100, MaxCost: 200, Memo: "open-payments/" + path.Base(bill.want(201).at("id"))}
	_, err := c.Wallet("A").Pay(t.Context(), order)
	c.Check(err)
	time.Sleep(2 * time.Second)
	p, err := c.Wallet("A").Payment(t.Context(), order.Sender, order.Key)
	if c.Check(err); p.State == client.Paid {
		t.Error("B:2 was paid, and its signature is in a receipt, though it accepted nothing")
	}
}

// offer orders a payment of a bill to B:2, and returns its key.
func (c app) offer(bill string, amount int64) string {
	o := client.Order{Key: rand.Text(), Sender: "A:1", Receiver: "B:2", Amount: amount, MaxCost: 1000, Memo: "open-payments/" + path.Base(bill)}
	_, err := c.Wallet("A").Pay(c.Context(), o)
	c.Check(err)
	return o.Key
}

func (c app) wantEnd(key string, state client.State) {
	c.Helper()
	if p, err := c.Wallet("A").Wait(c.Context(), "A:1", key); p.State != state {
		c.Fatalf("want %s, got %+v, %v", state, p, err)
	}
}

func TestACustomerWhoChoseToBeAskedAnswersAStrangersBillItself(t *testing.T) {
	c := newApp(t)
	holder := c.Wallet("B")
	c.Check(holder.SetAutoAccept(t.Context(), "B:2", false))
	bill := c.bill(yen(100))
	keys := []string{c.offer(bill, 60), c.offer(bill, 70)}
	c.wantEnd(c.offer(bill, 101), client.Refunded) // What cannot fit is declined unasked.
	ids := map[int64]string{}
	c.Eventually("both offers", func() bool {
		offers, err := holder.Offers(t.Context())
		c.Check(err)
		for _, p := range offers {
			ids[p.Amount] = p.ID
		}
		return len(ids) == 2
	})
	result, err := holder.Batch(t.Context(), client.Batch{Accept: []string{ids[60], ids[70]}})
	if c.Check(err); len(result.Accept) != 1 || result.Accept[1] == nil {
		t.Errorf("the second would overpay the bill, and the refusals are %v", result.Accept)
	}
	c.wantEnd(keys[0], client.Paid)
	c.wantEnd(keys[1], client.Refunded)
	c.awaitReceived(bill, "60")
}

func TestABillThatItsHolderAllowedIsPaidUnasked(t *testing.T) {
	c := newApp(t)
	c.Check(c.Wallet("B").SetAutoAccept(t.Context(), "B:2", false))
	grant := c.allowedAtB("B:2", object{"type": "incoming-payment", "actions": []string{"create", "list-all"}, "identifier": c.receiver()})
	c.wantEnd(c.offer(c.call("POST", c.b+"/incoming-payments", grant, object{"walletAddress": c.receiver()}).want(201).at("id"), 1), client.Paid)
}

// allowedAtB returns the token of a grant that has an account's consent.
func (c app) allowedAtB(account string, access object) string {
	c.Helper()
	pending := c.ask(c.b, access, object{"interact": object{"start": []string{"redirect"}}}).want(200)
	c.consent(pending, account, "allow", "same-origin").want(200)
	return c.proceed(pending, "").want(200).at("access_token.value")
}
