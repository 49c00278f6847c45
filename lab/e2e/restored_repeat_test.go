package e2e

import (
	"os"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// A ledger is restored from a backup, and a customer repeats a universal order that it has lost. The connector's
// onward slot still has the old payment. That must not keep it from claiming for a payment that was ordered since.
func TestAnOrderThatIsRepeatedAfterARestoreCostsNoOtherClaim(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("network.json", drainingNetwork)
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	a, err := n.Client("A")
	t.check(err)
	b, err := n.Client("B")
	t.check(err)
	t.check(b.SetAutoAccept(t.Context(), "B:2", false))
	data, backup := n.Path("A/0", local.DataFolder), n.Path("A/0", "backup")
	n.Stop("A/0")
	t.check(os.CopyFS(backup, os.DirFS(data)))
	t.check(n.Start("A/0"))
	t.check(n.WaitReady(t.Context()))
	t.run("relay admin wait " + n.Path("K", local.ConfigFile))

	rent := client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 1, MaxCost: 2, Mode: client.Universal}
	_, err = a.Pay(t.Context(), rent)
	t.check(err)
	if p, err := a.Wait(t.Context(), "A:1", "rent"); err != nil || p.State != client.Paid {
		t.Fatalf("before the restore: %+v, %v", p, err)
	}

	restarted := []string{"A/0", "A/wallet", "K"}
	for _, name := range restarted {
		n.Stop(name)
	}
	t.check(os.RemoveAll(data))
	t.run("relay ledger restore " + n.Path("A/0", local.ConfigFile) + " " + backup)
	for _, name := range restarted {
		t.check(n.Start(name))
	}
	t.check(n.WaitReady(t.Context()))
	t.run("relay admin wait " + n.Path("K", local.ConfigFile))
	t.await("relay suspended A", "freezes")
	t.run("relay confirm A freezes")

	_, err = a.Pay(t.Context(), client.Order{Key: "car", Sender: "A:2", Receiver: "B:2", Amount: 500, MaxCost: 501, Mode: client.Universal})
	t.check(err)
	var offers []client.Payment
	t.eventually("the offer", func() bool { offers, _ = b.Offers(t.Context()); return len(offers) == 1 })
	_, err = a.Pay(t.Context(), rent)
	t.check(err)
	time.Sleep(2 * time.Second)
	t.check(b.Accept(t.Context(), offers[0].ID))
	t.eventually("the receiver's money", func() bool { account, _ := b.Account(t.Context(), "B:2"); return account.Available == 500 })
	t.eventually("the connector's claim", func() bool {
		account, err := a.Account(t.Context(), "A:2")
		return err == nil && account.Available == 499 && account.Held == 0
	})
}
