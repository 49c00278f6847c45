package admission

import (
	"fmt"
	"testing"

	"example.com/relay/lab/bugs"
)

// fill has some accounts order by turns until all are refused, and returns how many payments are then open.
func fill(accounts int) int {
	b := newBench()
	for before := -1; b.open > before; {
		before = b.open
		for i := range accounts {
			if sender := fmt.Sprint(i); b.Admit(sender, "B", false, 0) {
				b.Saved(b.order(sender))
			}
		}
	}
	return b.open
}

func TestOneWalletTakesFiftyThousandPaymentsFromManyAccounts(t *testing.T) {
	if open := fill(150); open < 50_000 {
		t.Errorf("it takes %d", open)
	}
}

func TestHeavyAccountsDoNotNarrowEachOther(t *testing.T) {
	bugs.Open(t, 3060, bugs.Always)
	if alone, both := fill(1), fill(2); both < 2*alone {
		t.Errorf("one account may have %d open, and each of two only %d", alone, both/2)
	}
}
