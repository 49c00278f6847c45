package bank_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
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

// An earlier release credited a payment under a stolen key as a transfer, or as a payment if it believed it. A restore loses which.
func TestWhatAnEarlierReleaseCreditedUnderEitherIDIsNotCreditedAgain(t *testing.T) {
	slow.Test(t)
	for _, credited := range []string{"as a transfer", "as a payment", "never"} {
		t.Run(credited, func(t *testing.T) {
			w, started := newWorld(t), make(chan *wallet.Wallet, 1)
			w.Restart("B/wallet", func(n *pocket.Node) {
				n.Wrap = func(c node.Core) node.Core { started <- c.(*wallet.Wallet); return c }
			})
			w.Check((<-started).Rows().Do(t.Context(), func(tx *state.Tx) error { tx.Delete("migrated/the IDs of transfers"); return nil }))
			backup := w.Backup("B/0")
			if credited != "as a payment" {
				w.b.fails.Store(banking.Commit)
			}
			w.pay("a", "A:2541", "B:811", 100, "paid")
			transferID := protocol.SlotOf("2541", "a").On("A").Onward("AB").On("B").String()
			if credited == "as a transfer" {
				_, err := w.b.Memory.Do(t.Context(), []banking.Call{{Do: banking.Commit, Account: "811", ID: "in-" + transferID, Incoming: true, Amount: 100}})
				w.Check(err)
			}
			w.Eventually("the posting", func() bool { return credited == "never" || w.b.Account("811").Balance == 100 })
			w.Restart("B/wallet", func(n *pocket.Node) { n.Config, n.Wrap = w.Revoke("B/wallet", pocket.Stolen), nil })
			status := w.restore("B", backup)
			w.b.fails.Store(banking.Verb(""))
			var back client.Event
			w.Eventually("it to be put back", func() bool {
				page, _ := w.Wallet("B").History(w.Context(), "B:811", 0)
				if len(page.Events) > 0 {
					back = page.Events[0]
				}
				return back.Cursor != 0
			})
			w.Eventually("it to be posted", func() bool { return status().Posted >= back.Cursor })
			if has := w.b.Account("811").Balance; has != 100 || back.Payment.EarlierID != transferID {
				t.Errorf("the customer has %d, and the payment's earlier ID is %q", has, back.Payment.EarlierID)
			}
		})
	}
}
