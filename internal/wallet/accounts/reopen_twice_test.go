package accounts_test

import (
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// spoilOpenings has a ledger refuse to open account 1, while on is set.
type spoilOpenings struct {
	node.Core
	on *atomic.Bool
}

func (s spoilOpenings) Step(now protocol.Instant, from string, input any) {
	if r, ok := input.(*protocol.Request); ok && s.on.Load() {
		if m, ok := r.Body.(*protocol.Administer); ok && m.Act == protocol.OpenAccount && m.Account == "1" {
			m.Attempt = 1
		}
	}
	s.Core.Step(now, from, input)
}

func TestAReopeningThatIsTriedTwiceCountsOneHolder(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	var spoil atomic.Bool
	f.Restart("A/0", func(n *pocket.Node) { n.Wrap = func(c node.Core) node.Core { return spoilOpenings{c, &spoil} } })
	f.empty("A:1")
	f.change(client.Close, "", "A:1")
	f.change(client.Reopen, "", "A:1")
	deposit := func(key string) {
		f.Check(second(f.api.Deposit(t.Context(), "A:1", client.Cash{Key: key, Amount: 1000})))
	}
	deposit("second holder's")
	backup := f.Backup("A/0")

	f.empty("A:1")
	f.change(client.Close, "", "A:1")
	spoil.Store(true)
	f.change(client.Reopen, "0:malformed", "A:1")
	spoil.Store(false)
	f.change(client.Close, "", "A:1")
	f.change(client.Reopen, "", "A:1")
	deposit("third holder's")
	f.pay("rent", "A:1", "B:1", 100, "paid")

	f.restore(backup)
	a, err := f.api.Account(t.Context(), "A:1")
	f.Check(err)
	f.Check(second(f.api.Withdraw(t.Context(), "A:1", client.Cash{Key: "the rest", Amount: a.Available, PaidOut: true})))
	f.change(client.Close, "", "A:1")
	f.change(client.Reopen, "", "A:1")
	f.pay("rent", "A:1", "B:1", 100, "paid")
}

func TestAHolderWhoDidNothingIsCountedBeforeARestoreAndAfter(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	backup := f.Backup("A/0")
	twoHolders := func() {
		a, err := f.api.Account(t.Context(), "A:1")
		f.Check(err)
		f.Check(second(f.api.Withdraw(t.Context(), "A:1", client.Cash{Key: "all", Amount: a.Available, PaidOut: true})))
		for range 2 {
			f.change(client.Close, "", "A:1")
			f.change(client.Reopen, "", "A:1")
		}
	}
	twoHolders()
	f.Check(second(f.api.Deposit(t.Context(), "A:1", client.Cash{Key: "first", Amount: 1000})))
	f.pay("rent", "A:1", "B:1", 100, "paid")
	f.restore(backup)
	twoHolders()
	f.pay("rent", "A:1", "B:1", 100, "paid")
}
