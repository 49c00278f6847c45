package api_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
)

func TestARefusalIsFinalThoughARestoreLosesIt(t *testing.T) {
	bugs.Open(t, 2763, bugs.Always)
	n := pocket.New(t, local.Options{AutoAccept: true})
	sender, err := n.Wallet("A").Account(t.Context(), "A:1")
	n.Check(err)
	first, _, _ := loseARefusal(n, sender.Available)
	n.LiftHalt("A")
	if second := payRent(n); first.State != client.Refused || second.State != client.Refused {
		t.Errorf("the order is told %s, and then %s", first.State, second.State)
	}
}
