package api_test

import (
	"encoding/json"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The repeat has the lost escrow's ID, so the connector's slot on B is taken by the old offer.
func TestAConnectorIsNotBlamedForAnOrderThatIsRepeatedAfterARestore(t *testing.T) {
	slow.Test(t)
	t.Parallel() // It only waits, for the repeat's deadline.
	n := pocket.New(t, local.Options{})
	backup := n.Backup("A/0")
	order := client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Universal}
	order.Deadline = time.Now().Add(10 * time.Second)
	_, err := n.Wallet("A").Pay(t.Context(), order)
	n.Check(err)
	n.Eventually("the offer", func() bool {
		offers, _ := n.Wallet("B").Offers(t.Context())
		return len(offers) == 1
	})
	n.Restart("AB", func(*pocket.Node) {
		n.Stop("A/wallet")
		n.Stop("A/0")
		n.Nodes["A/0"].Disk = backup
		n.Start("A/0")
		n.Start("A/wallet")
	})
	order.Deadline = time.Now().Add(30 * time.Second) // As when the wallet chooses it.
	_, err = n.Wallet("A").Pay(t.Context(), order)
	n.Check(err)
	p, err := n.Wallet("A").Wait(t.Context(), order.Sender, order.Key)
	n.Check(err)
	if p.Failure != nil && p.Failure.Code == "stalled" && p.Failure.By == "AB" {
		t.Errorf("the connector did all that it could, and the order ends with: %v", p.Failure)
	}
}

// The old signature, like an old verdict, would settle a repeat with the same ID. That is right only if the receiver still has the money.
func TestARepeatedOrderIsANewPaymentOnlyIfBothLedgersHaveLostIt(t *testing.T) {
	slow.Medium(t)
	for _, ledgers := range [][]string{{"A"}, {"A", "B"}} {
		n := pocket.New(t, local.Options{})
		n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", true))
		backups := map[string]*memdisk.Disk{"A": n.Backup("A/0"), "B": n.Backup("B/0")}
		order := client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Universal, Deadline: time.Now().Add(50 * time.Second)}
		before, err := n.Wallet("B").Account(t.Context(), order.Receiver)
		n.Check(err)
		pay := func() (p client.Payment, sender, receiver client.Account) {
			_, err := n.Wallet("A").Pay(t.Context(), order)
			n.Check(err)
			p, err = n.Wallet("A").Wait(t.Context(), order.Sender, order.Key)
			n.Check(err)
			if p.State != client.Paid {
				t.Fatalf("%v restored: it is %s: %v", ledgers, p.State, p.Failure)
			}
			n.Eventually("the receiver's money", func() bool {
				receiver, err = n.Wallet("B").Account(t.Context(), order.Receiver)
				return err == nil && receiver.Available > before.Available
			})
			sender, err = n.Wallet("A").Account(t.Context(), order.Sender)
			n.Check(err)
			return p, sender, receiver
		}
		lost, sender, receiver := pay()
		n.Restart("AB", func(*pocket.Node) {
			for _, l := range ledgers {
				n.Stop(l + "/wallet")
				n.Stop(l + "/0")
				n.Restore(l+"/0", backups[l])
				n.Start(l + "/0")
				n.Start(l + "/wallet")
			}
		})
		for _, l := range ledgers {
			n.LiftHalt(l)
		}
		n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", true)) // A new era suspends it.
		for _, when := range []string{"after the restore", "once the wallet has lost its disk too"} {
			p, s, r := pay()
			if (p.ID == lost.ID) != (len(ledgers) == 1) || s.Available != sender.Available || r.Available != receiver.Available {
				t.Errorf("%v restored, %s: it has the same ID: %v, and the balances are %d and %d", ledgers, when, p.ID == lost.ID, s.Available, r.Available)
			}
			n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
		}
	}
}

// repeatAfterGoingBack pays an order. Then both ledgers are put back with no new era, and no witness stops them, while A's
// wallet is treated in some way, and the order is repeated. With the lost ID, the old signature would settle it.
func repeatAfterGoingBack(t *testing.T, wallet func(n *pocket.Network, oldDisk *memdisk.Disk, goBack func())) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	old := map[string]*memdisk.Disk{"A/0": n.Backup("A/0"), "B/0": n.Backup("B/0"), "A/wallet": n.Backup("A/wallet")}
	order := client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 10, MaxCost: 100, Mode: client.Universal, Deadline: time.Now().Add(time.Minute)}
	pay := func() protocol.PaymentID {
		_, err := n.Wallet("A").Pay(t.Context(), order)
		n.Check(err)
		p, err := n.Wallet("A").Wait(t.Context(), "A:1", "rent")
		n.Check(err)
		if p.State != client.Paid {
			t.Fatalf("it is %s: %v", p.State, p.Failure)
		}
		// A payment is prompt only if B's latest listing has come by then. An ID that differs by that alone is luck.
		var receipt struct{ Terms protocol.Terms }
		n.Check(json.Unmarshal(p.Receipt, &receipt))
		receipt.Terms.Prompt = false
		return receipt.Terms.ID()
	}
	lost := pay()
	wallet(n, old["A/wallet"], func() {
		for _, name := range []string{"AB", "B/wallet", "A/0", "B/0"} {
			n.Stop(name)
		}
		n.Nodes["A/0"].Disk, n.Nodes["B/0"].Disk = old["A/0"], old["B/0"]
		for _, name := range []string{"A/0", "B/0", "B/wallet", "AB"} {
			n.Start(name)
		}
	})
	n.Ready()
	if pay() == lost {
		t.Error("both ledgers have lost the payment, and the repeat has its ID")
	}
}

func TestARepeatIsANewPaymentIfBothLedgersGoBackUnderARunningWallet(t *testing.T) {
	slow.Test(t)
	repeatAfterGoingBack(t, func(_ *pocket.Network, _ *memdisk.Disk, goBack func()) { goBack() })
}

func TestARepeatIsANewPaymentIfTheWalletsDiskGoesBackWithBothLedgers(t *testing.T) {
	repeatAfterGoingBack(t, func(n *pocket.Network, oldDisk *memdisk.Disk, goBack func()) {
		n.Stop("A/wallet")
		goBack()
		n.Nodes["A/wallet"].Disk = oldDisk
		n.Start("A/wallet")
	})
}
