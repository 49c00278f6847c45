package api_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

func payRent(n *pocket.Network) client.Payment {
	pay(n, "rent", "A:1", "B:2", 10)
	p, err := n.Wallet("A").Payment(n.Context(), "A:1", "rent")
	n.Check(err)
	return p
}

// loseARefusal has A:1 spend all that it has and order its rent, and a restore lose both. It returns the answer and the lost window.
func loseARefusal(n *pocket.Network, has int64) (answer client.Payment, from, to time.Time) {
	backup := n.Backup("A/0")
	pay(n, "all", "A:1", "A:2", has)
	answer = payRent(n)
	n.Restart("A/0", func(*pocket.Node) {
		era := n.Restore("A/0", backup)
		from, to = era.Kept.Time.Time(), era.Began.Time()
	})
	return answer, from, to
}

// No other node has heard of the order, so the restore destroys the only record of its refusal.
func TestARefusalThatARestoreLosesIsInItsNamedWindowAndItsRepeatsPayOnce(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	balance := func(ledger, address string) int64 {
		account, err := n.Wallet(ledger).Account(t.Context(), address)
		n.Check(err)
		return account.Available
	}
	senderHad, receiverHad := balance("A", "A:1"), balance("B", "B:2")
	refused, from, to := loseARefusal(n, senderHad)
	if refused.State != client.Refused || refused.Updated.Before(from) || refused.Updated.After(to) {
		t.Errorf("it was %s at %v, and the restore says that it has lost %v to %v", refused.State, refused.Updated, from, to)
	}
	n.LiftHalt("A")
	second, third := payRent(n), payRent(n)
	if second.State != client.Paid || third.ID != second.ID {
		t.Errorf("its repeats are told %+v, and then %+v", second, third)
	}
	n.Eventually("the receiver to be paid", func() bool { return balance("B", "B:2") > receiverHad })
	if paid, got := senderHad-balance("A", "A:1"), balance("B", "B:2")-receiverHad; paid != second.Cost || got != 10 {
		t.Errorf("the sender has paid %d, and the receiver has got %d", paid, got)
	}
}
