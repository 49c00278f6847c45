package bank_test

import (
	"testing"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func TestALostOrderFromBeforeAnUpgradeIsNotCreditedAgain(t *testing.T) {
	slow.Test(t)
	w, started := newWorld(t), make(chan *wallet.Wallet, 1)
	restart := func() *state.Store {
		w.Restart("A/wallet", func(n *pocket.Node) {
			n.Wrap = func(c node.Core) node.Core { started <- c.(*wallet.Wallet); return c }
		})
		return (<-started).Rows()
	}
	// As 4ac16274 did, the wallet leaves neither the row nor any mark.
	rows := restart()
	w.Check(rows.Do(t.Context(), func(tx *state.Tx) error { tx.Delete("bank/unmarked"); return nil }))
	w.a.unmarked.Store(true)
	backup := w.Backup("A/0")
	w.pay("wage", "A:1", "A:2541", 100, "paid")
	w.posted("2541", 1100)
	value := func(key string) string { row, _ := rows.Peek().Get(key); return string(row.Value) }
	lagging := value("bank/cursor")
	w.Eventually("the cursor to be saved", func() bool { w.posted("2541", 1100); return value("bank/cursor") != lagging })
	w.a.unmarked.Store(false)

	rows = restart()
	w.Eventually("the marks", func() bool { return value("bank/unmarked") == "0" })
	w.restore("A", backup)
	w.pay("wage", "A:1", "A:2541", 100, "refused already_posted")
	w.posted("2541", 1100)
}
