package api_test

import (
	"context"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// An application waits for a payment with a timeout, and asks again each time. It never has two calls open.
func TestWaitsThatWereGivenUpKeepNobodyFromAPayment(t *testing.T) {
	slow.Timed(t)
	n := pocket.New(t, local.Options{})
	wallet := n.Wallet("A")
	o := client.Order{Key: "rent", Sender: "A:1", Receiver: "B:2", Amount: 100, MaxCost: 200, Deadline: time.Now().Add(10 * time.Minute)}
	_, err := wallet.Pay(t.Context(), o)
	n.Check(err)
	for i := range 100 {
		briefly, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
		_, err := wallet.Wait(briefly, o.Sender, o.Key)
		if timedOut := briefly.Err() != nil; !timedOut {
			t.Errorf("wait number %d, with no other call open: %v", i+1, err)
			cancel()
			break
		}
		cancel()
	}
	time.Sleep(2 * time.Second)
	if _, err := wallet.Pay(t.Context(), o); err != nil {
		t.Errorf("the same order again, whose money is locked, two seconds after the last call ended: %v", err)
	}
}
