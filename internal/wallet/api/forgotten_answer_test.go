package api_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

// No other node has heard of the order, so the restore destroys the only record of its refusal.
func TestARefusalThatARestoreLosesIsInItsNamedWindowAndItsRepeatsPayOnce(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	balance := func(ledger, address string) int64 {
		account, err := n.Wallet(ledger).Account(t.Context(), address)
		n.Check(err)
		return account.Available
	}
	senderHad, receiverHad := balance("A", "A:1"), balance("B", "B:2")
	backup := n.Backup("A/0")
	pay(n, "all", "A:1", "A:2", senderHad)
	rent := func() client.Payment {
		pay(n, "rent", "A:1", "B:2", 10)
		p, err := n.Wallet("A").Payment(t.Context(), "A:1", "rent")
		n.Check(err)
		return p
	}
	refused := rent()
	var from, to time.Time
	n.Restart("A/0", func(*pocket.Node) {
		era := n.Restore("A/0", backup)
		from, to = era.Kept.Time.Time(), era.Began.Time()
	})
	if refused.State != client.Refused || refused.Updated.Before(from) || refused.Updated.After(to) {
		t.Errorf("it was %s at %v, and the restore says that it has lost %v to %v", refused.State, refused.Updated, from, to)
	}
	n.LiftHalt("A")
	second, third := rent(), rent()
	if second.State != client.Paid || third.ID != second.ID {
		t.Errorf("its repeats are told %+v, and then %+v", second, third)
	}
	n.Eventually("the receiver to be paid", func() bool { return balance("B", "B:2") > receiverHad })
	if paid, got := senderHad-balance("A", "A:1"), balance("B", "B:2")-receiverHad; paid != second.Cost || got != 10 {
		t.Errorf("the sender has paid %d, and the receiver has got %d", paid, got)
	}
}
