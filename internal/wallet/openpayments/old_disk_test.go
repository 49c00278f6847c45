package openpayments_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func (c app) restartWith(wallet string, disk *memdisk.Disk) {
	c.Restart(wallet, func(n *pocket.Node) { n.Disk = disk })
}

func TestAnOldDiskBringsBackNoKeyThatWasWithdrawnOrReplaced(t *testing.T) {
	slow.Test(t)
	var successor app
	withdraw := func(c app) { c.Check(c.Wallet("A").WithdrawKey(c.Context(), "A:8", "k")) }
	for name, end := range map[string]func(app){
		"withdrawn":                         withdraw,
		"replaced":                          func(c app) { successor = c.as("A:8") },
		"withdrawn while the disk was away": func(c app) { c.restartWith("A/wallet", memdisk.New()); withdraw(c) },
		"withdrawn before a restore": func(c app) {
			backup := c.Backup("A/0")
			withdraw(c)
			c.restore("A", backup, nil)
			_, err := c.Wallet("A").Confirm(c.Context(), "key/7.k")
			c.Check(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newApp(t).as("A:8").as("A:8").as("A:8")
			other := c.as("A:7")
			grant, quote := c.spender(nil), c.quoteFor(100)
			old := c.Backup("A/wallet")
			end(c)
			c.restartWith("A/wallet", old)
			c.pay(grant, quote).want(401)
			if keys := c.fetch(c.address + "/jwks.json"); name == "replaced" {
				keys.want(200, "keys.0.x="+successor.public(), "keys.1=<nil>")
			} else {
				keys.want(200, "keys=[]")
			}

			anew := c.as("A:8")
			c.Restart("A/wallet", nil)
			anew.token(c.a, "quote", "create")
			other.token(c.a, "quote", "create")
		})
	}
}

func (c app) public() string {
	return base64.RawURLEncoding.EncodeToString(c.key.Public().(ed25519.PublicKey))
}

// afterEachLoss runs a test with a wallet that loses its disk in each way. lose brings about the loss.
func afterEachLoss(t *testing.T, ledger string, test func(c app, lose func())) {
	for _, loss := range []string{"an old disk", "an empty disk", "a restore and then an empty disk"} {
		t.Run(loss, func(t *testing.T) {
			c := newApp(t)
			disk := c.Backup(ledger + "/wallet")
			test(c, func() {
				if strings.Contains(loss, "restore") {
					c.restore(ledger, c.Backup(ledger+"/0"), nil)
					c.confirmAll(ledger)
				}
				if strings.Contains(loss, "empty") {
					disk = memdisk.New()
				}
				c.restartWith(ledger+"/wallet", disk)
			})
		})
	}
}

func TestAKeyOutlivesTheWalletsDisk(t *testing.T) {
	slow.Test(t)
	afterEachLoss(t, "A", func(c app, lose func()) {
		c = c.as("A:8").as("A:8")
		long := strings.Repeat("<", 512)
		for _, id := range []string{"withdrawn", long} {
			_, err := c.Wallet("A").PublishKey(c.Context(), "A:8", id, client.Key{Type: "OKP", Curve: "Ed25519", X: c.public()})
			c.Check(err)
		}
		c.Check(c.Wallet("A").WithdrawKey(c.Context(), "A:8", "withdrawn"))
		lose()
		c.token(c.a, "quote", "create")
		keys := c.fetch(c.address+"/jwks.json").want(200, "keys.2=<nil>")
		if keys.at("keys.0.kid") != long {
			keys.want(200, "keys.1.kid="+long)
		}

		c.changeToken("A/wallet")
		c.restartWith("A/wallet", memdisk.New())
		c.fetch(c.address+"/jwks.json").want(200, "keys=[]")
	})
}

func TestAGrantWithConsentOutlivesTheWalletsDisk(t *testing.T) {
	slow.Test(t)
	afterEachLoss(t, "A", func(c app, lose func()) {
		revoked, first := c.spender(nil), c.spender(object{"debitAmount": usd(250)})
		c.manage("DELETE", revoked).want(204)
		quote := c.quoteFor(100)
		paid := c.outcome(first, c.pay(first, quote))
		grant := c.manage("POST", first).want(200)
		lose()

		c.pay(grant, quote).want(201, "id="+paid.at("id"), "grantSpentDebitAmount.value=102")
		c.spent(first).want(401)
		c.spent(revoked).want(401)
		c.outcome(grant, c.pay(grant, c.quoteFor(100))).want(200, "failed=false")
		c.pay(grant, c.quoteFor(100)).want(403, insufficient)
	})
}

// The grant must be listed though its client has not been heard from, since it can spend.
func TestAHolderListsAndRevokesAGrantThatTheDiskLost(t *testing.T) {
	slow.Test(t)
	afterEachLoss(t, "A", func(c app, lose func()) {
		grant := c.spender(nil)
		lose()
		listed, err := c.Wallet("A").Grants(c.Context(), "A:1")
		if err != nil || len(listed) != 1 {
			c.Fatalf("listed %v: %v", listed, err)
		}
		c.restartWith("A/wallet", memdisk.New())
		c.Check(c.Wallet("A").RevokeGrant(c.Context(), "A:1", listed[0].ID))
		c.restartWith("A/wallet", memdisk.New())
		c.spent(grant).want(401)
	})
}

func TestABillsMetadataOutlivesTheWalletsDisk(t *testing.T) {
	c := newApp(t).as("A:8")
	token := c.token(c.b, "incoming-payment", "create")
	bill := func(order string) string {
		return c.call("POST", c.b+"/incoming-payments", token, object{"walletAddress": c.receiver(), "metadata": object{"order": order}}).want(201).at("id")
	}
	short, long := bill("7"), bill(strings.Repeat("7", 4000))
	c.restartWith("B/wallet", memdisk.New())
	token = c.token(c.b, "incoming-payment", "read")
	c.call("GET", short, token, nil).want(200, "metadata.order=7")
	c.call("GET", long, token, nil).want(200, "metadata.order="+strings.Repeat("7", 4000))
}

func TestAPaymentsMetadataOutlivesTheWalletsDisk(t *testing.T) {
	c := newApp(t)
	grant := c.spender(nil)
	short := c.outcome(grant, c.pay(grant, c.quoteFor(100)))
	body := object{"walletAddress": c.sender(), "quoteId": c.quoteFor(100).at("id"), "metadata": object{"ours": strings.Repeat("7", 4000)}}
	c.outcome(grant, c.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), body)).want(200, "failed=false")
	c.restartWith("A/wallet", memdisk.New())
	c.call("GET", short.at("id"), grant.at("access_token.value"), nil).want(200, "metadata.ours=kept")
}

func TestAnOldDiskBringsBackNoTokenWithoutConsent(t *testing.T) {
	slow.Test(t)
	for name, end := range map[string]struct {
		method   string
		status   int
		restored bool
	}{"rotated": {"POST", 200, false}, "revoked": {"DELETE", 204, false}, "revoked before a restore": {"DELETE", 204, true}} {
		t.Run(name, func(t *testing.T) {
			c := newApp(t)
			ask := func() answer {
				return c.ask(c.b, object{"type": "incoming-payment", "actions": []string{"list"}}, nil).want(200)
			}
			use := func(grant answer) answer {
				return c.call("GET", c.b+"/incoming-payments?wallet-address="+url.QueryEscape(c.receiver()), grant.at("access_token.value"), nil)
			}
			grant, other := ask(), c.manage("POST", ask()).want(200)
			old, backup := c.Backup("B/wallet"), c.Backup("B/0")
			c.manage(end.method, grant).want(end.status)
			if end.restored {
				c.restore("B", backup, nil)
				c.confirmKeys("B")
			}
			c.Restart("B/wallet", nil)
			use(other).want(map[bool]int{false: 200, true: 401}[end.restored]) // A restore ends them all.

			c.restartWith("B/wallet", old)
			use(grant).want(401)
			anew := ask()
			c.Restart("B/wallet", nil)
			use(anew).want(200)
		})
	}
}

func TestABillDoesNotSignOnTheWordOfAWithdrawnKey(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	c.Check(c.Wallet("B").SetAutoAccept(t.Context(), "B:2", false))
	bill := c.as("B:2").bill(nil)
	old := c.Backup("B/wallet")
	c.Check(c.Wallet("B").WithdrawKey(t.Context(), "B:2", "k"))
	c.restartWith("B/wallet", old)
	c.offer(bill, 100)
	c.wantUnpaid(bill)
}

// Each bill is first met in a different way.
func TestABillThatWasCompletedByHandStaysSoOnAnOldDisk(t *testing.T) {
	slow.Test(t)
	for _, restored := range []bool{false, true} {
		c := newApp(t)
		token := c.token(c.b, "incoming-payment", "complete", "read", "list")
		open, offered, fetched, read, listed := c.bill(yen(100)), c.bill(yen(100)), c.bill(nil), c.bill(nil), c.bill(nil)
		old, backup := c.Backup("B/wallet"), c.Backup("B/0")
		for _, bill := range []string{offered, fetched, read, listed} {
			c.call("POST", bill+"/complete", token, nil).want(200, "completed=true")
		}
		if restored {
			c.restore("B", backup, nil)
			_, err := c.Wallet("B").Confirm(t.Context(), "bill/"+path.Base(open))
			c.Check(err)
			c.confirmKeys("B")
			token = c.token(c.b, "incoming-payment", "read", "list")
		}
		closed := map[bool]string{false: "completed=true", true: "relay.inDoubt=true"}[restored]
		c.restartWith("B/wallet", old)
		c.wantEnd(c.offer(offered, 100), client.Refunded)
		c.fetch(fetched).want(200, "relay.open=false")
		c.call("GET", read, token, nil).want(200, closed)
		c.call("GET", c.b+"/incoming-payments?wallet-address="+url.QueryEscape(c.receiver()), token, nil).
			want(200, "result.0.id="+listed, "result.0."+closed, "result.4.completed=false", "result.4.relay=<nil>")
		c.wantEnd(c.offer(open, 100), client.Paid)
	}
}

func TestABillOutlivesTheWalletsDisk(t *testing.T) {
	slow.Medium(t)
	for _, empty := range []bool{false, true} {
		c := newApp(t).as("A:8")
		disk := c.Backup("B/wallet")
		if empty {
			disk = memdisk.New()
		}
		paid, half, closed := c.bill(yen(100)), c.bill(yen(100)), c.bill(nil)
		c.wantEnd(c.offer(paid, 100), client.Paid)
		c.wantEnd(c.offer(half, 50), client.Paid)
		c.call("POST", closed+"/complete", c.token(c.b, "incoming-payment", "complete"), nil).want(200)
		c.restartWith("B/wallet", disk)

		c.call("GET", paid, c.token(c.b, "incoming-payment", "read"), nil).
			want(200, "completed=true", "incomingAmount.value=100", "receivedAmount.value=100")
		c.fetch(closed).want(200, "relay.open=false")
		c.wantEnd(c.offer(half, 51), client.Refunded)
		c.wantEnd(c.offer(half, 50), client.Paid)
		c.awaitReceived(half, "100")
		c.fetch(half + "x").want(404)
	}
}

func TestACompletionIsNotTakenForABillsTerms(t *testing.T) {
	c := newApp(t)
	bill := c.bill(nil)
	c.call("POST", bill+"/complete", c.token(c.b, "incoming-payment", "complete"), nil).want(200)
	c.fetch(bill + "%20completed").want(404)
	c.wantEnd(c.offer(bill+" completed", 100), client.Refunded)
}

func TestBillsLeaveNoEmptyPagesInAnAccountsHistory(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	c.wantEnd(c.offer(c.bill(nil), 100), client.Paid)
	token := c.token(c.b, "incoming-payment", "create", "complete")
	var all sync.WaitGroup
	for range 10 {
		all.Go(func() {
			for range customer.PageSize / 20 {
				bill := c.call("POST", c.b+"/incoming-payments", token, object{"walletAddress": c.receiver()}).want(201).at("id")
				c.call("POST", bill+"/complete", token, nil).want(200)
			}
		})
	}
	all.Wait()
	if page, err := c.Wallet("B").History(t.Context(), "B:2", 0); err != nil || len(page.Events) != 1 {
		t.Errorf("the first page lacks the account's one payment: %+v, %v", page, err)
	}
}

func TestAllThatOpenPaymentsConfirmedOutlivesTheWalletsDisk(t *testing.T) {
	c := newApp(t).as("A:8")
	old := c.Backup("B/wallet")
	token, other := c.token(c.b, "incoming-payment", "create", "list"), c.as("B:7")
	c.call("POST", c.b+"/incoming-payments", token, object{"walletAddress": c.receiver(), "metadata": object{"order": "7"}}).want(201)
	c.restartWith("B/wallet", old)
	c.call("GET", c.b+"/incoming-payments?wallet-address="+url.QueryEscape(c.receiver()), token, nil).want(200, "result.0.metadata.order=7")
	c.fetch(other.address+"/jwks.json").want(200, "keys.0.kid=k")
}
