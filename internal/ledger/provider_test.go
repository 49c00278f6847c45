package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func administer(key string, act protocol.Act, account string) *protocol.Administer {
	return &protocol.Administer{Slot: slot("0", key), Account: account, Act: act}
}

// reopen has every replica start again from a checkpoint that has all that was done so far.
func (c *cluster) reopen() {
	for i := range 40 {
		c.member("wallet").ok(&protocol.Void{Slot: slot("9", fmt.Sprint(c.now, i)), Note: make([]byte, protocol.MaxNote)})
	}
	c.pass(time.Second)
	for _, h := range c.replicas {
		c.kill(h)
	}
	c.up()
}

func TestAFrozenAccountIsPaidAndCannotPay(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet, later := c.member("wallet"), c.now.Add(time.Hour)
	held := escrow(protocol.Universal, slot("1", "held"), "carol", later)
	wallet.ok(held)
	c.member("mallory").want(protocol.NotAuthorized, administer("a", protocol.Freeze, "1"))
	wallet.want(protocol.NotAuthorized, administer("a", protocol.Freeze, "carol"))
	wallet.ok(administer("a", protocol.Freeze, "1"))
	wallet.ok(administer("b", protocol.OpenAccount, "1"))
	c.reopen()

	wallet.want(protocol.AccountFrozen, escrow(protocol.Universal, slot("1", "new"), "carol", later))
	wallet.want(protocol.AccountFrozen, &protocol.Transfer{Slot: slot("1", "new"), Payee: "2", Amount: 1})
	wallet.want(protocol.AccountFrozen, administer("c", protocol.CloseAccount, "1"))
	wallet.ok(&protocol.Transfer{Slot: slot("2", "gift"), Payee: "1", Amount: 1})
	wallet.ok(held) // A repeat.
	wallet.ok(claim(held))
	c.wantBalance("1", opening+1-held.Amount, 0)

	wallet.ok(administer("d", protocol.Unfreeze, "1"))
	wallet.ok(administer("a", protocol.Freeze, "1")) // A late copy does nothing.
	wallet.ok(escrow(protocol.Universal, slot("1", "new"), "carol", later))
}

func TestAWalletOpensListsAndClosesItsOwnAccounts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet := c.member("wallet")
	wallet.ok(&protocol.Administer{Slot: slot("amina", "first"), Account: "amina"})
	wallet.want(protocol.Lookalike, administer("a", protocol.OpenAccount, "Amina"))
	wallet.want(protocol.NameTaken, administer("a", protocol.OpenAccount, colluders[0]))
	wallet.ok(&protocol.Transfer{Slot: slot("1", "in"), Payee: "amina", Amount: 5})
	wallet.want(protocol.NotEmpty, administer("a", protocol.CloseAccount, "amina"))
	wallet.ok(&protocol.Transfer{Slot: slot("amina", "out"), Payee: "1", Amount: 5})
	wallet.ok(administer("a", protocol.CloseAccount, "amina"))
	c.reopen()

	c.member("carol").want(protocol.UnknownAccount, escrow(protocol.Universal, slot("carol", "late"), "amina", c.now.Add(time.Hour)))
	c.member("carol").want(protocol.UnknownAccount, &protocol.GetBalance{Account: "amina"}) // Or a sender would blame the connector.
	c.member("carol").want(protocol.NotAuthorized, new(protocol.ListAccounts))
	page := wallet.ok(&protocol.ListAccounts{After: "98"}).(*protocol.Balances)
	if a := page.Accounts; len(a) != 2 || a[0].Account != "99" || a[1].Account != "amina" || a[1].Standing != protocol.Closed || page.More {
		t.Errorf("after 98 come %+v", page)
	}
	wallet.ok(administer("b", protocol.OpenAccount, "amina"))
	wallet.ok(&protocol.Transfer{Slot: slot("1", "again"), Payee: "amina", Amount: 5})
}

func TestPooledNamesShareMoneyAndKeepTheirOwnSlotsAndHistory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet, later := c.member("wallet"), c.now.Add(time.Hour)
	c.member("carol").want(protocol.NotAuthorized, &protocol.Pool{Account: "pool", Prefix: "254"})
	wallet.want(protocol.AccountExists, &protocol.Pool{Account: "1", Prefix: "254"})
	wallet.ok(&protocol.Pool{Account: "pool", Prefix: "254"})
	wallet.ok(&protocol.Pool{Account: "pool", Prefix: "254"})
	for _, taken := range []string{"7", "car", "25", "2547", "mi"} {
		wallet.want(protocol.AccountExists, &protocol.Pool{Account: "pool", Prefix: taken})
	}
	c.member("operator").want(protocol.AccountExists, &protocol.Open{Account: "2541", Owner: pub("mallory")})
	wallet.want(protocol.Unsupported, administer("a", protocol.Freeze, "2541"))

	one, two := escrow(protocol.Universal, slot("2541", "rent"), "carol", later), escrow(protocol.Universal, slot("2542", "rent"), "2543", later)
	wallet.want(protocol.InsufficientFunds, one)
	wallet.ok(&protocol.Transfer{Slot: slot("1", "fund"), Payee: "pool", Amount: 3 * one.Amount})
	wallet.ok(one)
	wallet.ok(two)
	c.reopen()

	c.wantBalance("pool", one.Amount, 2*one.Amount)
	wallet.ok(claim(one))
	wallet.ok(claim(two))
	c.reopen()
	c.wantBalance("pool", 2*one.Amount, 0)
	if page := wallet.ok(&protocol.History{Account: "2543"}).(*protocol.Page); len(page.Escrows) != 1 || page.Escrows[0].Payer != "2542" {
		t.Errorf("a pooled name's history is %+v", page.Escrows)
	}
}
