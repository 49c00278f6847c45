package accounts_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// An oldLog is a ledger that records a reopening as 4ac16274 did.
type oldLog struct{ node.Core }

func (l oldLog) Step(now protocol.Instant, from string, input any) {
	if r, ok := input.(*protocol.Request); ok {
		if m, ok := r.Body.(*protocol.Administer); ok && m.Act == protocol.OpenAccount {
			m.Note = customer.Deed{Action: "open", Subject: "A:" + m.Account}.Note()
		}
	}
	l.Core.Step(now, from, input)
}

func TestAnUpgradeFindsTheAccountsThatHadBeenReopened(t *testing.T) {
	slow.Medium(t)
	f, ctx := newFirm(t), t.Context()
	started := make(chan *wallet.Wallet, 2)
	f.Restart("A/0", func(n *pocket.Node) { n.Wrap = func(c node.Core) node.Core { return oldLog{c} } })
	f.Restart("A/wallet", func(n *pocket.Node) { n.Wrap = func(c node.Core) node.Core { started <- c.(*wallet.Wallet); return c } })
	cash := client.Cash{Key: "slip", Amount: 500}
	f.Check(second(f.api.Deposit(ctx, "A:1", cash)))
	old := f.end(order("old", "A:1", "A:2", 100))
	f.handOver("A:1")
	f.Check((<-started).Rows().Do(ctx, func(t *state.Tx) error {
		t.Delete("accounts/holder/1")
		t.Delete("migrated/reopenings")
		return nil
	}))
	o := order("own", "A:1", "A:2", 100)
	o.Deadline = time.Now().Add(time.Hour)
	own := f.end(o)
	f.loseDisk()

	f.refuses("key_reused", second(f.api.Deposit(ctx, "A:1", cash)))
	if h, err := f.holder("A:1").History(ctx, "A:1", 0); len(h.Events) != 2 {
		t.Errorf("its history is %+v (%v)", h, err)
	}
	for original, want := range map[string]client.State{old.ID: client.Refunded, own.ID: client.Paid} {
		back := order(original, "A:2", "A:1", 10)
		back.Returns = original
		if p := f.end(back); p.State != want {
			t.Errorf("a return is %s (%v), and not %s", p.State, p.Failure, want)
		}
	}
}
