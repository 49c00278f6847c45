package openpayments_test

import (
	"testing"
	"time"

	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// A key at an account's own wallet address makes bills that are paid unasked. That must end with the token that published it.
func TestABillDoesNotSignOnTheWordOfALeakedToken(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	c.Check(c.Wallet("B").SetAutoAccept(c.Context(), "B:2", false))
	bill := c.as("B:2").bill(nil)
	c.changeToken("B/wallet")
	c = c.as("A:8")
	c.pay(c.spender(nil), c.quote(bill, "receiveAmount", yen(100)).want(201)).want(201)
	c.wantUnpaid(bill)
}

func (c app) wantUnpaid(bill string) {
	c.Helper()
	for range 20 {
		if time.Sleep(100 * time.Millisecond); c.fetch(bill).at("receivedAmount.value") != "0" {
			c.Fatal("the wallet signed for a customer who chose to be asked")
		}
	}
}

func TestABillDoesNotSignOnTheWordOfARevokedGrant(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	holder := c.Wallet("B")
	c.Check(holder.SetAutoAccept(t.Context(), "B:2", false))
	grant := c.allowedAtB("B:2", object{"type": "incoming-payment", "actions": []string{"create", "list-all"}, "identifier": c.receiver()})
	bill := c.call("POST", c.b+"/incoming-payments", grant, object{"walletAddress": c.receiver(), "incomingAmount": yen(100)}).want(201).at("id")
	old := c.Backup("B/wallet")
	grants, err := holder.Grants(t.Context(), "B:2")
	c.Check(err)
	c.Check(holder.RevokeGrant(t.Context(), "B:2", grants[0].ID))
	c.Restart("B/wallet", func(n *pocket.Node) { n.Disk = old })
	c.offer(bill, 100)
	c.wantUnpaid(bill)
}
