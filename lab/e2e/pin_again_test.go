package e2e

import (
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestPinningAgainKeepsWhatOldReceiptsNeed(test *testing.T) {
	t := newTerminal(test)
	t.run(`relay keygen operator A/operator --asset X --scale 2 >A.json && relay keygen ledger A/0 --address 127.0.0.1:1 >A.0.json &&
	relay keygen wallet A/wallet --address 127.0.0.1:1 >A.wallet.json &&
	for N in old kept; do relay keygen notary $N --address 127.0.0.1:1 >$N.json; done && relay directory add *.json`)
	t.run("relay directory pin trust.toml old kept && cp trust.toml before && relay directory remove old && relay directory remove A")
	t.run("relay directory pin trust.toml old kept && cmp trust.toml before")
	t.run("relay directory pin trust.toml kept", "warning", "as old, so receipts")
	t.expect(1, "grep '^old' trust.toml")
}

func TestPinningAgainWarnsOfALedgerWithAnotherIdentity(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.run(`for d in first second; do mkdir $d && cd $d && relay keygen operator A/operator --asset X --scale 2 >A.json &&
	relay keygen ledger A/0 --address 127.0.0.1:1 >A.0.json && relay keygen wallet A/wallet --address 127.0.0.1:1 >A.wallet.json &&
	relay directory add *.json && cd .. || exit 1; done`)
	const pin = "relay directory pin trust.toml --directory "
	if said := t.run(pin + "first/directory.json && " + pin + "first/directory.json"); said != "" {
		t.Errorf("nothing has changed, and it says %q", said)
	}
	t.run(pin+"second/directory.json", "warning", "for ledger A")
}
