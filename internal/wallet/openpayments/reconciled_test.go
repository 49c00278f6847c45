package openpayments_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

const twoLedgers = `{"format": 1, "bounds": {"message_ms": 3000, "commit_ms": 2000, "skew_ms": 200, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 100000, "trust": "none"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 10, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}},
 "connectors": [
  {"id": "AB", "trust": "none", "accounts": {"A": 0, "B": 1000000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}]}]}`

func build(t *testing.T) (program string) {
	program = filepath.Join(t.TempDir(), "relay")
	if output, err := exec.Command("go", "build", "-o", program, "example.com/relay/cmd/relay").CombinedOutput(); err != nil {
		t.Fatalf("%s%v", output, err)
	}
	return program
}

// realApp is newApp on real processes.
func realApp(t *testing.T, program string, settings ...string) app {
	n := &pocket.Network{T: t}
	spec, err := local.ParseSpec([]byte(twoLedgers))
	n.Check(err)
	n.Local, err = local.Create(t.TempDir(), spec, local.Options{AutoAccept: true, OpenPayments: true, FirstPort: loopback.Block(t), Set: settings})
	n.Check(err)
	t.Cleanup(n.Local.Close)
	n.Local.Executable = program
	n.Check(n.Local.Up(t.Context()))
	api := func(wallet string) string { return n.Local.Directory.Member(wallet).API + "/op" }
	return app{Network: n, a: api("A/wallet"), b: api("B/wallet")}
}

// doom backs a ledger up, and returns what destroys and restores it. Any other nodes that are named then lose their disks too.
func (c app) doom(ledger string) (strike func(others ...string)) {
	n, replica, backup := c.Local, ledger+"/0", filepath.Join(c.TempDir(), "backup")
	c.Check(n.Signal(replica, syscall.SIGSTOP))
	c.Check(os.CopyFS(backup, os.DirFS(n.Path(replica, local.DataFolder))))
	c.Check(n.Signal(replica, syscall.SIGCONT))
	return func(others ...string) {
		for _, name := range append(others, replica) {
			n.Kill(name)
			c.Check(os.RemoveAll(n.Path(name, local.DataFolder)))
		}
		if output, err := exec.Command(n.Executable, "ledger", "restore", n.Path(replica, local.ConfigFile), backup).CombinedOutput(); err != nil {
			c.Fatalf("%s%v", output, err)
		}
		for _, name := range append(others, replica) {
			c.Check(n.Start(name))
		}
		c.Eventually("the new era", func() bool {
			list, _ := c.Wallet(ledger).Suspended(c.Context(), "")
			return len(list) > 0
		})
		c.Ready()
	}
}

func (c app) awaitBalance(account string, want int64) {
	c.Eventually(account+" to have its balance", func() bool {
		a, _ := c.Wallet(account[:1]).Account(c.Context(), account)
		return a.Available == want
	})
}

func TestGrantsAndBillsCountWhatReconcilingPutsBack(t *testing.T) {
	slow.Heavy(t)
	program := build(t)
	for _, others := range []string{"", "A/wallet AB"} {
		t.Run("a limit, with "+others, func(t *testing.T) {
			c := realApp(t, program).as("B:8")
			grant := c.spender(object{"debitAmount": usd(350)})
			c.outcome(grant, c.pay(grant, c.quoteFor(100))).want(200, "failed=false")
			strike := c.doom("A")
			quote := c.quoteFor(100)
			lost := c.outcome(grant, c.pay(grant, quote)).want(200, "failed=false")
			strike(strings.Fields(others)...)
			c.confirmAll("A")
			c.awaitBalance("A:1", 100000-204)
			c.spent(grant).want(200, "spentDebitAmount.value=204")
			c.outcome(grant, c.pay(grant, quote)).want(200, "id="+lost.at("id"), "metadata.relay.state=paid")
			c.spent(grant).want(200, "spentDebitAmount.value=204")
			c.outcome(grant, c.pay(grant, c.quoteFor(100))).want(200, "failed=false")
			c.pay(grant, c.quoteFor(100)).want(403, insufficient)
			c.wantDebited(306)
		})
	}
	for _, others := range []string{"", "B/wallet AB"} {
		t.Run("a bill, with "+others, func(t *testing.T) {
			c := realApp(t, program).as("A:8")
			part, whole := c.bill(yen(100)), c.bill(yen(100))
			strike := c.doom("B")
			c.wantEnd(c.offer(part, 60), client.Paid)
			c.wantEnd(c.offer(whole, 100), client.Paid)
			strike(strings.Fields(others)...)
			c.confirmAll("B")
			c.wantEnd(c.offer(whole, 100), client.Refunded)
			c.wantEnd(c.offer(part, 41), client.Refunded)
			c.wantEnd(c.offer(part, 40), client.Paid)
			c.awaitReceived(part, "100")
			c.awaitReceived(whole, "100")
			c.awaitBalance("B:2", 100200)
		})
	}
	// An order would be held up until the ledger opens, and would by then have been let through its grant's limit.
	t.Run("a limit that is confirmed before the ledger has reconciled", func(t *testing.T) {
		c := realApp(t, program).as("B:8")
		grant, spare := c.spender(object{"debitAmount": usd(150)}), c.quoteFor(100)
		strike := c.doom("A")
		c.outcome(grant, c.pay(grant, c.quoteFor(100))).want(200, "failed=false")
		c.Check(c.Local.Signal("AB", syscall.SIGSTOP))
		strike()
		if _, err := c.Wallet("A").Confirm(t.Context(), c.suspended("A")...); err == nil {
			t.Error("the grant is confirmed, though what it has spent is not yet known")
		}
		c.pay(grant, spare).want(401)
		c.Check(c.Local.Signal("AB", syscall.SIGCONT))
		c.confirmAll("A")
		c.pay(grant, spare).want(403, insufficient)
		c.wantDebited(102)
	})
}

func TestAnOutgoingPaymentThatIsPutBackIsNotCalledUnknown(t *testing.T) {
	c := newApp(t)
	grant, backup := c.spender(nil), c.Backup("A/0")
	lost := c.outcome(grant, c.pay(grant, c.quoteFor(100))).want(200, "failed=false")
	c.restore("A", backup, nil)
	c.confirmAll("A")
	c.wantDebited(102)
	c.call("GET", lost.at("id"), grant.at("access_token.value"), nil).want(410, "error.code=already_paid")
}
