package bank_test

import (
	"sync/atomic"
	"testing"

	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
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
		keys               [2]string
		unnumbered, forged bool // Release f2ee2c13 put no number in a deed.
		own, last          string
	}{
		"with keys, honest":  {[2]string{"one", "two"}, false, false, "paid", "unknown_account"},
		"with keys, forged":  {[2]string{"one", "two"}, false, true, "paid", "holder_in_doubt"},
		"with none, honest":  {[2]string{}, false, false, "paid", "unknown_account"},
		"with none, forged":  {[2]string{}, false, true, "paid", "holder_in_doubt"},
		"unnumbered, honest": {[2]string{}, true, false, "paid", "unknown_account"},
		"unnumbered, forged": {[2]string{}, true, true, "refunded holder_in_doubt", "holder_in_doubt"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLettings(t)
			if c.unnumbered {
				l.Restart("A/0", func(n *pocket.Node) { n.Wrap = func(c node.Core) node.Core { return unnumberedDeeds{c} } })
			}
			rows := l.rows()
			l.close(c.keys[0], false)
			gift := l.paid("gift")
			last, _ := rows.Peek().Get("accounts/holder/2541")
			l.close(c.keys[1], false)
			rent := l.paid("rent")
			if c.forged {
				l.Check(rows.Do(t.Context(), func(tx *state.Tx) error { tx.Set(last); return nil }))
			}
			l.revoke()
			l.wantOwner("rent", rent, "own "+c.own)
			l.wantOwner("gift", gift, "key_reused refunded "+c.last)
		})
	}
}

// unnumberedDeeds has a ledger record deeds without their holders' numbers.
type unnumberedDeeds struct{ node.Core }

func (u unnumberedDeeds) Step(now protocol.Instant, from string, input any) {
	if r, ok := input.(*protocol.Request); ok {
		if m, ok := r.Body.(*protocol.Administer); ok {
			deed, _ := customer.DeedIn(&protocol.Escrow{Prepare: protocol.Prepare{Note: m.Note}})
			m.Note = deed.Note()
		}
	}
	u.Core.Step(now, from, input)
}

func (l lettings) rows() *state.Store {
	var rows atomic.Pointer[state.Store]
	l.Restart("A/wallet", func(n *pocket.Node) {
		n.Wrap = func(c node.Core) node.Core { rows.Store(c.(*wallet.Wallet).Rows()); return c }
	})
	return rows.Load()
}

// revoke returns once the holders have been rebuilt.
func (l lettings) revoke() {
	revoked := l.Revoke("A/wallet", pocket.Stolen)
	l.Restart("A/wallet", func(n *pocket.Node) { n.Config, n.Wrap = revoked, nil })
	l.Eventually("the holders to be rebuilt", func() bool { _, err := l.Wallet("A").Confirm(l.Context(), "holders"); return err == nil })
}

func TestATheftLeavesAHolderItsPaymentsThoughItsClosingWasRepeated(t *testing.T) {
	slow.Medium(t)
	l := newLettings(t)
	backup := l.Backup("A/0")
	l.close("", false)
	rent := l.paid("rent")
	l.restoreAndRepeat("A", backup, func() {
		l.close("", true)
		l.close("", true)
	})
	l.revoke()
	_, err := l.Wallet("A").Confirm(t.Context(), "auto-accept")
	l.Check(err)
	l.wantOwner("rent", rent, "own paid")
}
