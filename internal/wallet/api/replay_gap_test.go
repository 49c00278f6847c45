package api_test

import (
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
)

// A wallet is restarted with many offers open. Its applications come back within a second, each with the cursor that it had seen.
func TestAStreamThatResumesWhileItsWalletIsBehindMissesNoOutcome(t *testing.T) {
	bugs.Open(t, 48, bugs.Always)
	const senders, each, followers = 10, 1000, 8
	n := pocket.New(t, local.Options{})
	ctx, a, b := t.Context(), n.Wallet("A"), n.Wallet("B")
	for s := range senders {
		var batch client.Batch
		for i := range each {
			batch.Orders = append(batch.Orders, client.Order{
				Key: strconv.Itoa(i), Sender: "A:" + strconv.Itoa(s), Receiver: "B:2", Amount: 1, MaxCost: 3, Memo: strings.Repeat("x", 256),
				Deadline: time.Now().Add(5*time.Minute + time.Duration(s)*3*time.Second),
			})
		}
		_, err := a.Batch(ctx, batch)
		n.Check(err)
		time.Sleep(300 * time.Millisecond)
	}
	open := 0
	for still := 0; still < 4; time.Sleep(250 * time.Millisecond) {
		offers, err := b.Offers(ctx)
		if n.Check(err); len(offers) == open {
			still++
		} else {
			open, still = len(offers), 0
		}
	}

	// follow does as openapi.yaml says, until it hears of the last payment. It returns how many others it was told were paid.
	follow := func(cursor uint64) int {
		paid := map[string]bool{}
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			stream, err := b.Events(ctx, cursor)
			for err == nil {
				var e client.Event
				if e, err = stream.Next(); err != nil {
					stream.Close()
				} else if cursor = max(cursor, e.Cursor); e.Payment.State == client.Paid && e.Payment.Memo == "last" {
					stream.Close()
					return len(paid)
				} else if e.Payment.State == client.Paid {
					paid[e.Payment.ID] = true
				}
			}
		}
		return len(paid)
	}

	n.Stop("B/wallet")
	n.Nodes["B/wallet"].Config.Wallet.AutoAccept = true // The shortest way to have them all accepted once it is back.
	n.Start("B/wallet")
	n.Eventually("the wallet", func() bool { _, err := b.Account(ctx, "B:2"); return err == nil })
	var following sync.WaitGroup
	told := make([]int, followers)
	for i := range told {
		following.Go(func() { told[i] = follow(uint64(open)) }) // So far the ledger's only changes are those offers.
		time.Sleep(75 * time.Millisecond)
	}
	n.Eventually("the money", func() bool { account, _ := b.Account(ctx, "B:2"); return account.Available == 100000+int64(open) })
	time.Sleep(2 * time.Second)
	pay(n, "last", "A:1", "B:3", 1)
	following.Wait()

	if control := follow(uint64(open)); control != open {
		t.Fatalf("a stream that is opened once all is quiet has %d of %d", control, open)
	}
	for i, count := range told {
		if count != open {
			t.Errorf("%d payments were paid. A stream that resumed %d ms after the wallet was back has gone past %d of them without a word", open, 75*i, open-count)
		}
	}
}
