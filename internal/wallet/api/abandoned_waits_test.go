package api_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// A client waits for a slow receiver, one call at a time, each with a timeout. It never has two calls open.
func TestWaitsThatHaveTimedOutDoNotLockAPayment(t *testing.T) {
	slow.Timed(t)
	for _, polls := range []int{10, 100} {
		t.Run(fmt.Sprint(polls, " waits"), func(t *testing.T) {
			n := pocket.New(t, local.Options{})
			wallet := n.Wallet("A")
			order := client.Order{Key: "slow", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Deadline: time.Now().Add(time.Minute)}
			_, err := wallet.Pay(t.Context(), order)
			n.Check(err)
			wait := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
				defer cancel()
				if _, err := wallet.Wait(ctx, order.Sender, order.Key); ctx.Err() == nil {
					return err
				}
				return nil
			}
			for range polls {
				_ = wait()
			}
			time.Sleep(time.Second)
			if err := wait(); err != nil {
				t.Errorf("with no call open, a wait is refused: %v", err)
			}
			if _, err := wallet.Pay(t.Context(), order); err != nil {
				t.Errorf("with no call open, a repeat of the order is refused: %v", err)
			}
		})
	}
}
