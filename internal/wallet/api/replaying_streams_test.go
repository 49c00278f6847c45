package api_test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// The streams take a minute to pay for their pages of history, so all of them are still replaying when the offers come.
func TestAReplayGetsNoEventsThatAreNotPaidFor(t *testing.T) {
	slow.Test(t)
	const streams, saved, perSecond = 60, 20_000, 10_000 // A token's allowance, in events.
	n := pocket.New(t, local.Options{})
	order := func(sender, receiver string, batches int) {
		for round := range batches {
			var batch client.Batch
			for i := range client.MaxBatch {
				batch.Orders = append(batch.Orders, client.Order{Key: fmt.Sprint(round, "-", i), Sender: sender, Receiver: receiver, Amount: 1, MaxCost: 1})
			}
			_, err := n.Wallet("A").Batch(t.Context(), batch)
			n.Check(err)
		}
	}
	order("A:1", "A:nobody", 2)
	url, _, _ := n.Local.API("A")
	token, err := n.Wallet("A").Token(t.Context(), "A:1")
	n.Check(err)
	customer := client.New(url, token)
	customer.HTTP = &http.Client{Transport: new(http.Transport)}

	began := time.Now()
	var events atomic.Int64
	var opening sync.WaitGroup
	for range streams {
		opening.Go(func() {
			if stream, err := customer.Events(t.Context(), 0); err == nil {
				go func() {
					defer stream.Close()
					for _, err := stream.NextJSON(); err == nil; _, err = stream.NextJSON() {
						events.Add(1)
					}
				}()
			}
		})
	}
	opening.Wait()
	order("A:0", "A:1", 5)
	for range 100 {
		if got, paid := events.Load(), saved+int64(perSecond*time.Since(began).Seconds()); got > paid {
			t.Fatalf("the wallet wrote %d events, and the token can have paid for %d", got, paid)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
