package openpayments_test

import (
	"bytes"
	"net/url"
	"path"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/memdisk"
	"example.com/relay/lab/pocket"
	"example.com/relay/lab/slow"
	"example.com/relay/protocol"
)

func (c app) revoke(grant answer) {
	c.Check(c.Wallet("A").RevokeGrant(c.Context(), "A:1", path.Base(grant.at("access_token.manage"))))
}

// grantsListed is how many the holder is shown. They have all been compared with the ledger by then.
func (c app) grantsListed() int {
	listed, err := c.Wallet("A").Grants(c.Context(), "A:1")
	c.Check(err)
	return len(listed)
}

func (c app) startWith(disk *memdisk.Disk) {
	c.Restart("A/wallet", func(w *pocket.Node) { w.Disk = disk })
}

// actSpy is a ledger that says when it is given an act of account 1.
type actSpy struct {
	node.Core
	given *atomic.Bool
}

func (a actSpy) Step(now protocol.Instant, from string, input any) {
	a.Core.Step(now, from, input)
	if m, ok := input.(*protocol.Request); ok {
		if void, ok := m.Body.(*protocol.Void); ok && void.Payer == "1" && bytes.Contains(void.Note, []byte(`"At"`)) {
			a.given.Store(true)
		}
	}
}

// The backup lacks the account 0a, whose grants are read before those of account 1.
func TestAnAccountThatTheBackupLacksStopsNoOtherFromBeingMended(t *testing.T) {
	c := newApp(t)
	backup, ledger := c.Backup("A/0"), c.Nodes["A/0"].Config.Ledger
	accounts := ledger.Accounts
	c.Restart("A/0", func(l *pocket.Node) {
		c.Wipe("A/0")
		l.Config.Ledger.Accounts = append(accounts, config.Account{Name: "0a", Owner: c.Nodes["A/wallet"].Config.Self().Identity()})
	})
	access := object{"type": "outgoing-payment", "actions": []string{"create"}, "identifier": c.a + "/accounts/0a"}
	c.consent(c.ask(c.a, access, object{"interact": object{"start": []string{"redirect"}}}).want(200), "A:0a", "allow", "same-origin").want(200)
	grant := c.spender(nil)
	old := c.Backup("A/wallet")
	c.revoke(grant)
	var given atomic.Bool
	c.Restart("A/wallet", func(*pocket.Node) {
		c.Stop("A/0")
		l := c.Nodes["A/0"]
		l.Disk, l.Config.Ledger.Accounts = backup, accounts
		l.Wrap = func(core node.Core) node.Core { return actSpy{core, &given} }
		c.Start("A/0")
	})
	c.Eventually("the revocation is written again", given.Load)
	c.grantsListed()
	c.startWith(old)
	c.spent(grant).want(401)
}

func TestAQuoteIsPaidOnceThoughItsGrantWasRevokedBeforeARestore(t *testing.T) {
	c := newApp(t)
	first, second, quote := c.spender(nil), c.spender(nil), c.quote(c.bill(nil), "debitAmount", usd(55)).want(201)
	c.spent(second).want(200)
	old, backup := c.Backup("A/wallet"), c.Backup("A/0")
	c.outcome(first, c.pay(first, quote)).want(200, "failed=false")
	c.revoke(first)
	c.restore("A", backup, nil)
	c.grantsListed()
	c.startWith(old)
	c.pay(second, quote).want(409)
	c.spent(first).want(401)
}

// The busy disk knows more acts than the ledger has, and an older token.
func TestARotatedTokenStaysDeadAfterTwoRestores(t *testing.T) {
	c := newApp(t)
	grant := c.spender(nil)
	c.spent(grant).want(200)
	oldest, backup, again := c.Backup("A/wallet"), c.Backup("A/0"), c.Backup("A/0")
	rotated := c.manage("POST", grant).want(200)
	for range 4 {
		c.outcome(rotated, c.pay(rotated, c.quoteFor(1))).want(200)
	}
	busy := c.Backup("A/wallet")
	c.restore("A", backup, func(w *pocket.Node) { w.Disk = oldest })
	current := c.manage("POST", c.manage("POST", grant).want(200)).want(200)
	c.restore("A", again, nil)
	c.spent(current).want(200)
	c.startWith(busy)
	c.spent(rotated).want(401)
	c.spent(current).want(200)
}

// goBack puts a backup of A's ledger in place under a wallet that runs on.
func (c app) goBack(backup *memdisk.Disk) {
	c.grantsListed()
	c.Restart("A/0", func(l *pocket.Node) { l.Disk = backup })
}

func TestALedgerThatGoesBackUnderItsWalletLeavesNoGapInActs(t *testing.T) {
	c := newApp(t)
	grant := c.spender(nil)
	c.spent(grant).want(200)
	old, backup := c.Backup("A/wallet"), c.Backup("A/0")
	rotated := c.manage("POST", grant).want(200)
	c.spent(rotated).want(200)
	c.goBack(backup)
	c.revoke(grant)
	c.Restart("A/wallet", nil)
	c.grantsListed()
	c.startWith(old)
	c.spent(grant).want(401)
	c.spent(rotated).want(401)
}

func TestALedgerThatGoesBackUnderItsWalletLeavesNoGapInTheRoll(t *testing.T) {
	c := newApp(t)
	pending := c.askToSpend(nil).want(200)
	old, backup := c.Backup("A/wallet"), c.Backup("A/0")
	c.spender(nil)
	c.goBack(backup)
	c.proceed(pending, c.consent(pending, "A:1", "allow", "same-origin").want(303).redirected("interact_ref")).want(200)
	if c.startWith(old); c.grantsListed() != 1 {
		t.Error("the holder is not shown the grant")
	}
}

func TestARevocationOutlivesTheLedgerAndTheDiskGoingBackTogether(t *testing.T) {
	bugs.Open(t, 642, bugs.Always)
	c := newApp(t)
	grant := c.spender(nil)
	old, backup := c.Backup("A/wallet"), c.Backup("A/0")
	c.revoke(grant)
	c.restore("A", backup, func(w *pocket.Node) { w.Disk = old })
	c.spent(grant).want(401)
}

func (c app) publish(id string) {
	_, err := c.Wallet("A").PublishKey(c.Context(), "A:1", id, client.Key{Type: "OKP", Curve: "Ed25519", X: c.public()})
	c.Check(err)
}

func (c app) withdraw(id string) { c.Check(c.Wallet("A").WithdrawKey(c.Context(), "A:1", id)) }

func (c app) serves(id string) bool {
	return bytes.Contains(c.fetch(c.sender()+"/jwks.json").want(200).body, []byte(`"`+id+`"`))
}

func TestAWithdrawalOutlivesALostDiskAndThenARestore(t *testing.T) {
	c := newApp(t)
	c.publish("leaked")
	backup := c.Backup("A/0")
	c.withdraw("leaked")
	c.publish("fresh")
	c.Restart("A/wallet", func(*pocket.Node) { c.Wipe("A/wallet") })
	c.serves("fresh")
	if c.restore("A", backup, nil); c.serves("leaked") {
		t.Error("the withdrawn key is served")
	}
}

// Account 1 has only a grant, and account 8 only keys. Its first ID has dropped off its last list.
func TestAnIdleAccountsRevocationOutlivesALostDiskAndThenARestore(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	grant, leaked := c.spender(nil), c.as("A:8")
	backup := c.Backup("A/0")
	c.revoke(grant)
	c.Check(c.Wallet("A").WithdrawKey(c.Context(), "A:8", "k"))
	for i := range 64 {
		c.Check(c.Wallet("A").WithdrawKey(c.Context(), "A:8", strconv.Itoa(i)))
	}
	c.Restart("A/wallet", func(*pocket.Node) { c.Wipe("A/wallet") })
	c.fetch(c.a + "/accounts/2").want(200)
	time.Sleep(2 * time.Second) // Nothing shows when the accounts have been read.
	c.restore("A", backup, nil)
	c.spent(grant).want(401)
	c.fetch(leaked.address+"/jwks.json").want(200, "keys=[]")
}

func TestARevocationOutlivesARestoreBeforeAnEmptyDiskHasReadIt(t *testing.T) {
	bugs.Open(t, 642, bugs.Always)
	c := newApp(t)
	grant := c.spender(nil)
	backup := c.Backup("A/0")
	c.revoke(grant)
	c.restore("A", backup, func(w *pocket.Node) { w.Disk = memdisk.New() })
	c.spent(grant).want(401)
}

func TestAKeyFromAfterARestoreOutlivesADiskFromBeforeIt(t *testing.T) {
	c := newApp(t)
	older, backup := c.Backup("A/wallet"), c.Backup("A/0")
	c.publish("again")
	c.withdraw("again")
	old := c.Backup("A/wallet")
	c.restore("A", backup, func(w *pocket.Node) { w.Disk = older })
	c.publish("again")
	if c.startWith(old); !c.serves("again") {
		t.Error("the key is lost")
	}
}

// asTwin leaves A's wallet as if it had been paused, with its grants caught up, while a copy of it did something.
func (c app) asTwin(do func()) {
	disk, before := c.Backup("A/wallet"), c.Backup("A/0")
	do()
	after := c.Backup("A/0")
	c.restore("A", before, func(w *pocket.Node) { w.Disk = disk })
	c.fetch(c.sender()).want(200) // Its start is over.
	c.grantsListed()
	c.Restart("A/0", func(l *pocket.Node) { l.Disk = after })
}

func TestAPausedWalletRefusesAKeyThatItsTwinWithdrew(t *testing.T) {
	bugs.Open(t, 828, bugs.Always)
	c := newApp(t)
	c.publish("leaked")
	disk, before := c.Backup("A/wallet"), c.Backup("A/0")
	c.withdraw("leaked")
	after := c.Backup("A/0")
	c.restore("A", before, func(w *pocket.Node) { w.Disk = disk }) // As in asTwin, but with its keys caught up.
	c.serves("leaked")
	time.Sleep(time.Second) // Nothing shows when the accounts have been read.
	if c.Restart("A/0", func(l *pocket.Node) { l.Disk = after }); c.serves("leaked") {
		t.Error("the withdrawn key is served")
	}
}

func TestAPausedWalletRefusesATokenWithoutConsentThatItsTwinRevoked(t *testing.T) {
	c := newApp(t)
	grant := c.ask(c.a, object{"type": "incoming-payment", "actions": []string{"list"}}, nil).want(200)
	c.asTwin(func() { c.manage("DELETE", grant).want(204) })
	c.call("GET", c.a+"/incoming-payments?wallet-address="+url.QueryEscape(c.sender()), grant.at("access_token.value"), nil).want(401)
}
