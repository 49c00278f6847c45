package e2e

import (
	"os"
	"syscall"
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// The backup holds three offers. One is then paid, and the ledger is destroyed with its wallet's disk. A connector stays away.
func TestAnOperatorEndsWhatIsInDoubt(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("network.json", threeLedgers)
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	t.run("relay auto-accept A:2 off")
	var paid struct{ ID string }
	for _, key := range []string{"first", "second", "paid"} {
		t.run("relay pay A:1 A:2 100 --mode universal --deadline 10m --no-wait --key " + key)
		t.await("relay status A:1 "+key+" --json", `"id"`)
		t.read("relay status A:1 "+key+" --json", &paid)
		t.await("relay offers A:2 --json", paid.ID)
	}
	replicas, backups := []string{"A/0", "A/1", "A/2"}, t.TempDir()
	var copies string
	for _, name := range replicas {
		t.check(n.Signal(name, syscall.SIGSTOP))
		t.check(os.CopyFS(backups+"/"+name, os.DirFS(n.Path(name, local.DataFolder))))
		t.check(n.Signal(name, syscall.SIGCONT))
		copies += " " + backups + "/" + name
	}
	t.run("relay accept A:2 " + paid.ID)
	t.await("relay receipt A:1 paid", "acceptance")
	t.run("relay receipt A:1 paid >receipt.json")

	n.Kill("K1")
	destroyed := append(replicas, "A/wallet")
	for _, name := range destroyed {
		n.Kill(name)
		t.check(os.RemoveAll(n.Path(name, local.DataFolder)))
	}
	t.run("relay ledger restore "+n.Path("A/0", local.ConfigFile)+copies, "Lost:")
	for _, name := range destroyed {
		t.check(n.Start(name))
	}
	t.await("relay ledger breaks A", "or you waive them: K1.")
	t.expect(1, "relay ledger settle A --dismiss --in-doubt", "nothing was dismissed")
	t.run("relay ledger waive A K1")
	t.await("relay ledger breaks A", "in_doubt", "keep 300 USD locked", "list a break: K1.")
	t.await("relay admin status "+n.Path("A/0", local.ConfigFile), `"in_doubt": 3`)

	t.write("other.json", `{"terms": 1}`)
	t.expect(1, "relay ledger settle A --receipt other.json", "is not a receipt")
	t.run("relay ledger settle A --receipt receipt.json", "1 has paid 100 USD to 2")
	t.expect(1, "relay ledger settle A --receipt receipt.json", "lists no customer's escrow")
	t.await("relay receipt A:1 paid", "acceptance")
	t.expect(1, "relay status A:1 first", "it is not yet known what became of this key")

	t.run("relay ledger settle A --dismiss --in-doubt", "Closed 2 breaks")
	t.run("relay ledger breaks A", "There are no open breaks")
	t.await("relay balance A:1 --json", "999900")
	t.await("relay balance A:2 --json", "1000100")
	t.expect(1, "relay status A:1 another", "it is not yet known what became of this key") // K1 may still hide some.
	t.check(n.Start("K1"))
	t.await("relay status A:1 first --json", "lost_in_restore")
}
