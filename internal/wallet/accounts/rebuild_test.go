package accounts_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/choices"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// rob changes A's rows as a thief of its wallet's key could, revokes that key, and returns what is then suspended.
func (f firm) rob(change func(*state.Tx)) []string {
	var rows atomic.Pointer[state.Store]
	f.Restart("A/wallet", func(n *pocket.Node) {
		n.Wrap = func(core node.Core) node.Core { rows.Store(core.(*wallet.Wallet).Rows()); return core }
	})
	f.Check(rows.Load().Do(f.Context(), func(t *state.Tx) error { change(t); return nil }))
	revoked := f.Revoke("A/wallet", pocket.Stolen)
	f.Restart("A/wallet", func(n *pocket.Node) { n.Config = revoked })
	return f.suspended()
}

func (f firm) suspended() (ids []string) {
	list, err := f.api.Suspended(f.Context(), "")
	f.Check(err)
	for _, item := range list {
		ids = append(ids, item.ID)
	}
	return ids
}

func (f firm) wantMemos(account string, want ...string) {
	f.Helper()
	history, err := f.holder(account).History(f.Context(), account, 0)
	f.Check(err)
	var memos []string
	for _, e := range history.Events {
		memos = append(memos, e.Payment.Memo)
	}
	if !slices.Equal(memos, want) {
		f.Errorf("the holder of %s is shown %q, and not %q", account, memos, want)
	}
}

func (f firm) payWithMemo(memo, sender string) client.Payment {
	o := order(memo, sender, "A:2", 100)
	o.Memo = memo
	return f.end(o)
}

func TestTheHoldersAreRebuiltFromTheAuditLogAfterATheft(t *testing.T) {
	slow.Medium(t)
	for name, change := range map[string]func(*state.Tx){
		"nothing":                 func(*state.Tx) {},
		"a deletion":              func(t *state.Tx) { holders.Forget(t, "1") },
		"the last holder":         func(t *state.Tx) { holders.Begin(t, "1", holders.Since(t.View, "1"), 1) },
		"the last holder's start": func(t *state.Tx) { holders.Begin(t, "1", 1, 2) },
		"a start to come":         func(t *state.Tx) { holders.Begin(t, "1", 1<<40, 2) },
		"a row that is spoilt":    func(t *state.Tx) { t.Put("accounts/holder/1", []byte("x")) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFirm(t)
			f.handOver("A:1")
			second := f.payWithMemo("second's", "A:1")
			f.handOver("A:1")
			third := f.payWithMemo("third's", "A:1")
			f.payWithMemo("first's", "A:3")
			if ids := f.rob(func(t *state.Tx) { change(t); holders.Begin(t, "3", 1<<40, 1) }); slices.Contains(ids, "holders") {
				t.Errorf("these are suspended: %v", ids)
			}
			f.wantMemos("A:1", "third's", "first deposit")
			f.wantMemos("A:3", "first's")
			for id, paid := range map[string]bool{second.ID: false, third.ID: true} {
				back := order(client.NewKey(), "A:2", "A:1", 10)
				back.Returns = id
				if p := f.end(back); p.State == client.Paid != paid {
					t.Errorf("a return that is to be paid (%v) is %s (%v)", paid, p.State, p.Failure)
				}
			}
		})
	}
}

// archivedLog has a ledger answer that the audit log is out of reach, while on is set.
type archivedLog struct {
	node.Core
	on *atomic.Bool
}

func (a archivedLog) Ready(now protocol.Instant) node.Effects {
	effects := a.Core.Ready(now)
	for _, envelope := range effects.Send {
		if r, ok := envelope.Message.(*protocol.Reply); ok && a.on.Load() {
			if page, ok := r.Body.(*protocol.Page); ok && len(page.Escrows) > 0 && page.Escrows[0].Payer == client.Float {
				r.Body, r.Refusal = nil, protocol.Archived
			}
		}
	}
	return effects
}

func TestHoldersAreListedAsSuspendedWhileTheAuditLogIsOutOfReach(t *testing.T) {
	f := newFirm(t)
	f.handOver("A:1")
	var archived atomic.Bool
	f.Restart("A/0", func(n *pocket.Node) { n.Wrap = func(c node.Core) node.Core { return archivedLog{c, &archived} } })
	if ids := f.rob(func(*state.Tx) { archived.Store(true) }); !slices.Contains(ids, "holders") {
		t.Errorf("these are suspended: %v", ids)
	}
	f.Check(second(f.api.Confirm(t.Context(), "holders")))
	if ids := f.suspended(); slices.Contains(ids, "holders") {
		t.Errorf("after the provider's word, these are suspended: %v", ids)
	}
	archived.Store(false)
	f.wantMemos("A:1", "first deposit")
}

// deleteEveryRow also forges the provider's word that it has dealt with that.
func deleteEveryRow(t *state.Tx) {
	for row := range t.Scan("", "", false) {
		t.Delete(row.Key)
	}
	t.Put("confirmed deletions", make([]byte, len(state.Theft{})))
}

// This is bug 3560.
func TestAThiefsDeletionsAreListedAndPayNothingTwice(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	f.pay("rent", "A:1", "B:1", 100, "paid")
	slip := client.Cash{Key: "slip", Amount: 500}
	f.Check(second(f.api.Deposit(t.Context(), "A:1", slip)))
	for range 2 {
		if ids := f.rob(deleteEveryRow); !slices.Equal(ids, []string{"deletions"}) {
			t.Errorf("these are suspended: %v", ids)
		}
		f.pay("rent", "A:1", "B:1", 100, "paid")
		f.Check(second(f.api.Deposit(t.Context(), "A:1", slip)))
		f.has("A:1", 100_000-102+500)
		f.Check(second(f.api.Confirm(t.Context(), "deletions")))
		if f.loseDisk(); len(f.suspended()) > 0 {
			t.Errorf("after the provider's word, these are suspended: %v", f.suspended())
		}
	}
}

func TestOffersWaitForAChoiceThatATheftHasSuspended(t *testing.T) {
	f := newFirm(t)
	for account, on := range map[string]bool{"A:1": true, "A:2": true, "A:3": false, "A:4": false} {
		f.Check(f.api.SetAutoAccept(t.Context(), account, on))
	}
	if ids := f.rob(func(t *state.Tx) { choices.Set(t, "3", choices.Choice{On: true}) }); !slices.Contains(ids, "auto-accept") {
		t.Errorf("these are suspended: %v", ids)
	}
	f.pay("by default", "A:5", "A:6", 1, "paid")
	gift := func(account string) client.Order { return order(account, "A:5", account, 10) }
	for _, account := range []string{"A:1", "A:2", "A:3", "A:4"} {
		f.Check(second(f.api.Pay(t.Context(), gift(account))))
	}
	waiting := func(n int) {
		f.Eventually("the offers", func() bool { offers, _ := f.api.Offers(t.Context()); return len(offers) == n })
	}
	paid := func(account string) {
		if p := f.end(gift(account)); p.State != client.Paid {
			t.Errorf("the payment to %s is %s (%v)", account, p.State, p.Failure)
		}
	}
	waiting(4)
	f.Check(f.api.SetAutoAccept(t.Context(), "A:1", true))
	paid("A:1")
	waiting(3)
	f.Check(f.api.SetAutoAccept(t.Context(), "A:3", false))
	f.Check(second(f.api.Confirm(t.Context(), "auto-accept")))
	paid("A:2")
	waiting(2)
}
