package openpayments_test

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func TestAQuoteIsPaidOnceThoughItsGrantWasRevokedBeforeARestore(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	first, second, quote := c.spender(nil), c.spender(nil), c.quote(c.bill(nil), "debitAmount", usd(55)).want(201)
	c.spent(second).want(200)
	old, backup := c.Backup("A/wallet"), c.Backup("A/0")
	paid := c.outcome(first, c.pay(first, quote)).want(200, "failed=false")
	c.revoke(first)
	c.restore("A", backup, nil)
	c.confirm("A", "grant/"+grantID(second))
	c.startWith(old)
	// The restore has lost which grant took the quote, so any that could have is shown its payment, and charged for it once.
	c.outcome(second, c.pay(second, quote)).want(200, "id="+paid.at("id"), "failed=false")
	c.spent(second).want(200, "spentDebitAmount.value=55")
	c.spent(first).want(401)
	c.wantDebited(55)
}

func TestALimitOutlivesARestoreAndAnOldDisk(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	grant := c.spender(object{"debitAmount": usd(100)})
	old, backup := c.Backup("A/wallet"), c.Backup("A/0")
	c.outcome(grant, c.pay(grant, c.quoteFor(53))).want(200, "failed=false")
	c.restore("A", backup, nil)
	c.confirmAll("A")
	c.pay(grant, c.quoteFor(53)).want(403, insufficient)
	c.startWith(old)
	c.pay(grant, c.quoteFor(53)).want(403, insufficient)
	c.wantDebited(55)
}

func TestAKeyFromAfterARestoreOutlivesADiskFromBeforeIt(t *testing.T) {
	slow.Test(t)
	s := &story{app: newApp(t)}
	publish := func() {
		_, err := s.Wallet("A").PublishKey(t.Context(), "A:1", "again", client.Key{Type: "OKP", Curve: "Ed25519", X: s.public()})
		s.Check(err)
	}
	older, backup := s.Backup("A/wallet"), s.Backup("A/0")
	publish()
	s.Check(s.Wallet("A").WithdrawKey(t.Context(), "A:1", "again"))
	old := s.Backup("A/wallet")
	s.restore("A", backup, func(w *pocket.Node) { w.Disk = older })
	publish()
	if s.startWith(old); !s.serves("again") {
		t.Error("the key is lost")
	}
}

// The core has a payment of each grant's that the ledger has lost.
func TestAGrantShowsNoSpentAmountThatARestoreHasMadeUnknown(t *testing.T) {
	slow.Medium(t)
	c, core := newPooledApp(t)
	pay := func(grant answer) answer {
		return c.pay(grant, c.quote(c.billAt(c.a+"/accounts/2542", usd(100)), "receiveAmount", nil))
	}
	daily := "R/" + time.Now().Add(-time.Hour).UTC().Format(time.RFC3339) + "/P1D"
	limited, unlimited := c.spender(object{"debitAmount": usd(250), "interval": daily}), c.spender(nil)
	backup := c.Backup("A/0")
	for _, grant := range []answer{limited, unlimited} {
		c.outcome(grant, pay(grant)).want(200, "failed=false")
	}
	c.Eventually("the postings", func() bool { return core.Account("2542").Balance == 200 })
	c.restore("A", backup, nil)
	c.confirmAll("A")
	for _, grant := range []answer{limited, unlimited} {
		c.spent(grant).want(403, "error.code=spent_unknown")
	}
	made := pay(unlimited).want(201)
	if c.outcome(unlimited, made); strings.Contains(string(made.body), "grantSpent") {
		t.Errorf("a new payment shows %s", made.body)
	}
	fresh := c.spender(nil)
	c.outcome(fresh, pay(fresh)).want(200, "failed=false")
	c.spent(fresh).want(200, "spentDebitAmount.value=100")
}
