package api_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// restore puts a backup of A's ledger in place. The wallet is stopped in good order, as the guide says, and so keeps all that it wrote.
func restore(n *pocket.Network, backup *memdisk.Disk) {
	disk := n.Nodes["A/wallet"].Disk
	n.Restart("A/wallet", func(w *pocket.Node) {
		w.Disk = disk
		n.Stop("A/0")
		n.Restore("A/0", backup)
		n.Start("A/0")
	})
	n.LiftHalt("A")
}

// The second restore loses the era in which the payment was made.
func TestARepeatFindsALostPaymentThoughItsEraIsLostToo(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	backups := []*memdisk.Disk{n.Backup("A/0"), n.Backup("A/0")}
	order := client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 10, MaxCost: 100, Mode: client.Universal, Deadline: time.Now().Add(time.Minute)}
	var ids []string
	for _, backup := range backups {
		restore(n, backup)
		_, err := n.Wallet("A").Pay(t.Context(), order)
		n.Check(err)
		p, err := n.Wallet("A").Wait(t.Context(), "A:1", "rent")
		n.Check(err)
		if p.State != client.Paid {
			t.Fatalf("it is %s: %v", p.State, p.Failure)
		}
		ids = append(ids, p.ID)
	}
	if ids[0] != ids[1] {
		t.Errorf("the receiver is paid twice: %v", ids)
	}
}
