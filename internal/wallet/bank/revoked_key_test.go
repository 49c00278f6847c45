package bank_test

import (
	"testing"

	"example.com/relay/lab/pocket"
	"example.com/relay/lab/slow"
)

func TestAPaymentThatIsPutBackAfterItsKeyWasRevokedIsCreditedOnce(t *testing.T) {
	slow.Test(t)
	for name, row := range map[string]struct {
		why    pocket.Mishap
		noKeys bool
		sender string
	}{
		"lost":          {pocket.Lost, false, "A:2541"},
		"lost for good": {pocket.Lost, true, ""},
		"stolen":        {pocket.Stolen, false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			if row.noKeys {
				w.KeepNoKeys("B/wallet")
			}
			backup := w.Backup("B/0")
			w.pay("a", "A:2541", "B:811", 100, "paid")
			paid, err := w.Wallet("A").Wait(w.Context(), "A:2541", "a")
			w.Check(err)
			w.Eventually("the posting", func() bool { return w.b.Account("811").Balance == 100 })
			w.Restart("B/wallet", func(n *pocket.Node) { n.Config, n.Wrap = w.Revoke("B/wallet", row.why), nil })
			status := w.restore("B", backup)
			var cursor uint64
			w.Eventually("it to be put back", func() bool {
				page, _ := w.Wallet("B").History(w.Context(), "B:811", 0)
				for _, e := range page.Events {
					if cursor = e.Cursor; e.Payment.ID != paid.ID || e.Payment.Sender != row.sender {
						t.Errorf("%s is listed as %s, from %q", paid.ID, e.Payment.ID, e.Payment.Sender)
					}
				}
				return cursor != 0
			})
			w.Eventually("it to be posted", func() bool { return status().Posted >= cursor })
			if has := w.b.Account("811").Balance; has != 100 {
				t.Errorf("the customer has %d", has)
			}
		})
	}
}
