package bank_test

import (
	"testing"

	"example.com/relay/lab/bugs"
)

func TestAPaymentThatTheCoreHasPostedIsChargedAfterARestore(t *testing.T) {
	bugs.Open(t, 2410, bugs.Always)
	w := newWorld(t)
	balance := func() int64 {
		a, err := w.Wallet("A").Account(t.Context(), "A:1")
		w.Check(err)
		return a.Available
	}
	had := balance()
	w.loseAPosting()
	w.pay("once the ledger has opened", "A:2", "A:2542", 1, "paid")
	if charged, posted := had-balance(), w.a.Account("2541").Balance-1000; charged != posted {
		t.Errorf("the core has posted %d to the receiver, and the sender has paid %d", posted, charged)
	}
}
