package bank_test

import (
	"testing"

	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/pocket"
	"example.com/relay/lab/slow"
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

func TestAPooledHolderIsRebuiltAfterATheft(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		keys   [2]string
		forged bool
		want   string
	}{
		"with keys, honest": {[2]string{"one", "two"}, false, "own paid"},
		"with keys, forged": {[2]string{"one", "two"}, true, "own paid"},
		"with none, honest": {[2]string{}, false, "own paid"},
		"with none, forged": {[2]string{}, true, "own refunded holder_in_doubt"},
	} {
		t.Run(name, func(t *testing.T) {
			l, started := newLettings(t), make(chan *wallet.Wallet, 2)
			l.Restart("A/wallet", func(n *pocket.Node) {
				n.Wrap = func(c node.Core) node.Core { started <- c.(*wallet.Wallet); return c }
			})
			rows := (<-started).Rows()
			l.close(c.keys[0], false)
			gift := l.paid("gift")
			last, _ := rows.Peek().Get("accounts/holder/2541")
			l.close(c.keys[1], false)
			rent := l.paid("rent")
			if c.forged {
				l.Check(rows.Do(t.Context(), func(tx *state.Tx) error { tx.Set(last); return nil }))
			}
			revoked := l.Revoke("A/wallet", pocket.Stolen)
			l.Restart("A/wallet", func(n *pocket.Node) { n.Config = revoked })
			_, err := l.Wallet("A").Confirm(t.Context(), "holders")
			l.Check(err)
			l.wantOwner("rent", rent, c.want)
			l.wantOwner("gift", gift, map[bool]string{false: "key_reused refunded unknown_account", true: "key_reused refunded holder_in_doubt"}[c.forged])
		})
	}
}
