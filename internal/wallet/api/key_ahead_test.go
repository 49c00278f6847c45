package api_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

func TestAnOrderWhoseKeyIsDatedFarAheadIsToldOfItsClock(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, client.KeyAt(time.Now().Add(2*time.Minute), [10]byte{}), "A:1", "B:2", 10)
	o := client.Order{Key: client.KeyAt(time.Now().Add(time.Hour), [10]byte{}), Sender: "A:1", Receiver: "B:2", Amount: 10, MaxCost: 1000}
	_, err := n.Wallet("A").Pay(t.Context(), o)
	n.Check(err)
	if p, err := n.Wallet("A").Wait(t.Context(), o.Sender, o.Key); p.Failure == nil || p.Failure.Code != "key_ahead" {
		t.Errorf("it is %s (%v): %v", p.State, p.Failure, err)
	}
}
