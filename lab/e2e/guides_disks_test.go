package e2e

import (
	"testing"

	"example.com/relay/lab/testkit/slow"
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
	t.follow("ledger", "Back up a ledger")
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
	t.run("rm -r backup && mv nightly backup")
	t.follow("ledger", "Restore a ledger from a backup") // As when the first backup turns out to be bad.
	wantDeposits(0)
	issue("third")

	// The later backup shares its past with the restored ledger, and then went another way.
	t.run("relay admin stop kenya.b/node.toml && rm -r kenya.b/data/replica && cp -R later-backup kenya.b/data/replica")
	start("b")
	t.await("relay admin status kenya.b/node.toml", `"ready": false`, "Empty a disk of another history")
	t.follow("ledger", "Empty a disk of another history")
	wantDeposits(1)

	t.run("relay admin stop kenya.[ab]/node.toml && for R in a b; do mv kenya.$R/data kenya.$R/moved && ln -s moved kenya.$R/data; done")
	start("a", "b")
	t.await("relay admin status kenya.a/node.toml", `"ready": false`, "--old-machines-off")
	t.follow("ledger", "Move replicas to other machines")
	wantDeposits(1)

	t.run("relay admin stop kenya.[bc]/node.toml")
	start("b")
	t.await("relay admin status kenya.b/node.toml", `"ready": false`, `"needs_vouch": true`, "Vouch for a disk")
	t.follow("ledger", "Vouch for a disk")
	issue("fourth")
	start("c")
	t.run("relay admin wait kenya.c/node.toml")
	wantDeposits(2)
}

// The steps that a notary names when its store is damaged, as the notary's guide has them.
func TestOperatorsGetACommitteeGoingAgainByTheGuide(test *testing.T) {
	slow.Test(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	t.follow("ledger", "Start", "L=japan ASSET=JPY SCALE=0 PORT=7200")
	t.follow("connector", "Start")
	pay := func() {
		t.run("RELAY_TOKEN=$(cat kenya.wallet/token) relay pay kenya:ada japan:ada 1,500 --mode atomic --wallet http://127.0.0.1:" + t.port("7142"))
	}
	pay()
	allReady := "relay admin wait accra/node.toml delhi/node.toml lima/node.toml oslo/node.toml"
	t.run(allReady)
	t.await("ls */data/seat-*", "accra", "delhi", "lima", "oslo")
	t.follow("notary", "Mend a damaged store")
	pay()
	height := t.status("oslo").Notary.Seats[0].Height

	notaries := []string{"accra", "delhi", "lima"}
	for _, name := range notaries {
		t.run("relay admin stop " + name + "/node.toml")
	}
	for _, name := range notaries {
		t.run("cd " + name + "/data && mv store store.corrupt.$(date +%s)999999")
		t.start("relay notary "+name+"/node.toml 2>>"+name+"/log", "")
	}
	for _, name := range notaries {
		t.await("relay admin status "+name+"/node.toml", `"ready": false`, `"unfilled": true`, "Put corrupt stores back")
		t.await("cat "+name+"/log", "too many members have lost the committee's log")
	}
	t.follow("notary", "Put corrupt stores back")
	t.run(allReady)
	if seat := t.status("delhi").Notary.Seats[0]; seat.Height <= height {
		t.Errorf("the log was at height %d, and a seat is now %+v", height, seat)
	}
	pay()
}
