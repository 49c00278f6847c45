package api_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
)

func TestAnOrderThatEndedUnpaidIsNotPaidAfterARestore(t *testing.T) {
	bugs.Open(t, 2763, bugs.Always)
	n := pocket.New(t, local.Options{AutoAccept: true})
	account, err := n.Wallet("A").Account(t.Context(), "A:1")
	n.Check(err)
	backup := n.Backup("A/0")
	pay(n, "all", "A:1", "A:2", account.Available)
	rent := func() client.State {
		pay(n, "rent", "A:1", "B:2", 10)
		p, _ := n.Wallet("A").Payment(t.Context(), "A:1", "rent")
		return p.State
	}
	first := rent()
	n.Restart("A/0", func(*pocket.Node) { n.Restore("A/0", backup) })
	n.LiftHalt("A")
	if second := rent(); second != first {
		t.Errorf("it was told %s, and then %s", first, second)
	}
}
