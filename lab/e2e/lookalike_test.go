package e2e

import (
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestANameThatCanBeMistakenIsRefused(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.write("network.json", oneLedger)
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Start("A/0"))
	for _, name := range strings.Fields("amina amina Ian mary_o 0712 alia aila") {
		t.run("relay open A:" + name)
	}
	for range 2 {
		for _, name := range strings.Fields("Amina AMINA ian lan mary-o 712 00712 01 O Mint") {
			t.expect(1, "relay open A:"+name, "lookalike")
		}
		n.Stop("A/0")
		t.check(n.Start("A/0"))
	}
	t.run("relay open A:Amina --allow-lookalike && relay open A:Amina && relay issue A:Amina EUR 5 000", "5,000.00 EUR")

	t.run("relay keygen notary oslo --address 127.0.0.1:7000 >a.json && relay directory add a.json")
	t.expect(1, "relay keygen notary osIo --address 127.0.0.1:7010 >b.json && relay directory add b.json", "can be mistaken for")
}
