package openpayments_test

import (
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestALostPaymentToAPooledAccountCountsAgainstItsGrant(t *testing.T) {
	slow.Medium(t)
	c, core := newPooledApp(t)
	c.payer = "1"
	quote := func() answer {
		return c.quote(c.billAt(c.a+"/accounts/2542", usd(100)), "receiveAmount", nil).want(201)
	}
	grant, backup := c.spender(object{"debitAmount": usd(100)}), c.Backup("A/0")
	lost := c.outcome(grant, c.pay(grant, quote())).want(200, "failed=false")
	c.Eventually("the posting", func() bool { return core.Account("2542").Balance == 100 })
	c.restore("A", backup, nil)
	c.confirmAll("A")
	c.patiently(func() answer { return c.read(grant, lost) }).want(410, "error.code=already_paid")
	c.patiently(func() answer { return c.pay(grant, quote()) }).want(403, insufficient)
}
