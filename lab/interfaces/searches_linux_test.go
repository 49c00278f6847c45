package interfaces

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
)

// BenchmarkSearches gives the shop an uneven history that is new at each run, and then searches for payments that it draws from that.
// No search is made twice, and every answer is checked. A fifth of the payments cross ledgers, and one order in fifty fails.
func BenchmarkSearches(b *testing.B) {
	n, ctx, seed := newNetwork(b), b.Context(), rand.Uint64()
	b.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	busy := rand.NewZipf(random, 1.6, 1, customers-3)
	orders := make([]client.Order, *long)
	for i := range orders {
		o := client.Order{Sender: shop, Receiver: fmt.Sprint("A:", 2+busy.Uint64()), Amount: 1 + int64(math.Exp(8+1.5*random.NormFloat64()))}
		if i/client.MaxBatch%5 == 4 {
			o.Receiver = "B" + o.Receiver[1:]
		}
		if o.MaxCost = o.Amount + 3; i/client.MaxBatch%2 == 1 {
			o.Sender, o.Receiver = o.Receiver, o.Sender
		} else if random.IntN(25) == 0 {
			o.Receiver += "-gone"
		}
		orders[i] = o
	}
	at := func(o client.Order) *client.Client { return n.wallets[o.Sender[:1]] }
	inParallel(4, 0, len(orders)/client.MaxBatch, func(i int) {
		batch := orders[i*client.MaxBatch:][:client.MaxBatch]
		for i := range batch {
			batch[i].Key = client.NewKey() // No sooner, or it might be beyond the horizon.
		}
		for ; ; time.Sleep(10 * time.Millisecond) {
			result, err := at(batch[0]).Batch(ctx, client.Batch{Orders: batch})
			if refusal, _ := errors.AsType[*client.Error](err); (refusal == nil || refusal.Code != "busy") && len(must(result, err).Orders) == 0 {
				break
			}
		}
		must(at(batch[0]).Wait(ctx, batch[len(batch)-1].Sender, batch[len(batch)-1].Key))
	})

	other := func(o client.Order) string {
		if o.Sender == shop {
			return o.Receiver
		}
		return o.Sender
	}
	dealings := map[string]int{}
	for _, o := range orders {
		dealings[other(o)]++
	}
	wallet := n.wallets["A"]
	byID := func(p client.Payment) bool {
		return slices.ContainsFunc(must(wallet.Find(ctx, shop, p.ID)), func(found client.Payment) bool { return found.ID == p.ID && found.State == p.State })
	}
	// A page must have the payment, or be full of later ones.
	by := func(filter func(client.Payment) client.Filter) func(client.Payment) bool {
		return func(p client.Payment) bool {
			page := must(wallet.Search(ctx, shop, filter(p), 0))
			return slices.ContainsFunc(page.Events, func(e client.Event) bool { return e.Payment.ID == p.ID }) ||
				page.Before != 0 && page.Events[len(page.Events)-1].Payment.Updated.After(p.Updated.Add(-time.Second))
		}
	}
	size := func(p client.Payment) int64 { return map[bool]int64{true: p.Cost, false: p.Amount}[p.Sender == shop] }
	party := by(func(p client.Payment) client.Filter {
		return client.Filter{Counterparty: other(client.Order{Sender: p.Sender, Receiver: p.Receiver})}
	})
	paid := func(o client.Order) bool { return !strings.HasSuffix(o.Receiver, "-gone") }
	rare := func(o client.Order) bool { return paid(o) && dealings[other(o)] < 50 }
	for _, kind := range []struct {
		name   string
		among  func(client.Order) bool
		search func(client.Payment) bool
	}{
		{"id-sent", func(o client.Order) bool { return o.Sender == shop && paid(o) }, byID},
		{"id-received", func(o client.Order) bool { return o.Receiver == shop }, byID},
		{"id-failed", func(o client.Order) bool { return !paid(o) && o.Receiver[0] == 'B' }, byID},
		{"id-absent", paid, func(client.Payment) bool {
			_, err := wallet.Find(ctx, shop, fmt.Sprintf("%016x%048x", random.Uint64(), 1))
			return err != nil && strings.Contains(err.Error(), "not_found")
		}},
		{"amount", paid, by(func(p client.Payment) client.Filter { return client.Filter{Least: size(p), Most: size(p)} })},
		{"amount-rare", func(o client.Order) bool { return paid(o) && o.Amount > 100_000 }, by(func(p client.Payment) client.Filter { return client.Filter{Least: size(p), Most: size(p) + 50} })},
		{"date", paid, by(func(p client.Payment) client.Filter { return client.Filter{Until: p.Updated.Add(time.Second)} })},
		{"counterparty", paid, party},
		{"rare-neighbour", func(o client.Order) bool { return rare(o) && other(o)[0] == 'A' }, party},
		{"rare-foreigner", func(o client.Order) bool { return rare(o) && other(o)[0] == 'B' }, party},
	} {
		b.Run(kind.name, func(b *testing.B) {
			var times []time.Duration
			var cpu time.Duration
			for b.Loop() {
				var p client.Payment
				for draws := 0; p.ID == ""; draws++ { // An order that failed before any lock has no ID.
					if draws > len(orders) {
						b.Skip("the history has none")
					}
					if o := orders[random.IntN(len(orders))]; kind.among(o) {
						if drawn := must(at(o).Wait(ctx, o.Sender, o.Key)); paid(o) == (drawn.State == client.Paid) {
							p = drawn
						}
					}
				}
				began, used := time.Now(), n.cpu()
				if !kind.search(p) {
					b.Errorf("it does not find %+v", p)
				}
				times, cpu = append(times, time.Since(began)), cpu+n.cpu()-used
			}
			slices.Sort(times)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(times[len(times)-1].Seconds()*1000, "worst-ms")
			b.ReportMetric(cpu.Seconds()*1000/float64(len(times)), "cpu-ms/op")
		})
	}
}
