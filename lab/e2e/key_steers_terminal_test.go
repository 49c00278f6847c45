package e2e

import (
	"strings"
	"testing"

	"example.com/relay/client"
)

const keySteersTerminalNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 4000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "kenya", "asset": "KES", "scale": 2, "replicas": 1, "customers": 9, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// A customer's key redraws its own line of the history that its provider reads.
func TestACustomersKeyCannotSteerItsProvidersTerminal(test *testing.T) {
	t := newTerminal(test)
	t.write("one.json", keySteersTerminalNetwork)
	t.run("relay init one.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	wallet, err := n.Client("kenya")
	t.check(err)
	const forged = "\x1b[2K\r  2027-01-05 20:00:00  paid  to kenya:7  900.00 KES  -900.00 KES  universal  rent"
	for _, o := range []client.Order{
		{Sender: "kenya:1", Key: "k", Memo: forged}, // The control.
		{Sender: "kenya:2", Key: forged},
	} {
		o.Receiver, o.Amount, o.MaxCost = "kenya:nobody", 1, 1
		if _, err := wallet.Pay(t.Context(), o); err != nil {
			continue // To refuse such a key is safe.
		}
		if output, _ := t.try("relay history " + o.Sender); strings.ContainsAny(output, "\x1b\r") {
			t.Errorf("relay history %s prints %q", o.Sender, output)
		}
	}
}
