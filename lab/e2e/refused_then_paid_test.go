package e2e

import (
	"testing"

	"example.com/relay/client"
)

const refusedThenPaidNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 4000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "kenya", "asset": "KES", "scale": 2, "replicas": 1, "customers": 9, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// An order reaches the wallet just before its sender's account is opened.
func TestAnOrderRefusedForWantOfAnAccountStaysRefused(test *testing.T) {
	t := newTerminal(test)
	t.write("one.json", refusedThenPaidNetwork)
	t.run("relay init one.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	wallet, err := n.Client("kenya")
	t.check(err)
	outcome := func(o client.Order) (client.State, error) {
		p, err := wallet.Pay(t.Context(), o)
		if err == nil && !p.State.Final() {
			p, err = wallet.Wait(t.Context(), o.Sender, o.Key)
		}
		return p.State, err
	}
	for sender, mend := range map[string]string{
		"kenya:1":     "relay issue kenya:1 9,000", // The control: too little money.
		"kenya:amina": "relay open kenya:amina && relay issue kenya:amina 9,000",
	} {
		o := client.Order{Key: "rent", Sender: sender, Receiver: "kenya:2", Amount: 500000, MaxCost: 500000}
		first, err := outcome(o)
		if err != nil {
			t.Logf("%s: an error, which is no final answer: %v", sender, err)
			continue
		}
		t.run(mend)
		if again, err := outcome(o); again != first {
			t.Errorf("%s: the order was %s, which is final. Sent again with the same key, it is %s (%v)", sender, first, again, err)
		}
	}
}
