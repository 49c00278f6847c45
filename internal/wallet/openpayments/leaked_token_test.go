package openpayments_test

import (
	"os"
	"strings"
	"testing"

	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
)

// The provider changes its token, which is the remedy for a leak. What was allowed with the old one must end with it.
func TestAGrantDoesNotOutliveTheTokenThatAllowedIt(t *testing.T) {
	c := newApp(t)
	grant := c.spender(nil)
	c.changeToken("A/wallet")
	if paid := c.pay(grant, c.quoteFor(100)); paid.status != 401 {
		t.Errorf("the grant still spends: %d %s", paid.status, paid.body)
	}
}

func TestNoDiskBringsBackWhatALeakedTokenAllowed(t *testing.T) {
	c := newApp(t)
	grant, pending := c.spender(nil), c.askToSpend(nil).want(200)
	reference := c.consent(pending, "A:1", "allow", "same-origin").want(303).redirected("interact_ref")
	old := c.Backup("A/wallet")
	c.changeToken("A/wallet")
	c.proceed(pending, reference).want(401)
	c.Restart("A/wallet", func(n *pocket.Node) { n.Disk = old })
	c.manage("POST", grant).want(404)
	c.proceed(pending, reference).want(401)

	anew := c.spender(nil)
	c.Restart("A/wallet", nil)
	c.spent(anew).want(200)
}

func TestTheLedgerBringsBackNoGrantThatAnEarlierTokenAllowed(t *testing.T) {
	c := newApp(t)
	grant, node := c.spender(nil), c.Nodes["A/wallet"].Config
	file := node.Resolve(node.Wallet.TokenFile)
	first, err := os.ReadFile(file)
	c.Check(err)
	c.changeToken("A/wallet")
	knowing := c.Backup("A/wallet")
	c.restartWith("A/wallet", memdisk.New())
	c.spent(grant).want(401)

	c.Check(os.WriteFile(file, first, 0o600))
	c.restartWith("A/wallet", knowing)
	c.spent(grant).want(401)
}

// Whoever has a key at a wallet address is that application. Bills stay open, though they no longer speak for their holder.
func TestAPublishedKeyDoesNotOutliveTheTokenThatPublishedIt(t *testing.T) {
	c := newApp(t)
	bill := c.bill(yen(100))
	c.changeToken("B/wallet")
	c.fetch(c.address+"/jwks.json").want(200, "keys=[]")
	c.fetch(bill).want(200, "relay.open=true")
}

func (c app) changeToken(wallet string) {
	c.Restart(wallet, func(n *pocket.Node) {
		c.Check(os.WriteFile(n.Config.Resolve(n.Config.Wallet.TokenFile), []byte(strings.Repeat("5a", 32)+"\n"), 0o600))
	})
}
