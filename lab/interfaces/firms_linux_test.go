package interfaces

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
)

// BenchmarkFirms times what support, a compliance officer and an operator ask, when the shop has sent half of the payments and received the rest.
// A "cold" call is the first of its kind, and is made once.
func BenchmarkFirms(b *testing.B) {
	n, ctx := newNetwork(b), b.Context()
	wallet := n.wallets["A"]
	pay := func(sender, receiver, key string, amount int64) string {
		must(wallet.Pay(ctx, client.Order{Key: key, Sender: sender, Receiver: receiver, Amount: amount, MaxCost: amount + 2}))
		return must(wallet.Wait(ctx, sender, key)).ID
	}
	received, sent, early := pay(quiet, shop, "oldest", 777), pay(shop, "B:1", "oldest", 555), time.Now()
	for _, payments := range []int{short, *long} {
		inParallel(4, n.made/client.MaxBatch, payments/client.MaxBatch, func(int) {
			orders := make([]client.Order, client.MaxBatch)
			for i := range orders {
				orders[i] = client.Order{Key: client.NewKey(), Sender: fmt.Sprint("A:", 2+i%(customers-2)), Receiver: shop, Amount: 10, MaxCost: 10}
				if o := &orders[i]; i%2 == 1 {
					o.Sender, o.Receiver = o.Receiver, o.Sender
				}
			}
			for last := orders[len(orders)-1]; ; time.Sleep(10 * time.Millisecond) {
				if refused := must(wallet.Batch(ctx, client.Batch{Orders: orders})).Orders; len(refused) == 0 {
					must(wallet.Wait(ctx, last.Sender, last.Key))
					return
				}
			}
		})
		n.made = payments
		latest := pay(shop, "A:2", fmt.Sprint("after-", payments), 10)
		b.Run(fmt.Sprint(payments), func(b *testing.B) {
			find := func(id string) func() int { return func() int { return len(must(wallet.Find(ctx, shop, id))) } }
			filter := func(f client.Filter) func() int {
				return func() int { return len(must(wallet.Search(ctx, shop, f, 0)).Events) }
			}
			cold := func(name string, call func() int) {
				began := time.Now()
				items, took := call(), time.Since(began)
				b.Run(name+"-cold", func(b *testing.B) {
					b.ReportMetric(float64(took), "ns/op")
					b.ReportMetric(float64(items), "items/op")
				})
				measure(b, name, n.cpu, call)
			}
			cold("filter-date", filter(client.Filter{Until: early}))
			cold("filter-common", filter(client.Filter{Counterparty: "A", Most: 10}))
			cold("find-latest", find(latest))
			cold("find-oldest-received", find(received))
			cold("find-oldest-sent", find(sent))
			cold("find-oldest-sent-dated", func() int { return len(must(wallet.FindBetween(ctx, shop, sent, time.Time{}, early))) })
			cold("filter-rare-amount", filter(client.Filter{Least: 700}))
			cold("filter-rare-neighbour", filter(client.Filter{Counterparty: quiet}))
			cold("filter-rare-foreigner", filter(client.Filter{Counterparty: "B:1"}))
			command := func(name string, args ...string) {
				measure(b, name, n.cpu, func() int { n.run("relay", args...); return 1 })
			}
			command("find-command", "find", shop, sent)
			command("trial-balance", "book", "trial-balance", "A")
			command("trial-balance-early", "book", "trial-balance", "A", "--at", early.Format(time.RFC3339Nano))
			command("book-statement", "book", "statement", shop)
			command("regulator", "travel-rule", "export", "A")
		})
	}
}
