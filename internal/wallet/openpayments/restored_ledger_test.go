package openpayments_test

import (
	"path"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/memdisk"
	"example.com/relay/lab/pocket"
	"example.com/relay/lab/slow"
	"example.com/relay/protocol"
)

// restore puts a ledger's backup in place as its guide says, and lets change do what it likes with the stopped wallet.
func (c app) restore(ledger string, backup *memdisk.Disk, change func(*pocket.Node)) {
	c.Restart(ledger+"/wallet", func(w *pocket.Node) {
		c.Stop("AB")
		c.Stop(ledger + "/0")
		c.Nodes[ledger+"/0"].Disk = backup
		c.Start(ledger + "/0")
		c.Start("AB")
		if change != nil {
			change(w)
		}
	})
}

func TestABillIsCountedAfterTheLedgerIsRestored(t *testing.T) {
	c := newApp(t)
	grant := c.spender(nil)
	sell := func(bill string) {
		c.outcome(grant, c.pay(grant, c.quote(bill, "receiveAmount", yen(100)))).want(200, "failed=false")
	}
	kept := c.bill(nil)
	sell(kept)
	c.awaitReceived(kept, "100")
	backup := c.Backup("B/0")
	for range 3 {
		lost := c.bill(nil)
		sell(lost)
		c.awaitReceived(lost, "100")
	}
	c.restore("B", backup, nil)
	bill := c.bill(nil)
	sell(bill)
	c.awaitReceived(bill, "100")
	c.fetch(kept).want(200, "receivedAmount.value=100")
}

// The wallet's disk goes back in time after its ledger has. Each alone is harmless.
func TestARevocationOutlivesARestoreAndThenAnOldDisk(t *testing.T) {
	for _, when := range []string{"before the restore", "after it"} {
		t.Run("revoked "+when, func(t *testing.T) {
			c := newApp(t)
			grant := c.spender(nil)
			old, backup := c.Backup("A/wallet"), c.Backup("A/0")
			c.outcome(grant, c.pay(grant, c.quoteFor(100)))
			revoke := func() {
				c.Check(c.Wallet("A").RevokeGrant(t.Context(), "A:1", path.Base(grant.at("access_token.manage"))))
			}
			if when == "before the restore" {
				revoke()
			}
			c.restore("A", backup, nil)
			if when == "after it" {
				revoke()
			}
			_, err := c.Wallet("A").Grants(t.Context(), "A:1")
			c.Check(err)
			c.Restart("A/wallet", func(w *pocket.Node) { w.Disk = old })
			c.pay(grant, c.quoteFor(100)).want(401)
		})
	}
}

func TestAGrantIsListedAfterARestoreAndThenAnOldDisk(t *testing.T) {
	c := newApp(t)
	pending := []answer{c.askToSpend(nil).want(200), c.askToSpend(nil).want(200)}
	allow := func(p answer) {
		c.proceed(p, c.consent(p, "A:1", "allow", "same-origin").want(303).redirected("interact_ref")).want(200)
	}
	wantBoth := func() {
		if listed, err := c.Wallet("A").Grants(t.Context(), "A:1"); err != nil || len(listed) != 2 {
			t.Fatalf("the holder is shown %d grants of 2: %v", len(listed), err)
		}
	}
	old, backup := c.Backup("A/wallet"), c.Backup("A/0")
	allow(pending[0])
	c.restore("A", backup, nil)
	allow(pending[1])
	wantBoth()
	c.Restart("A/wallet", func(w *pocket.Node) { w.Disk = old })
	wantBoth()
}

// Each large payment costs 55, and the grant allows 100.
func TestALimitOutlivesARestoreAndAnOldDisk(t *testing.T) {
	t.Run("the ledger has lost the first payment", func(t *testing.T) {
		c := newApp(t)
		grant := c.spender(object{"debitAmount": usd(100)})
		old, backup := c.Backup("A/wallet"), c.Backup("A/0")
		c.outcome(grant, c.pay(grant, c.quoteFor(53))).want(200, "failed=false")
		c.restore("A", backup, nil)
		c.pay(grant, c.quoteFor(53)).want(403, insufficient)
		c.Restart("A/wallet", func(w *pocket.Node) { w.Disk = old })
		c.pay(grant, c.quoteFor(53)).want(403, insufficient)
	})
	t.Run("the ledger has it under a number that the disk knows as another's", func(t *testing.T) {
		c := newApp(t)
		grant := c.spender(object{"debitAmount": usd(100)})
		older, backup := c.Backup("A/wallet"), c.Backup("A/0")
		c.outcome(grant, c.pay(grant, c.quoteFor(1))).want(200, "failed=false")
		old := c.Backup("A/wallet")
		c.restore("A", backup, func(w *pocket.Node) { w.Disk = older })
		c.outcome(grant, c.pay(grant, c.quoteFor(53))).want(200, "failed=false")
		c.Restart("A/wallet", func(w *pocket.Node) { w.Disk = old })
		c.pay(grant, c.quoteFor(53)).want(403, insufficient)
	})
}

// Two disks have each made a payment of 32 that the other lacks, and a third knows of neither.
func TestEveryDiskCountsEachPaymentOnceAfterARestore(t *testing.T) {
	c := newApp(t)
	grant := c.spender(object{"debitAmount": usd(100)})
	pay := func() { c.outcome(grant, c.pay(grant, c.quoteFor(30))).want(200, "failed=false") }
	neither, older, backup := c.Backup("A/wallet"), c.Backup("A/wallet"), c.Backup("A/0")
	pay()
	first, again := c.Backup("A/wallet"), c.Backup("A/wallet")
	c.restore("A", backup, func(w *pocket.Node) { w.Disk = older })
	pay()
	second := c.Backup("A/wallet")
	for _, disk := range []*memdisk.Disk{first, second, neither, again} {
		c.Restart("A/wallet", func(w *pocket.Node) { w.Disk = disk })
		c.spent(grant).want(200, "spentDebitAmount.value=64")
	}
	c.wantDebited(32) // The lost payment is not made again.
}

// The ledger and the disk go back together, and a later disk then has another act under the same number.
func TestATokenStaysEndedWhicheverOfTwoDisksEndedIt(t *testing.T) {
	for _, method := range []string{"POST", "DELETE"} {
		for _, lost := range []bool{true, false} {
			c := newApp(t)
			grant := c.spender(nil)
			c.spent(grant).want(200)
			var next answer
			act := func(end bool) {
				if end {
					next = c.manage(method, grant)
				} else {
					c.outcome(grant, c.pay(grant, c.quoteFor(1))).want(200)
				}
			}
			older, oldest, backup := c.Backup("A/wallet"), c.Backup("A/wallet"), c.Backup("A/0")
			act(lost)
			old := c.Backup("A/wallet")
			c.restore("A", backup, func(w *pocket.Node) { w.Disk = older })
			act(!lost)
			for _, disk := range []*memdisk.Disk{old, oldest} {
				c.Restart("A/wallet", func(w *pocket.Node) { w.Disk = disk })
				if c.spent(grant).want(401); method == "POST" {
					c.spent(next).want(200)
				}
			}
		}
	}
}

func TestAGrantIsListedThoughTheDiskKnowsItsPlaceAsAnothers(t *testing.T) {
	c := newApp(t)
	pending := []answer{c.askToSpend(nil).want(200), c.askToSpend(nil).want(200)}
	allow := func(p answer) {
		c.proceed(p, c.consent(p, "A:1", "allow", "same-origin").want(303).redirected("interact_ref")).want(200)
	}
	older, backup := c.Backup("A/wallet"), c.Backup("A/0")
	allow(pending[0])
	old := c.Backup("A/wallet")
	c.restore("A", backup, func(w *pocket.Node) { w.Disk = older })
	allow(pending[1])
	c.Restart("A/wallet", func(w *pocket.Node) { w.Disk = old })
	if listed, err := c.Wallet("A").Grants(t.Context(), "A:1"); err != nil || len(listed) != 2 {
		t.Errorf("the holder is shown %d grants of 2: %v", len(listed), err)
	}
}

// deafToPayments is a ledger that has yet to get round to any Prepare.
type deafToPayments struct {
	node.Core
	deaf *atomic.Bool
}

func (d deafToPayments) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok && d.deaf.Load() {
		if _, prepare := m.Body.(*protocol.Prepare); prepare {
			return
		}
	}
	d.Core.Step(now, from, input)
}

func TestAPaymentCountsThoughTheBackupHasOnlyItsAct(t *testing.T) {
	c := newApp(t)
	var deaf atomic.Bool
	c.Restart("A/0", func(l *pocket.Node) { l.Wrap = func(core node.Core) node.Core { return deafToPayments{core, &deaf} } })
	grant := c.spender(object{"debitAmount": usd(100)})
	old, quote := c.Backup("A/wallet"), c.quoteFor(53)
	deaf.Store(true)
	payment := c.pay(grant, quote).want(201)
	backup := c.Backup("A/0")
	deaf.Store(false)
	c.Restart("A/wallet", nil)
	c.outcome(grant, payment).want(200, "failed=false")
	c.restore("A", backup, nil)
	c.spent(grant).want(200, "spentDebitAmount.value=55")
	c.Restart("A/wallet", func(w *pocket.Node) {
		w.Disk = old
		w.Ahead.Store(int64(35 * time.Second)) // It is too late to send the payment again.
	})
	c.outcome(grant, payment).want(200, "failed=false")
	c.spent(grant).want(200, "spentDebitAmount.value=55")
}

// The ledger ends up with a payment that is older than those that it has lost, as from the tail of a former leader's log.
func TestABillCountsAPaymentFromTheTailOfASurvivorsLog(t *testing.T) {
	c := newApp(t)
	grant := c.spender(nil)
	sell := func(bill string) {
		c.outcome(grant, c.pay(grant, c.quote(bill, "receiveAmount", yen(100)))).want(200, "failed=false")
		c.awaitReceived(bill, "100")
	}
	kept, tail := c.bill(nil), c.bill(nil)
	sell(kept)
	shared, unaware := c.Backup("B/0"), c.Backup("B/wallet")
	sell(tail)
	survivor := c.Backup("B/0")
	c.restore("B", shared, func(w *pocket.Node) { w.Disk = unaware })
	for range 3 {
		sell(c.bill(nil))
	}
	c.restore("B", survivor, nil)
	c.awaitReceived(tail, "100")
	c.fetch(kept).want(200, "receivedAmount.value=100")
}

func TestABillOutlivesARestoreAndThenTheWalletsDisk(t *testing.T) {
	c := newApp(t)
	backup := c.Backup("B/0")
	bill := c.bill(yen(100))
	c.restore("B", backup, nil)
	c.fetch(bill).want(200)
	time.Sleep(time.Second) // Nothing shows when the ledger has been mended.
	c.restartWith("B/wallet", memdisk.New())
	c.fetch(bill).want(200)
}

func TestABillThatIsWrittenAgainIsNotOverpaid(t *testing.T) {
	c := newApp(t)
	backup := c.Backup("B/0")
	paid, open := c.bill(yen(100)), c.bill(yen(100))
	c.wantEnd(c.offer(paid, 100), client.Paid)
	c.awaitReceived(paid, "100")
	c.restore("B", backup, nil)
	c.wantEnd(c.offer(open, 50), client.Paid)
	time.Sleep(time.Second) // Nothing shows when the ledger has been mended.
	c.restartWith("B/wallet", memdisk.New())
	c.fetch(paid).want(200, "relay.open=false")
	c.fetch(open).want(200, "relay.due=50")
}

func TestAWithdrawalIsWrittenAgainOnceItsAccountIsReopened(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	without, accounts := c.Backup("A/0"), c.Nodes["A/0"].Config.Ledger.Accounts
	more := append(accounts, config.Account{Name: "ada", Owner: c.Nodes["A/wallet"].Config.Self().Identity()})
	c.Restart("A/0", func(l *pocket.Node) { c.Wipe("A/0"); l.Config.Ledger.Accounts = more })
	reopened := c.Backup("A/0")
	_, err := c.Wallet("A").PublishKey(c.Context(), "A:ada", "leaked", client.Key{Type: "OKP", Curve: "Ed25519", X: c.public()})
	c.Check(err)
	old := c.Backup("A/wallet")
	c.Check(c.Wallet("A").WithdrawKey(c.Context(), "A:ada", "leaked"))
	c.Nodes["A/0"].Config.Ledger.Accounts = accounts
	c.restore("A", without, nil)
	time.Sleep(time.Second) // The wallet mends what it can.
	c.Restart("A/0", func(l *pocket.Node) { l.Disk, l.Config.Ledger.Accounts = reopened, more })
	time.Sleep(12 * time.Second) // It looks for reopened accounts every 10 s.
	keys := c.a + "/accounts/ada/jwks.json"
	c.fetch(keys).want(200, "keys=[]")
	c.startWith(old)
	c.fetch(keys).want(200, "keys=[]")
}
