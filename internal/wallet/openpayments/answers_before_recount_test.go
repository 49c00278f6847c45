package openpayments_test

import (
	"net/url"
	"testing"

	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// A wallet that is back with an old disk may say "try again". It may not take back what it has said.
func TestOpenPaymentsOnAnOldDiskCatchesUpBeforeItAnswers(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	bill, reader, grant := c.bill(yen(100)), c.token(c.b, "incoming-payment", "read"), c.spender(nil)
	quote := c.quote(bill, "receiveAmount", nil)
	oldA, oldB := c.Backup("A/wallet"), c.Backup("B/wallet")
	paid := c.outcome(grant, c.pay(grant, quote)).want(200, "metadata.relay.state=paid", "sentAmount.value=102")
	c.awaitReceived(bill, "100")
	c.call("GET", bill, reader, nil).want(200, "completed=true")

	c.Restart("A/wallet", func(n *pocket.Node) { n.Disk = oldA })
	if now := c.call("GET", paid.at("id"), grant.at("access_token.value"), nil); now.status == 200 && now.at("metadata.relay.state") != "paid" {
		t.Errorf("the sender was told paid, and is now told %s, with %s sent", now.at("metadata.relay.state"), now.at("sentAmount.value"))
	}

	c.Stop("B/wallet")
	c.Stop("B/0") // The ledger is slower to come back than the wallet.
	c.Nodes["B/wallet"].Disk = oldB
	c.Start("B/wallet")
	var now answer
	c.Eventually("an answer", func() bool { now = c.call("GET", bill, reader, nil); return now.status != 0 })
	if now.status == 200 && now.at("completed") != "true" {
		t.Errorf("the merchant was told that its bill is paid in full, and is now told completed=%s, with %s received", now.at("completed"), now.at("receivedAmount.value"))
	}

	c.Start("B/0")
	c.awaitReceived(bill, "100") // The control: both do come right.
	c.outcome(grant, paid.asCreated()).want(200, "metadata.relay.state=paid")
}

func (a answer) asCreated() answer { a.status = 201; return a }

// One grant made the payment, and another, whose own acts say nothing of it, reads it.
func TestAnotherGrantSeesAPaymentThatAnOldDiskLacks(t *testing.T) {
	c := newApp(t)
	grant, reader, quote := c.spender(nil), c.spender(nil).at("access_token.value"), c.quoteFor(100)
	old := c.Backup("A/wallet")
	paid := c.outcome(grant, c.pay(grant, quote)).at("id")
	c.Restart("A/wallet", func(n *pocket.Node) { n.Disk = old })
	c.call("GET", c.a+"/outgoing-payments?wallet-address="+url.QueryEscape(c.sender()), reader, nil).
		want(200, "result.0.id="+paid, "result.0.metadata.relay.state=paid")
}
