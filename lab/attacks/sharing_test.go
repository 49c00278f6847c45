package attacks_test

// No member is faulty. A customer with only its own token, or a stranger with none, sends a wallet the costliest
// traffic that it can. Meanwhile the wallet's other customers pay, and accept payments, with their own tokens.

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const siegeTime = 6 * time.Second

// A siege is one attack on A's wallet, from the account A:5.
type siege struct {
	*client.Client
	url, token string
	keys       *atomic.Int64
	pause      time.Duration // After each batch.
	work       sync.WaitGroup
}

// repeat calls f from so many goroutines until the siege ends.
func (s *siege) repeat(ctx context.Context, goroutines int, f func()) {
	for range goroutines {
		s.work.Go(func() {
			for ctx.Err() == nil {
				f()
			}
		})
	}
}

// orders sends full batches of one order, each under a new key.
func (s *siege) orders(ctx context.Context, o client.Order) {
	s.repeat(ctx, 4, func() {
		b := client.Batch{Orders: slices.Repeat([]client.Order{o}, client.MaxBatch)}
		for i := range b.Orders {
			b.Orders[i].Key, b.Orders[i].Sender = fmt.Sprint(s.keys.Add(1)), "A:5"
		}
		_, _ = s.Batch(ctx, b)
		time.Sleep(s.pause)
	})
}

// pipeline writes one request again and again on each of many connections, without waiting for the answers.
func (s *siege) pipeline(ctx context.Context, conns int, path, token string, read bool) {
	request := strings.Repeat("GET "+path+" HTTP/1.1\r\nHost: wallet\r\nAuthorization: Bearer "+token+"\r\n\r\n", 100)
	s.repeat(ctx, conns, func() {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(s.url, "http://"))
		if err != nil {
			return
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		// What waits in the attacker's own kernel must not take the memory of the wallet's, which here is the same.
		_ = conn.(*net.TCPConn).SetWriteBuffer(64 << 10)
		if read {
			go io.Copy(io.Discard, conn)
		}
		for err == nil {
			_, err = io.WriteString(conn, request)
		}
	})
}

func TestOneCustomerCannotSlowTheOthers(t *testing.T) {
	slow.Timed(t)
	n := start(t, spec)
	url, _, _ := n.API("A")
	token := must(must(n.Client("A")).Token(t.Context(), "A:5"))
	must(0, must(n.Client("A")).SetAutoAccept(t.Context(), "A:7", true))
	must(0, must(n.Client("B")).SetAutoAccept(t.Context(), "B:2", true))
	cent := func(receiver string, deadline time.Time) client.Order {
		return client.Order{Receiver: receiver, Amount: 1, MaxCost: 3, Mode: client.Atomic, Deadline: deadline}
	}
	var keys atomic.Int64
	for _, attack := range []struct {
		name string
		run  func(context.Context, *siege)
	}{
		{"payments that it cannot afford", func(ctx context.Context, s *siege) {
			s.orders(ctx, client.Order{Receiver: "B:6", Amount: 55_000_000, MaxCost: 60_000_000, Mode: client.Atomic})
		}},
		{"dust that is accepted, and streams that it does not read", func(ctx context.Context, s *siege) {
			s.pipeline(ctx, 50, "/v1/events", token, false)
			s.orders(ctx, cent("A:7", time.Time{}))
		}},
		{"dust with one deadline, through a connector", func(ctx context.Context, s *siege) {
			s.orders(ctx, cent("B:6", time.Now().Add(siegeTime-2*time.Second)))
		}},
		{"orders to nobody", func(ctx context.Context, s *siege) { s.orders(ctx, cent("B:nobody", time.Time{})) }},
		{"orders that its provider passes on unchecked", func(ctx context.Context, s *siege) {
			s.Client, s.pause = must(n.Client("A")), 600*time.Millisecond // Some 6,000 a second.
			s.orders(ctx, cent("B:2", time.Time{}))
		}},
		{"quotes, traces and statements", func(ctx context.Context, s *siege) {
			s.repeat(ctx, 10, func() {
				_, _ = s.Quote(ctx, client.Order{Sender: "A:5", Receiver: "B:6", Amount: 1, Mode: client.Auto})
				_, _ = s.Trace(ctx, "A:5", "1")
			})
			s.repeat(ctx, 54, func() { _ = s.Statement(ctx, "A:5", time.Time{}, time.Time{}, io.Discard) })
		}},
		{"many connections", func(ctx context.Context, s *siege) { s.pipeline(ctx, 500, "/v1/info", token, true) }},
		{"many connections with no token", func(ctx context.Context, s *siege) {
			s.pipeline(ctx, 250, "/v1/openapi.yaml", "", true)
			s.pipeline(ctx, 250, "/v1/info", "forged", true)
		}},
	} {
		t.Run(attack.name, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), siegeTime)
			s := &siege{Client: ownConnections(url, token), url: url, token: token, keys: &keys}
			defer s.work.Wait()
			defer stop()
			others := newBystanders(t, n)
			attack.run(ctx, s)
			others.payUntil(ctx)
		})
	}
}

// The wallet of a third ledger sends A's some 100,000 messages a second, each made up to cost as much as it can.
func TestOneWalletCannotSlowAnothersCustomers(t *testing.T) {
	slow.Timed(t)
	const third = `"ledgers": [{"id": "Z", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1, "trust": "all"},`
	n := start(t, strings.Replace(spec, `"ledgers": [`, third, 1))
	must(0, must(n.Client("B")).SetAutoAccept(t.Context(), "B:2", true))
	n.Kill("Z/wallet")
	ctx, stop := context.WithTimeout(t.Context(), siegeTime)
	var work sync.WaitGroup
	defer work.Wait()
	defer stop()

	committee := committeeOf(n, 4)
	c := must(n.Config("Z/wallet"))
	mesh := must(link.New(ctx, c.Key, c.Network))
	must(0, mesh.Listen(c.Listen))
	defer mesh.StopListening()
	send := func(m wire.Value) { mesh.Send("A/wallet", m) }
	madeUp := func(i int) {
		name := fmt.Sprint("nobody", i)
		d := protocol.Details{Sender: protocol.Address{Ledger: "Z", Account: name}, Receiver: protocol.Address{Ledger: "A", Account: name}, Amount: 1}
		terms := protocol.Terms{
			Mode: protocol.Atomic, Committee: committee.ID(), Deadline: protocol.InstantOf(time.Now().Add(time.Minute)),
			Receiver: n.Directory.Member("A/wallet").Key.Key(), Details: d.Digest(),
		}
		send(&protocol.Invite{Tag: uint64(i), Terms: terms, Details: d})
		send(&protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: d, Ledgers: []string{"A", "B"}}})
		send(&protocol.Progress{Payment: terms.ID()})
		send(&protocol.Listing{Issued: terms.Deadline, Signature: protocol.Signature{1, byte(i)}})
		send(&protocol.Unwatch{})
		send(&protocol.WatchMarket{})
	}
	var answers atomic.Int64
	work.Go(func() {
		count := func(_ string, input any) {
			if _, ok := input.(*protocol.Answer); ok {
				answers.Add(1)
			}
		}
		const each = 200
		serve(ctx, mesh, count, 10*time.Millisecond, func(round int) {
			for i := range each {
				madeUp(round*each + i)
			}
		})
	})
	newBystanders(t, n).payUntil(ctx)
	if answers.Load() == 0 {
		t.Error("the attack never reached the wallet")
	}
}

func ownConnections(url, token string) *client.Client {
	c := client.New(url, token)
	c.HTTP = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	return c
}

// Bystanders are two customers of A's wallet. A:0 pays abroad and pays A:1, which accepts by hand.
type bystanders struct {
	*testing.T
	sender *client.Client
}

func newBystanders(t *testing.T, n *local.Network) bystanders {
	url, _, _ := n.API("A")
	customer := func(address string) *client.Client {
		return ownConnections(url, must(must(n.Client("A")).Token(t.Context(), address)))
	}
	receiver := customer("A:1")
	events := must(receiver.Events(t.Context(), client.Now))
	go func() {
		defer events.Close()
		for e, err := events.Next(); err == nil; e, err = events.Next() {
			if e.Payment.State == client.Offered {
				go receiver.Accept(t.Context(), e.Payment.ID)
			}
		}
	}()
	return bystanders{t, customer("A:0")}
}

// payUntil makes 40 payments a second, and wants 99% of them paid within one.
func (b bystanders) payUntil(ctx context.Context) {
	var (
		mu       sync.Mutex
		times    []time.Duration
		failures = map[string]int{}
		payments sync.WaitGroup
	)
	total := 0
	for ticks := time.Tick(25 * time.Millisecond); ctx.Err() == nil; total++ {
		o := client.Order{
			Key: fmt.Sprint(b.Name(), total), Sender: "A:0", Receiver: []string{"B:2", "A:1"}[total%2], Amount: 100, MaxCost: 200,
			Mode: []client.Mode{client.Atomic, client.Universal}[total/2%2], Deadline: time.Now().Add(10 * time.Second),
		}
		payments.Go(func() {
			began := time.Now()
			p, err := b.sender.Pay(b.Context(), o)
			if err == nil {
				p, err = b.sender.Wait(b.Context(), o.Sender, o.Key)
			}
			mu.Lock()
			defer mu.Unlock()
			if p.State == client.Paid {
				times = append(times, time.Since(began))
			} else {
				failures[fmt.Sprint(p.Failure, err)]++
			}
		})
		<-ticks
	}
	payments.Wait()
	slices.Sort(times)
	prompt, _ := slices.BinarySearch(times, time.Second)
	if len(times) > 0 {
		b.Logf("%d of %d were paid within a second: median %v, slowest %v; failures: %v",
			prompt, total, times[len(times)/2].Round(time.Millisecond), times[len(times)-1].Round(time.Millisecond), failures)
	}
	if 100*prompt < 99*total {
		b.Errorf("only %d of %d other customers' payments were paid within a second; failures: %v", prompt, total, failures)
	}
}
