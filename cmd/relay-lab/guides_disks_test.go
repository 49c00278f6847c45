package main

import (
	"testing"

	"example.com/relay/lab/slow"
)

// The steps that a replica names when it cannot be sure of its disk, as the ledger's guide has them.
func TestAnOperatorGetsALedgerOutOfDoubtByTheGuide(test *testing.T) {
	slow.Test(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	start := func(replicas ...string) {
		for _, r := range replicas {
			t.start("relay ledger kenya."+r+"/node.toml 2>>kenya."+r+"/log", "")
		}
	}
	issue := func(key string) { t.run("relay issue kenya:ada 1 --config kenya.operator/node.toml --key " + key) }
	wantDeposits := func(n int64) {
		t.Helper()
		for _, replica := range []string{"kenya.a", "kenya.b", "kenya.c"} {
			t.eventually(replica+" to have the deposits", func() bool { return int64(t.status(replica).Ledger.Issued) == 100*(1_000_000+n) })
		}
	}
	backUp := func(to string) {
		t.run("relay admin stop kenya.b/node.toml && cp -R kenya.b/data/replica " + to)
		start("b")
		t.run("relay admin wait kenya.b/node.toml")
	}
	wantDeposits(0)
	backUp("backup")
	issue("first")

	// A read that finds a store corrupt leaves this file.
	t.run("relay admin stop kenya.[abc]/node.toml && for R in a b c; do touch kenya.$R/data/replica/corrupt; done")
	start("a", "b", "c")
	for _, replica := range []string{"kenya.a", "kenya.b", "kenya.c"} {
		t.await("relay admin status "+replica+"/node.toml", `"ready": false`, "Put corrupt disks back")
	}
	t.follow("ledger", "Put corrupt disks back")
	issue("second")
	wantDeposits(2)
	backUp("later-backup")

	t.follow("ledger", "Restore a ledger from a backup")
	wantDeposits(0)
	issue("third")
	t.follow("ledger", "Restore a ledger from a backup") // As when the first backup turns out to be bad.
	wantDeposits(0)
	issue("third")

	// The later backup shares its past with the restored ledger, and then went another way.
	t.run("relay admin stop kenya.b/node.toml && rm -r kenya.b/data/replica && cp -R later-backup kenya.b/data/replica")
	start("b")
	t.await("relay admin status kenya.b/node.toml", `"ready": false`, "Empty a disk of another history")
	t.follow("ledger", "Empty a disk of another history")
	wantDeposits(1)

	t.run("relay admin stop kenya.[ab]/node.toml && rm -r kenya.[ab]/data/replica")
	start("a", "b")
	t.await("relay admin status kenya.a/node.toml", `"ready": false`, "Replace a majority of the machines")
	t.follow("ledger", "Replace a majority of the machines")
	wantDeposits(1)
}
