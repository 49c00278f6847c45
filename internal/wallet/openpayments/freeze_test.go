package openpayments_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func TestNoGrantSpendsFromAFrozenAccountEvenAfterARestore(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	grant := c.spender(nil)
	quote, backup := c.quoteFor(100), c.Backup("A/0")
	freeze := func() {
		_, err := c.Wallet("A").ChangeAccounts(t.Context(), client.AccountChange{Action: client.Freeze, Accounts: []string{"A:1"}})
		c.Check(err)
	}
	freeze()
	c.outcome(grant, c.pay(grant, quote)).want(200, "failed=true")
	c.wantDebited(0)

	c.Restart("A/0", func(*pocket.Node) { c.Restore("A/0", backup) })
	for _, id := range c.suspended("A") {
		if id != "freezes" {
			c.confirm("A", id)
		}
	}
	halted := c.pay(grant, c.quoteFor(100))
	freeze()
	c.confirm("A", "freezes")
	c.outcome(grant, halted).want(200, "failed=true")
	c.wantDebited(0)
}
