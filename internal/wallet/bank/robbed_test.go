package bank_test

import (
	"testing"

	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

func TestTheCoreIsToldOfPaymentsThoughAThiefMovedItsCursor(t *testing.T) {
	w, started := newWorld(t), make(chan *wallet.Wallet, 2)
	w.Restart("A/wallet", func(n *pocket.Node) {
		n.Wrap = func(c node.Core) node.Core { started <- c.(*wallet.Wallet); return c }
	})
	w.a.fails.Store(banking.Commit)
	w.pay("before", "A:1", "A:2541", 100, "paid")
	w.Check((<-started).Rows().Do(t.Context(), func(tx *state.Tx) error { tx.Put("bank/cursor", []byte("1000000")); return nil }))
	w.Restart("A/wallet", func(n *pocket.Node) {
		n.Config.Inherited = []protocol.Hash{{1}} // As from "relay keygen --replace".
		w.a.fails.Store(banking.Verb(""))
	})
	rows := (<-started).Rows()
	w.pay("after", "A:1", "A:2541", 5, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 1105})
	if row, _ := rows.Peek().Get("bank/cursor"); string(row.Value) == "1000000" {
		t.Error("only the sweep posts anything, and it finds no plain transfer")
	}
}
