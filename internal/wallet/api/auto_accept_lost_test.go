package api_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
)

// A customer turns automatic acceptance off, and is told "Saved". Its wallet then comes back with an old or an empty disk.
func TestAConfirmedRefusalOfAutomaticAcceptanceOutlivesTheWalletsDisk(t *testing.T) {
	bugs.Open(t, 56, bugs.Always)
	for _, disk := range []string{"kept", "old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			n := pocket.New(t, local.Options{AutoAccept: true})
			backup := n.Backup("B/wallet")
			n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", false))
			n.Restart("B/wallet", func(wallet *pocket.Node) {
				switch disk {
				case "old":
					wallet.Disk = backup
				case "empty":
					n.Wipe("B/wallet")
				}
			})

			order := client.Order{Key: "unwanted", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Deadline: time.Now().Add(time.Minute)}
			_, err := n.Wallet("A").Pay(t.Context(), order)
			n.Check(err)
			var p client.Payment
			n.Eventually("the payment to end, or to wait for its receiver", func() bool {
				offers, _ := n.Wallet("B").Offers(t.Context())
				p, _ = n.Wallet("A").Payment(t.Context(), order.Sender, order.Key)
				return len(offers) > 0 || p.State.Final()
			})
			account, err := n.Wallet("B").Account(t.Context(), "B:1")
			n.Check(err)
			if account.AutoAccept || p.State == client.Paid {
				t.Errorf("auto_accept is %v, and a payment that the customer never accepted is %s", account.AutoAccept, p.State)
			}
		})
	}
}
