package openpayments_test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// restore puts a ledger's backup in place, in a new era, and lets change do what it likes with the stopped wallet.
func (c app) restore(ledger string, backup *memdisk.Disk, change func(*pocket.Node)) {
	c.Restart(ledger+"/wallet", func(w *pocket.Node) {
		c.Stop(ledger + "/0")
		c.Restore(ledger+"/0", backup)
		c.Start(ledger + "/0")
		if change != nil {
			change(w)
		}
	})
	c.confirm(ledger, "auto-accept", "freezes") // So that it is only Open Payments that keeps a bill from being paid.
}

func (c app) suspended(ledger string) (ids []string) {
	list, err := c.Wallet(ledger).Suspended(c.Context(), "")
	c.Check(err)
	for _, item := range list {
		ids = append(ids, item.ID)
	}
	return ids
}

func (c app) confirm(ledger string, ids ...string) {
	c.Helper()
	if found, err := c.Wallet(ledger).Confirm(c.Context(), ids...); err != nil || found != len(ids) {
		c.Fatalf("confirmed %d of %q: %v", found, ids, err)
	}
}

func (c app) confirmAll(ledger string) { c.confirm(ledger, c.suspended(ledger)...) }

func (c app) confirmKeys(ledger string) {
	for _, id := range c.suspended(ledger) {
		if strings.HasPrefix(id, "key/") {
			c.confirm(ledger, id)
		}
	}
}

func grantID(grant answer) string { return path.Base(grant.at("access_token.manage")) }

func (c app) revoke(grant answer) {
	c.Check(c.Wallet("A").RevokeGrant(c.Context(), "A:1", grantID(grant)))
}

func (c app) startWith(disk *memdisk.Disk) { c.restartWith("A/wallet", disk) }

func (c app) revokeAndRestore(disk func(old *memdisk.Disk) *memdisk.Disk) {
	grant := c.spender(nil)
	old, backup := c.Backup("A/wallet"), c.Backup("A/0")
	c.revoke(grant)
	c.restore("A", backup, func(w *pocket.Node) { w.Disk = disk(old) })
	c.spent(grant).want(401)
	c.manage("POST", grant).want(404)
}

func TestARevocationOutlivesTheLedgerAndTheDiskGoingBackTogether(t *testing.T) {
	newApp(t).revokeAndRestore(func(old *memdisk.Disk) *memdisk.Disk { return old })
}

func TestARevocationOutlivesARestoreBeforeAnEmptyDiskHasReadIt(t *testing.T) {
	newApp(t).revokeAndRestore(func(*memdisk.Disk) *memdisk.Disk { return memdisk.New() })
}

func TestAHolderConfirmsItsOwnGrantsAndKeysAfterARestore(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	own, other := c.as("A:1"), c.as("A:8")
	grant, unwanted := c.spender(object{"debitAmount": usd(250)}), c.spender(nil)
	asked := c.askToSpend(nil).want(200)
	c.outcome(grant, c.pay(grant, c.quoteFor(100))).want(200, "failed=false")
	c.Stop("A/0") // The wallet runs on.
	c.Restore("A/0", c.Backup("A/0"))
	c.Start("A/0")
	c.Eventually("the new era", func() bool { return c.spent(grant).status == 401 })
	c.Ready()
	c.LiftHalt("A")
	c.fetch(own.address+"/jwks.json").want(200, "keys=[]")
	c.consent(asked, "A:1", "allow", "same-origin").want(404)

	token, err := c.Wallet("A").Token(t.Context(), "A:1")
	c.Check(err)
	holder := client.New(strings.TrimSuffix(c.a, "/op"), token)
	list, err := holder.Suspended(t.Context(), "")
	if c.Check(err); len(list) != 3 || list[0].ID != "grant/"+grantID(grant) || !strings.Contains(list[0].Description, "spent 1.02 USD") || list[2].ID != "key/1.k" {
		t.Fatalf("the holder is shown %+v", list)
	}
	if grants, err := holder.Grants(t.Context(), "A:1"); err != nil || len(grants) != 2 || !grants[0].Suspended {
		t.Errorf("its grants are %+v: %v", grants, err)
	}
	if _, err := holder.Confirm(t.Context(), "key/8.k"); err == nil {
		t.Error("it confirmed another account's key")
	}
	if _, err := holder.Suspended(t.Context(), "A:8"); err == nil {
		t.Error("it listed another account's")
	}
	c.revoke(unwanted)
	if found, err := holder.Confirm(t.Context(), list[0].ID, list[1].ID, list[2].ID); err != nil || found != 2 {
		t.Errorf("it confirmed %d: %v", found, err)
	}

	c.startWith(memdisk.New())
	c.spent(unwanted).want(401)
	c.fetch(own.address+"/jwks.json").want(200, "keys.0.kid=k")
	c.fetch(other.address+"/jwks.json").want(200, "keys=[]")
	c.outcome(grant, c.pay(grant, c.quoteFor(100))).want(200, "failed=false")
	c.pay(grant, c.quoteFor(100)).want(403, insufficient)

	c.restore("A", c.Backup("A/0"), nil) // A confirmation is for one era.
	c.spent(grant).want(401)
}

func TestATokenThatWasRotatedInTheLostTimeStaysEnded(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	first := c.spender(nil)
	backup := c.Backup("A/0")
	second := c.manage("POST", first).want(200)
	c.spent(second).want(200)
	c.restore("A", backup, nil)
	c.confirmAll("A")
	c.spent(first).want(401)
	c.manage("POST", first).want(404)
	c.spent(second).want(200)
}

func TestAGrantThatWasRevokedStaysSoThoughAllIsConfirmedAfterARestore(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	byHolder, byClient, kept := c.spender(nil), c.spender(nil), c.spender(nil)
	backup := c.Backup("A/0")
	c.revoke(byHolder)
	c.manage("DELETE", byClient).want(204)
	c.restore("A", backup, nil)
	c.confirmAll("A")
	c.spent(byHolder).want(401)
	c.spent(byClient).want(401)
	c.spent(kept).want(200)
}

// Until the new token is used, the old one can be exchanged for it again.
func TestARestoreKeepsWhetherARotationCanBeRepeated(t *testing.T) {
	c := newApp(t)
	used, unused := c.spender(nil), c.spender(nil)
	next := c.manage("POST", used).want(200)
	backup := c.Backup("A/0")
	c.spent(next).want(200)
	unheard := c.manage("POST", unused).want(200)
	c.restore("A", backup, nil)
	c.confirmAll("A")
	c.manage("POST", used).want(404)
	c.spent(unused).want(401)
	c.manage("POST", unused).want(200, "access_token.value="+unheard.at("access_token.value"))
}

// This is what is left of bug 2418. No copy of the rotation survives, so the grant waits, and its holder can end it.
func TestATokenWhoseRotationIsLostEverywhereWaitsForItsHolder(t *testing.T) {
	c := newApp(t)
	first := c.spender(nil)
	backup := c.Backup("A/0")
	c.spent(c.manage("POST", first).want(200)).want(200)
	c.restore("A", backup, func(*pocket.Node) { c.Wipe("A/wallet") })
	c.spent(first).want(401)
	c.manage("POST", first).want(404)
	if listed := c.suspended("A"); !slices.Contains(listed, "grant/"+grantID(first)) {
		t.Errorf("it lists %q", listed)
	}
	c.revoke(first)
	c.confirmAll("A")
	c.spent(first).want(401)
}

func TestAWalletThatRunsThroughARestoreKeepsRotatedTokensEnded(t *testing.T) {
	c := newApp(t)
	first := c.spender(nil)
	backup := c.Backup("A/0")
	second := c.manage("POST", first).want(200)
	third := c.manage("POST", second).want(200)
	c.spent(third).want(200)
	c.Restart("A/0", func(*pocket.Node) { c.Restore("A/0", backup) })
	c.Eventually("the grant to be suspended", func() bool {
		list, _ := c.Wallet("A").Suspended(t.Context(), "A:1")
		return len(list) > 0
	})
	c.confirmAll("A")
	for _, ended := range []answer{first, second} {
		c.spent(ended).want(401)
		c.manage("POST", ended).want(404)
	}
	c.spent(c.manage("POST", third).want(200)).want(200)
}

func TestATokenFromTheLostTimeEndsEarlierOnesWhileItsGrantIsSuspended(t *testing.T) {
	c := newApp(t)
	first := c.spender(nil)
	backup := c.Backup("A/0")
	second := c.manage("POST", first).want(200)
	third := c.manage("POST", second).want(200)
	c.restore("A", backup, func(*pocket.Node) { c.Wipe("A/wallet") })
	c.spent(third).want(401)
	c.confirmAll("A")
	for _, ended := range []answer{first, second} {
		c.spent(ended).want(401)
		c.manage("POST", ended).want(404)
	}
	c.spent(c.manage("POST", third).want(200)).want(200)
}

// An application that is in use rotates its token every ten minutes, so most have one that the backup lacks.
func TestATokenFromTheLostTimeCanBeRotatedOnceItsGrantIsConfirmed(t *testing.T) {
	c := newApp(t)
	first, other := c.spender(nil), c.spender(nil)
	backup := c.Backup("A/0")
	second := c.manage("POST", first).want(200)
	third, others := c.manage("POST", second).want(200), c.manage("POST", other).want(200)
	c.restore("A", backup, func(*pocket.Node) { c.Wipe("A/wallet") })
	c.manage("POST", third).want(404)
	c.manage("DELETE", others).want(204)
	c.confirmAll("A")
	c.manage("POST", others).want(404)
	c.spent(other).want(401)

	c.spent(second).want(401)
	c.spent(third).want(401)
	token := third.at("access_token.value")
	for _, forged := range []string{others.at("access_token.value"), token + "0", strings.Replace(token, "~", "~0", 1)} {
		c.call("POST", third.at("access_token.manage"), forged, nil).want(404)
	}
	fourth := c.manage("POST", third).want(200)
	c.manage("POST", third).want(200, "access_token.value="+fourth.at("access_token.value"))
	c.spent(fourth).want(200)
	for _, ended := range []answer{first, second, third} {
		c.spent(ended).want(401)
		c.manage("POST", ended).want(404)
	}
}

func TestABillStaysClosedThoughARestoreUndidItsPay(t *testing.T) {
	c := newApp(t).as("A:8")
	part, whole := c.bill(yen(100)), c.bill(yen(100))
	backup := c.Backup("B/0")
	c.wantEnd(c.offer(part, 60), client.Paid)
	c.wantEnd(c.offer(whole, 100), client.Paid)
	c.awaitReceived(whole, "100")
	c.restore("B", backup, nil)
	c.wantEnd(c.offer(part, 40), client.Refunded)
	c.restartWith("B/wallet", memdisk.New())
	for _, bill := range []string{part, whole} {
		c.fetch(bill).want(200, "relay.open=false")
		c.quote(bill, "receiveAmount", yen(1)).want(400)
	}
}

func TestABillIsCountedAfterTheLedgerIsRestored(t *testing.T) {
	slow.Medium(t)
	c := newApp(t).as("A:8")
	grant := c.spender(nil)
	sell := func(bill string) {
		c.outcome(grant, c.pay(grant, c.quote(bill, "receiveAmount", yen(100)))).want(200, "failed=false")
	}
	kept := c.bill(yen(200))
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
	c.fetch(kept).want(200, "receivedAmount.value=100", "relay.inDoubt=true")
	c.confirmAll("B")
	c.wantEnd(c.offer(kept, 101), client.Refunded)
	sell(kept)
	c.awaitReceived(kept, "200")
}
