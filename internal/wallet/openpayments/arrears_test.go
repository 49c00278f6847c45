package openpayments_test

import (
	"encoding/base64"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/banks"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// patiently repeats a request for as long as it is told to.
func (c app) patiently(request func() answer) (a answer) {
	c.Eventually("an answer", func() bool { a = request(); return a.status < 503 })
	return a
}

// wantPostponed takes 504 too, which a starved wallet says in its place.
func (a answer) wantPostponed() {
	a.c.Helper()
	if a.status != 504 {
		a.want(503)
	}
}

// operate runs a command as a ledger's operator.
func (c app) operate(ledger, command string) {
	args := append(strings.Fields(command), "--config", c.Local.Path(ledger+"/operator", local.ConfigFile))
	if output, err := exec.Command(c.Local.Executable, args...).CombinedOutput(); err != nil {
		c.Fatalf("%s%v", output, err)
	}
}

func TestNothingFromBeforeARestoreIsUsedUntilItsPaymentsAreCounted(t *testing.T) {
	slow.Heavy(t)
	program := build(t)
	run := func(name string, test func(app)) {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(realApp(t, program, "connector.limits.off=true")) })
	}
	run("a read and a repeat while the ledger is shut", func(c app) {
		c = c.as("B:8")
		old, quote := c.spender(object{"debitAmount": usd(150)}), c.quoteFor(100)
		strike := c.doom("A")
		lost := c.outcome(old, c.pay(old, quote)).want(200, "failed=false")
		c.Check(c.Local.Signal("AB", syscall.SIGSTOP))
		strike()
		next := c.spender(nil)
		c.read(next, lost).wantPostponed()
		c.pay(next, quote).wantPostponed()
		c.Check(c.Local.Signal("AB", syscall.SIGCONT))
		c.patiently(func() answer { return c.read(next, lost) }).want(410)
		c.confirmAll("A")
		c.pay(old, c.quoteFor(100)).want(403, insufficient)
	})
	run("a limit after a waiver", func(c app) {
		c = c.as("B:8")
		old, spare := c.spender(object{"debitAmount": usd(150)}), c.quoteFor(100)
		local := c.billAt(c.a+"/accounts/2", nil)
		strike := c.doom("A")
		c.outcome(old, c.pay(old, c.quoteFor(100))).want(200, "failed=false")
		c.Check(c.Local.Signal("AB", syscall.SIGSTOP))
		strike()
		c.operate("A", "ledger waive A AB --unknown-keys")
		c.confirmAll("A")
		c.pay(old, c.quote(local, "debitAmount", usd(100)).want(201)).wantPostponed()
		next := c.spender(object{"debitAmount": usd(150)})
		c.outcome(next, c.pay(next, c.quote(local, "debitAmount", usd(100)))).want(200, "failed=false")
		c.Check(c.Local.Signal("AB", syscall.SIGCONT))
		c.patiently(func() answer { return c.pay(old, spare) }).want(403, insufficient)
	})
	run("a limit whose payment is blocked", func(c app) {
		c = c.as("B:8")
		old, spare := c.spender(object{"debitAmount": usd(150_050)}), c.quoteFor(100)
		strike := c.doom("A")
		c.operate("A", "issue A:1 1000.00")
		c.outcome(old, c.pay(old, c.quoteFor(150_000))).want(200, "failed=false")
		strike()
		c.confirmAll("A")
		c.pay(old, spare).wantPostponed()
		c.operate("A", "issue A:1 1000.00")
		c.patiently(func() answer { return c.pay(old, spare) }).want(403, insufficient)
	})
	run("a bill whose payment is blocked", func(c app) {
		c = c.as("A:8")
		c.operate("A", "issue A:1 20000.00")
		bill := c.bill(yen(1_500_000))
		grant, small := c.spender(nil), c.quote(bill, "receiveAmount", yen(100)).want(201)
		strike := c.doom("B")
		c.operate("B", "issue B:AB 100000000")
		var whole answer
		c.Eventually("the news of that", func() bool { whole = c.quote(bill, "receiveAmount", nil); return whole.status == 201 })
		c.outcome(grant, c.pay(grant, whole)).want(200, "failed=false")
		strike()
		c.confirmAll("B")
		more := c.pay(grant, small)
		c.fetch(bill).wantPostponed()
		c.operate("B", "issue B:AB 100000000")
		c.outcome(grant, more).want(200, "failed=true")
		c.awaitReceived(bill, "1500000")
	})
}

func TestALimitWaitsForALostPaymentThatIsStillUnderWay(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	grant, spare := c.spender(object{"debitAmount": usd(150)}), c.quoteFor(100)
	c.Check(c.Wallet("B").SetAutoAccept(t.Context(), "B:2", false))
	backup := c.Backup("A/0")
	lost := c.pay(grant, c.quoteFor(100)).want(201)
	var offers []client.Payment
	c.Eventually("the offer", func() bool { offers, _ = c.Wallet("B").Offers(t.Context()); return len(offers) == 1 })
	c.restore("A", backup, nil)
	c.confirmAll("A")
	second, read := c.pay(grant, spare), c.read(grant, lost)
	if c.Wallet("B").Accept(t.Context(), offers[0].ID) != nil {
		t.Skip("this machine took so long that the lost payment ran out of time")
	}
	second.wantPostponed()
	read.wantPostponed()
	c.patiently(func() answer { return c.read(grant, lost) }).want(410)
	c.pay(grant, spare).want(403, insufficient)
}

// billAt makes an incoming payment at one of A's wallet addresses.
func (c app) billAt(address string, amount object) string {
	c.Helper()
	body := object{"walletAddress": address, "incomingAmount": amount}
	return c.call("POST", c.a+"/incoming-payments", c.token(c.a, "incoming-payment", "create"), body).want(201).at("id")
}

// newPooledApp pays from the pooled account 2541, which has 10.00.
func newPooledApp(t *testing.T) (app, *banks.Memory) {
	c := newApp(t)
	secret, secretFile := []byte(strings.Repeat("s", 32)), filepath.Join(t.TempDir(), "secret")
	c.Check(os.WriteFile(secretFile, base64.StdEncoding.AppendEncode(nil, secret), 0o600))
	core := banks.NewMemory(map[string]int64{"2541": 1000, "2542": 0})
	server := httptest.NewServer(banking.Handler(core, secret))
	t.Cleanup(server.Close)
	c.Restart("A/wallet", func(n *pocket.Node) {
		n.Config.Bank = &config.Bank{URL: server.URL, SecretFile: secretFile, Prefixes: []string{"254"}}
	})
	_, err := c.Wallet("A").Pay(t.Context(), client.Order{Key: "funding", Sender: "A:1", Receiver: "A:pool", Amount: 5000, MaxCost: 5000})
	c.Check(err)
	c.wantEnd("funding", client.Paid)
	c.payer = "2541"
	return c, core
}

func TestAPaymentThatOnlyABanksCoreHasKeptIsNotMadeAgain(t *testing.T) {
	slow.Medium(t)
	c, core := newPooledApp(t)
	shop := c.a + "/accounts/2542"
	grant, bill := c.spender(object{"debitAmount": usd(100)}), c.billAt(shop, usd(100))
	quote, backup := c.quote(bill, "receiveAmount", nil).want(201), c.Backup("A/0")
	lost := c.outcome(grant, c.pay(grant, quote)).want(200, "failed=false")
	c.Eventually("the posting", func() bool { return core.Account("2542").Balance == 100 })
	c.restore("A", backup, nil)
	c.confirmAll("A")
	c.patiently(func() answer { return c.read(grant, lost) }).want(410, "error.code=already_paid")
	c.fetch(bill).want(200, "relay.inDoubt=true")
	c.pay(grant, c.quote(c.billAt(shop, usd(100)), "receiveAmount", nil)).want(403, insufficient)
	c.outcome(grant, c.pay(grant, quote)).want(200, "failed=false", "sentAmount.value=100")
	if left := core.Account("2541").Balance; left != 900 {
		t.Errorf("the payer has %d", left)
	}
}
