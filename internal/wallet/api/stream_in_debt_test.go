package api_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func TestAStreamHasAHeartbeatWhileItsTokenIsInDebt(t *testing.T) {
	slow.Timed(t)
	n := pocket.New(t, local.Options{})
	url, _, _ := n.Local.API("A")
	token, err := n.Wallet("A").Token(t.Context(), "A:1")
	n.Check(err)
	customer := client.New(url, token)
	early, err := customer.Events(t.Context(), client.Now)
	n.Check(err)
	defer early.Close()

	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 60 { // Their pages take 6 s to pay for.
		readers.Go(func() {
			for ctx.Err() == nil {
				_, _ = customer.History(ctx, "A:1", 0)
			}
		})
	}
	time.Sleep(time.Second)
	follow := func(which string, stream *client.Stream) {
		if _, err := stream.Next(); err != nil {
			t.Errorf("the stream that was opened %s the debt: %v", which, err)
		}
	}
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { follow("before", early) })
	refuse(n, "k", 1)
	late, err := customer.Events(t.Context(), 0)
	n.Check(err)
	defer late.Close()
	follow("during", late)
}
