package banks_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// BenchmarkPayments sends atomic payments from A to B, and stops the clock when the cores have posted them all. Run it with -benchtime 100000x.
func BenchmarkPayments(b *testing.B) {
	for cores, name := range []string{"no core", "the senders' core", "both cores"} {
		b.Run(name, func(b *testing.B) {
			const customers = 1000
			w, prefixes := newWorld(b), []string{"A:", "B:"}
			var all []*bank
			for i := range cores {
				all = append(all, w.newBank(prefixes[i][:1], customers, 1_000_000, func(url string) string { return url }))
				prefixes[i] += "c"
			}
			w.up(all...)
			b.ResetTimer()
			paid := w.flood(b.N, func(n int) client.Order {
				return client.Order{
					Key: client.NewKey(), Sender: fmt.Sprint(prefixes[0], n%customers), Receiver: fmt.Sprint(prefixes[1], n*7%customers),
					Amount: 10, MaxCost: 20, Mode: client.Atomic,
				}
			})
			for _, bank := range all {
				w.eventually(bank.unsettled)
			}
			b.StopTimer()
			for _, bank := range all {
				var posted int
				w.check(bank.books.QueryRow(b.Context(), `SELECT count(*) FROM postings WHERE payment <> '' AND credit <> 'pool'`).Scan(&posted))
				if posted != paid {
					b.Fatalf("%d were paid, and the core of %s has posted %d", paid, bank.ledger, posted)
				}
			}
			b.ReportMetric(float64(paid)/b.Elapsed().Seconds(), "paid/s")
			b.ReportMetric(float64(b.N-paid), "unpaid")
		})
	}
}

// flood keeps 4,000 orders under way at A's wallet, and returns how many of them were paid.
func (w *world) flood(orders int, order func(n int) client.Order) int {
	const underWay, perBatch = 4000, 100
	wallet, places := w.wallet("A"), make(chan struct{}, underWay)
	stream, err := wallet.Events(w.Context(), client.Now)
	w.check(err)
	defer stream.Close()
	var paid atomic.Int64
	broken := make(chan error, 1)
	go func() {
		ended := map[string]bool{} // An event may come twice.
		e, err := stream.Next()
		for ; err == nil; e, err = stream.Next() {
			p := &e.Payment
			if !p.State.Final() || ended[p.Key] || p.Receiver == "A:pool" { // The funding's events may come late.
				continue
			}
			if ended[p.Key] = true; p.State == client.Paid {
				paid.Add(1)
			}
			<-places
		}
		broken <- err
	}()
	take := func() {
		select {
		case places <- struct{}{}:
		case err := <-broken:
			w.Fatal(err)
		}
	}
	for n := 0; n < orders; {
		var batch client.Batch
		for ; n < orders && len(batch.Orders) < perBatch; n++ {
			take()
			batch.Orders = append(batch.Orders, order(n))
		}
		go func() {
			result, err := wallet.Batch(w.Context(), batch)
			for busy(err) && node.Sleep(w.Context(), 50*time.Millisecond) {
				result, err = wallet.Batch(w.Context(), batch)
			}
			if err != nil {
				broken <- err
			}
			for range result.Orders {
				<-places
			}
		}()
	}
	for range underWay {
		take()
	}
	return int(paid.Load())
}

func busy(err error) bool { return wallet.RefusalOf(err) == protocol.Busy }
