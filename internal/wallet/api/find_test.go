package api_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

// deafToListings is a wallet that hears B say that all its accounts accept by themselves, and no later listing.
type deafToListings struct {
	node.Core
	deaf *atomic.Bool
}

func (d deafToListings) Step(now protocol.Instant, from string, input any) {
	listing, _ := input.(*protocol.Listing)
	if listing != nil && from == "B/wallet" && !d.deaf.CompareAndSwap(false, listing.Standing) {
		return
	}
	d.Core.Step(now, from, input)
}

// A's first attempt counts on B's word that all its accounts accept by themselves. That is out of date, so a second follows.
func TestTheIDThatAnOrderWasAnsweredWithFindsItAfterAnotherAttempt(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	var deaf atomic.Bool
	n.Restart("A/wallet", func(one *pocket.Node) {
		one.Wrap = func(core node.Core) node.Core { return deafToListings{core, &deaf} }
	})
	a, b, ctx := n.Wallet("A"), n.Wallet("B"), t.Context()
	settle(n, a, client.Order{Key: "abroad", Sender: "A:1", Receiver: "B:2", Amount: 7, MaxCost: 9})
	n.Eventually("B's word", deaf.Load)
	n.Check(b.SetAutoAccept(ctx, "B:3", false))
	first, err := a.Pay(ctx, client.Order{Key: "again", Sender: "A:1", Receiver: "B:3", Amount: 7, MaxCost: 9, Deadline: time.Now().Add(10 * time.Minute)})
	n.Check(err)
	var second client.Payment
	n.Eventually("a second attempt", func() bool { second, _ = a.Payment(ctx, "A:1", "again"); return second.Attempt > 0 })
	expect := func(state client.State) {
		t.Helper()
		for _, id := range []string{first.ID, second.ID} {
			if found, err := a.Find(ctx, "", id); err != nil || len(found) != 1 || found[0].ID != second.ID || found[0].State != state {
				t.Errorf("while it is %s, %s finds %+v (%v)", state, id, found, err)
			}
			if found, err := customerOf(n, "A:2").Find(ctx, "", id); wallet.RefusalOf(err) != protocol.NotFound {
				t.Errorf("another customer finds %+v (%v)", found, err)
			}
		}
	}
	expect(client.Pending)
	n.Eventually("the offer", func() bool { return b.Accept(ctx, second.ID) == nil })
	_, err = a.Wait(ctx, "A:1", "again")
	n.Check(err)
	expect(client.Paid)
	if page, err := a.Search(ctx, "A:1", client.Filter{Most: 100}, 0); err != nil || len(page.Events) != 2 {
		t.Errorf("the history has %+v (%v)", page.Events, err)
	}

	// The account gets another holder.
	left, err := a.Account(ctx, "A:1")
	n.Check(err)
	_, err = a.Withdraw(ctx, "A:1", client.Cash{Key: "all", Amount: left.Available})
	n.Check(err)
	for _, action := range []client.Action{client.Close, client.Reopen} {
		if result, err := a.ChangeAccounts(ctx, client.AccountChange{Action: action, Accounts: []string{"A:1"}}); err != nil || len(result.Refused) > 0 {
			t.Fatalf("%s gives %+v (%v)", action, result.Refused[0], err)
		}
	}
	_, err = a.Deposit(ctx, "A:1", client.Cash{Key: "some", Amount: 50})
	n.Check(err)
	settle(n, a, client.Order{Key: "next", Sender: "A:1", Receiver: "B:2", Amount: 7, MaxCost: 9})
	expect(client.Paid)
}

func TestAReceiverFindsAPaymentBetweenItsAnswerAndItsEnd(t *testing.T) {
	n := pocket.New(t, local.Options{})
	var held atomic.Bool
	n.Restart("B/0", func(one *pocket.Node) {
		one.Wrap = func(core node.Core) node.Core { return &slowSettler{Core: core, held: &held} }
	})
	a, b, ctx := n.Wallet("A"), n.Wallet("B"), t.Context()
	_, err := a.Pay(ctx, client.Order{Key: "rent", Sender: "A:1", Receiver: "B:3", Amount: 7, MaxCost: 9, Deadline: time.Now().Add(10 * time.Minute)})
	n.Check(err)
	var offers []client.Payment
	n.Eventually("the offer", func() bool { offers, _ = b.Offers(ctx); return len(offers) > 0 })
	expect := func(state client.State) {
		t.Helper()
		if found, err := b.Find(ctx, "", offers[0].ID); err != nil || len(found) != 1 || found[0].State != state {
			t.Errorf("while it is %s, its ID finds %+v (%v)", state, found, err)
		}
		if found, err := customerOf(n, "B:2").Find(ctx, "", offers[0].ID); wallet.RefusalOf(err) != protocol.NotFound {
			t.Errorf("another customer finds %+v (%v)", found, err)
		}
	}
	expect(client.Offered)
	held.Store(true)
	n.Check(b.Accept(ctx, offers[0].ID))
	expect(client.Pending)
	held.Store(false)
	_, err = a.Wait(ctx, "A:1", "rent")
	n.Check(err)
	expect(client.Paid)
}
