package api_test

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/files"
	"example.com/relay/internal/local"
	"example.com/relay/lab/memdisk"
	"example.com/relay/lab/pocket"
	"example.com/relay/lab/slow"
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
				c := n.Nodes[l+"/0"].Config
				n.Check(files.Touch(backups[l], filepath.Join(c.Resolve(c.Data), "replica", "restored")))
				n.Nodes[l+"/0"].Disk = backups[l]
				n.Start(l + "/0")
				n.Start(l + "/wallet")
			}
		})
		for _, when := range []string{"after the restore", "once the wallet has lost its disk too"} {
			p, s, r := pay()
			if (p.ID == lost.ID) != (len(ledgers) == 1) || s.Available != sender.Available || r.Available != receiver.Available {
				t.Errorf("%v restored, %s: it has the same ID: %v, and the balances are %d and %d", ledgers, when, p.ID == lost.ID, s.Available, r.Available)
			}
			n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
		}
	}
}
