package openpayments_test

import (
	"net/url"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

func TestBillsAndPaymentsEndWithTheirAccountsHolder(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	grant, open := c.spender(nil), c.bill(yen(100))
	c.outcome(grant, c.pay(grant, c.quoteFor(100))).want(200, "failed=false")
	for _, account := range []string{"A:1", "B:2"} {
		w := c.Wallet(account[:1])
		c.Eventually("its closing", func() bool {
			if a, _ := w.Account(t.Context(), account); a.Available > 0 {
				w.Withdraw(t.Context(), account, client.Cash{Key: client.NewKey(), Amount: a.Available})
			}
			result, err := w.ChangeAccounts(t.Context(), client.AccountChange{Action: client.Close, Accounts: []string{account}})
			return err == nil && len(result.Refused) == 0
		})
		if result, err := w.ChangeAccounts(t.Context(), client.AccountChange{Action: client.Reopen, Accounts: []string{account}}); err != nil || len(result.Refused) > 0 {
			t.Fatal(result.Refused, err)
		}
	}
	c.fetch(open).want(404)
	c.call("GET", c.a+"/outgoing-payments?wallet-address="+url.QueryEscape(c.sender()), c.spender(nil).at("access_token.value"), nil).want(200, "result=[]")
	c.fetch(c.bill(yen(100))).want(200)
}
