package openpayments_test

import (
	"net/url"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/pocket"
)

// newNamedApp has a ledger A whose only customer is ada, who has no history.
func newNamedApp(t *testing.T) app {
	c := newApp(t)
	c.Stop("AB")
	c.Restart("A/wallet", func(w *pocket.Node) {
		c.Stop("A/0")
		l := c.Nodes["A/0"]
		l.Config.Ledger.Customers, w.Config.Wallet.Customers = 0, 0
		l.Config.Ledger.Accounts = append(l.Config.Ledger.Accounts, config.Account{Name: "ada", Owner: w.Config.Self().Identity()})
		c.Wipe("A/0")
		c.Wipe("A/wallet")
		c.Start("A/0")
		c.Start("AB")
	})
	return c
}

// revokeAndGoBack fails if a token without consent comes back with an old disk, or another does not outlive a restart.
func (c app) revokeAndGoBack() {
	ask := func() answer {
		return c.ask(c.a, object{"type": "incoming-payment", "actions": []string{"list"}}, nil).want(200)
	}
	use := func(grant answer) answer {
		return c.call("GET", c.a+"/incoming-payments?wallet-address="+url.QueryEscape(c.a+"/accounts/ada"), grant.at("access_token.value"), nil)
	}
	grant, other := ask(), ask()
	old := c.Backup("A/wallet")
	c.manage("DELETE", grant).want(204)
	c.Restart("A/wallet", nil)
	use(other).want(200)
	c.startWith(old)
	use(grant).want(401)
}

func TestAnOldDiskBringsBackNoTokenAtAWalletWithNoHistory(t *testing.T) {
	newNamedApp(t).revokeAndGoBack()
}
