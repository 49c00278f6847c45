package api_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The ledger can save nothing for such an order, so no event would ever tell of it.
func TestABatchRefusesAnOrderFromAnAccountThatTheWalletOnlyWatches(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	identity := func(name string) protocol.PublicKey { return n.Nodes[name].Config.Self().Identity() }
	n.Restart("B/0", func(l *pocket.Node) {
		n.Wipe("B/0")
		l.Config.Ledger.Accounts = append(l.Config.Ledger.Accounts,
			config.Account{Name: "watched", Owner: identity("AB"), Watcher: new(identity("B/wallet")), Balance: 500},
			config.Account{Name: "owned", Owner: identity("B/wallet"), Watcher: new(identity("B/wallet")), Balance: 500})
	})
	pay(n, "first", "A:1", "B:watched", 1) // The wallet has then heard of the account.
	for _, key := range []string{"k", "again"} {
		order := func(sender string) client.Order {
			return client.Order{Key: key, Sender: sender, Receiver: "B:1", Amount: 10, MaxCost: 10}
		}
		result, err := n.Wallet("B").Batch(t.Context(), client.Batch{Orders: []client.Order{order("B:watched"), order("B:owned")}})
		if n.Check(err); len(result.Orders) != 1 || result.Orders[0] == nil || result.Orders[0].Code != string(protocol.NotAuthorized) {
			t.Errorf("the batch's refusals are %v", result.Orders)
		}
	}
}

// Such an offer has no record, like one that an earlier release took. That release left no note of its default either.
func TestTheDefaultDoesNotCoverAnOlderOfferThatHasNoRecord(t *testing.T) {
	slow.Medium(t)
	for _, noted := range []bool{true, false} {
		n := pocket.New(t, local.Options{AutoAccept: true})
		identity := func(name string) protocol.PublicKey { return n.Nodes[name].Config.Self().Identity() }
		n.Restart("B/0", func(l *pocket.Node) {
			n.Wipe("B/0")
			l.Config.Ledger.Accounts = append(l.Config.Ledger.Accounts, config.Account{Name: "watched", Owner: identity("AB"), Watcher: new(identity("B/wallet"))})
		})
		n.Restart("B/wallet", func(w *pocket.Node) { w.Config.Wallet.AutoAccept = false })
		order := client.Order{Key: "unwanted", Sender: "A:1", Receiver: "B:watched", Amount: 100, MaxCost: 200, Deadline: time.Now().Add(time.Minute)}
		_, err := n.Wallet("A").Pay(t.Context(), order)
		n.Check(err)
		waiting := func() bool {
			offers, _ := n.Wallet("B").Offers(t.Context())
			return len(offers) == 1
		}
		n.Eventually("the offer", waiting)
		for start := range 2 {
			n.Restart("B/wallet", func(w *pocket.Node) {
				w.Config.Wallet.AutoAccept = true
				if !noted {
					n.Wipe("B/wallet")
				}
			})
			var p client.Payment
			n.Eventually("the offer to end, or to be shown again", func() bool {
				p, _ = n.Wallet("A").Payment(t.Context(), order.Sender, order.Key)
				return waiting() || p.State.Final()
			})
			if p.State == client.Paid {
				t.Fatalf("at start %d (with its disk: %v), the wallet signs for an offer that its customer had left unanswered", start+1, noted)
			}
		}
	}
}

func TestAnOldDiskDoesNotHaveTheDefaultCoverAnOfferThatHasNoRecord(t *testing.T) {
	leaveUnansweredThenStartOldDisk(pocket.New(t, local.Options{AutoAccept: true}), func() {})
}

// withoutNumberedAccounts has B's wallet start as one whose accounts all have names.
func withoutNumberedAccounts(n *pocket.Network) {
	n.Restart("B/wallet", func(w *pocket.Node) { w.Config.Wallet.Customers = 0 })
}

func TestAWalletWithNamedAccountsFindsTheDefaultsChanges(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	withoutNumberedAccounts(n)
	leaveUnansweredThenStartOldDisk(n, func() { pay(n, "first", "A:1", "B:3", 1) })
}

func TestAnOldDiskAcceptsNoUnansweredOfferThoughTheWalletCouldWriteNothing(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	n.Restart("B/wallet", func(w *pocket.Node) {
		w.Config.Wallet.Customers = 0
		n.Stop("B/0")
		n.Wipe("B/0") // What its first process wrote there would give it an anchor.
		n.Start("B/0")
	})
	leaveUnansweredThenStartOldDisk(n, func() {})
}

// leaveUnansweredThenStartOldDisk has an offer wait while the default is off. The disk is from before that, and from before use is called.
func leaveUnansweredThenStartOldDisk(n *pocket.Network, use func()) {
	t := n.T
	identity := func(name string) protocol.PublicKey { return n.Nodes[name].Config.Self().Identity() }
	n.Restart("B/0", func(l *pocket.Node) {
		n.Wipe("B/0")
		l.Config.Ledger.Accounts = append(l.Config.Ledger.Accounts, config.Account{Name: "watched", Owner: identity("AB"), Watcher: new(identity("B/wallet"))})
	})
	old := n.Backup("B/wallet")
	use()
	n.Restart("B/wallet", func(w *pocket.Node) { w.Config.Wallet.AutoAccept = false })
	order := client.Order{Key: "unwanted", Sender: "A:1", Receiver: "B:watched", Amount: 100, MaxCost: 200, Deadline: time.Now().Add(time.Minute)}
	_, err := n.Wallet("A").Pay(t.Context(), order)
	n.Check(err)
	waiting := func() bool {
		offers, _ := n.Wallet("B").Offers(t.Context())
		return len(offers) == 1
	}
	n.Eventually("the offer", waiting)
	n.Restart("B/wallet", func(w *pocket.Node) { w.Config.Wallet.AutoAccept, w.Disk = true, old })
	var p client.Payment
	n.Eventually("the offer to end, or to be shown again", func() bool {
		p, _ = n.Wallet("A").Payment(t.Context(), order.Sender, order.Key)
		return waiting() || p.State.Final()
	})
	if p.State == client.Paid {
		t.Error("the wallet signs for an offer that its customer had left unanswered")
	}
}

// deafToChanges is a wallet that is about to stop, and reads no more of its ledger's stream.
type deafToChanges struct {
	node.Core
	deaf, missed *atomic.Bool
}

func (d deafToChanges) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Changes); ok && d.deaf.Load() {
		for _, e := range m.Escrows {
			if e.State == protocol.Prepared {
				d.missed.Store(true)
			}
		}
		return
	}
	d.Core.Step(now, from, input)
}

// One customer has chosen to be asked, so a first payment to another is not prompt.
func TestTheDefaultCoversAnOfferThatCameDuringARestart(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:0", false))
	var deaf, missed atomic.Bool
	n.Restart("B/wallet", func(w *pocket.Node) {
		w.Wrap = func(core node.Core) node.Core { return deafToChanges{core, &deaf, &missed} }
	})
	autoAccepts(n, "B:0")
	n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
	deaf.Store(true)
	order := client.Order{Key: "k", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Deadline: time.Now().Add(time.Minute)}
	_, err := n.Wallet("A").Pay(t.Context(), order)
	n.Check(err)
	n.Eventually("the escrow", missed.Load)
	n.Restart("B/wallet", func(w *pocket.Node) { w.Wrap = nil })
	n.Eventually("the payment", func() bool {
		if offers, _ := n.Wallet("B").Offers(t.Context()); len(offers) > 0 {
			t.Fatal("the offer waits for a customer who accepts automatically")
		}
		p, _ := n.Wallet("A").Payment(t.Context(), order.Sender, order.Key)
		return p.State == client.Paid
	})
}
