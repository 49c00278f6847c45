package openpayments_test

import "testing"

func TestAnOrdinaryAccountsGrantDoesNotPayThePoolAgainAfterARestore(t *testing.T) {
	c, core := newPooledApp(t)
	c.payer = "1"
	quote := func() answer {
		return c.quote(c.billAt(c.a+"/accounts/2542", usd(100)), "receiveAmount", nil).want(201)
	}
	grant := c.spender(object{"debitAmount": usd(100)})
	backup := c.Backup("A/0")
	c.outcome(grant, c.pay(grant, quote())).want(200, "failed=false")
	c.Eventually("the posting", func() bool { return core.Account("2542").Balance == 100 })
	c.restore("A", backup, nil)
	c.confirmAll("A")
	second := quote()
	c.patiently(func() answer { return c.pay(grant, second) }).want(403, insufficient)
}
