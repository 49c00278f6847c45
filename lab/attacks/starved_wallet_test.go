//go:build linux

package attacks_test

// A receiver accepts in good time at a wallet that is short of CPU.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

const starvedSpec = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1000, "balance": 1000000, "trust": "all"},
  {"id": "B", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1000, "balance": 1000000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [{"id": "C", "trust": "all", "accounts": {"A": 100000000, "B": 100000000},
  "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}, {"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]}]}`

// goodTime is how early lab/check calls an acceptance timely. The audit's figure is 0.5 s.
const goodTime = 2 * time.Second

// startStarved runs every node in this process, but for B's wallet if wrap is nil: that is then a process with one thread, as on a crowded machine.
func startStarved(t *testing.T, wrap func(node.Core) node.Core) (n *local.Network, a, b *client.Client) {
	return startStarvedUntil(t, t.Context(), wrap)
}

// startStarvedUntil stops the notaries when their context ends.
func startStarvedUntil(t *testing.T, notaries context.Context, wrap func(node.Core) node.Core) (n *local.Network, a, b *client.Client) {
	n = must(local.Create(t.TempDir(), must(local.ParseSpec([]byte(starvedSpec))), local.Options{}))
	var nodes sync.WaitGroup
	t.Cleanup(func() { nodes.Wait(); n.Close() })
	for _, member := range n.Spec.Nodes() {
		c, world := must(n.Config(member.Name)), node.Real()
		if member.Name == "B/wallet" && wrap == nil {
			n.Executable = filepath.Join(t.TempDir(), "relay")
			must(exec.Command("go", "build", "-o", n.Executable, "example.com/relay/cmd/relay").Output())
			t.Setenv("GOMAXPROCS", "1")
			must(0, n.Start(member.Name))
			continue
		} else if member.Name == "B/wallet" {
			world.Wrap = wrap
		}
		life := t.Context()
		if c.Self().Role == config.Notary {
			life = notaries
		}
		nodes.Go(func() { _ = runs[c.Self().Role](life, c, world) })
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(0, n.WaitReady(ctx))
	a, b = must(n.Client("A")), must(n.Client("B"))
	must(0, a.SetAutoAccept(ctx, "A:1", true))
	must(b.Pay(ctx, atomicOrder("warm", "B:0", "A:1", 20*time.Second)))
	if p := must(b.Wait(ctx, "B:0", "warm")); p.State != client.Paid {
		t.Fatalf("set-up: the first payment is %s", p.State)
	}
	return n, a, b
}

func atomicOrder(key, from, to string, deadline time.Duration) client.Order {
	return client.Order{Key: key, Memo: key, Sender: from, Receiver: to, Amount: 100, MaxCost: 102, Mode: client.Atomic, Deadline: time.Now().Add(deadline)}
}

// A longRound is a wallet's core that is told that it waits 20 ms for a CPU, and whose round goes on for a while after the next call.
type longRound struct {
	node.Core
	rest    *atomic.Int64
	called  bool
	unaware bool // It is told of no wait.
}

func (l *longRound) Step(now protocol.Instant, from string, input any) {
	_, call := input.(wallet.Call)
	l.called = l.called || call
	l.Core.Step(now, from, input)
}

func (l *longRound) Ready(protocol.Instant) node.Effects {
	if l.called {
		time.Sleep(time.Duration(l.rest.Swap(0)))
	}
	l.called = false
	now := node.Real().Now()
	if !l.unaware {
		l.Core.Step(now, "", node.Strain(20*time.Millisecond))
	}
	return l.Core.Ready(now)
}

// The API says that 200 means "Signed and sent". If that is said in good time, and nothing fails, the receiver must be paid.
func TestAnAcceptanceThatIsAnsweredInGoodTimeIsPaid(t *testing.T) {
	slow.Timed(t)
	for name, rest := range map[string]time.Duration{"control, a round of 1 s": time.Second, "a round of 3 s": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			var next atomic.Int64
			_, a, b := startStarved(t, func(core node.Core) node.Core { return &longRound{Core: core, rest: &next} })
			ctx, o := t.Context(), atomicOrder("timely", "A:0", "B:1", 8*time.Second)
			must(a.Pay(ctx, o))
			time.Sleep(time.Until(o.Deadline) - goodTime - 500*time.Millisecond)
			offers := must(b.Offers(ctx))
			if len(offers) != 1 {
				t.Fatalf("set-up: the offers are %v", offers)
			}
			time.Sleep(100 * time.Millisecond)
			next.Store(int64(rest))
			err := b.Accept(ctx, offers[0].ID)
			left := time.Until(o.Deadline)
			if p := must(a.Wait(ctx, o.Sender, o.Key)); p.State != client.Paid && err == nil && left > 0 {
				t.Errorf("the receiver was told \"signed and sent\" %v before the deadline, and the payment was %s", left.Round(time.Millisecond), p.State)
			}
		})
	}
}

func TestAUniversalAcceptanceThatIsGivenInGoodTimeIsPaid(t *testing.T) {
	slow.Timed(t)
	acceptInALongRound(t, client.Universal, false, (*client.Client).Accept)
}

// A wallet learns that it is starved only when a round ends. A batch is answered in the round, before anything has been sent.
func TestAnAcceptanceDoesNotWaitForAWalletsFirstLongRound(t *testing.T) {
	slow.Timed(t)
	t.Run("universal, by itself", func(t *testing.T) {
		t.Parallel()
		acceptInALongRound(t, client.Universal, true, (*client.Client).Accept)
	})
	t.Run("atomic, in a batch", func(t *testing.T) {
		t.Parallel()
		acceptInALongRound(t, client.Atomic, true, func(b *client.Client, ctx context.Context, id string) error {
			_, err := b.Batch(ctx, client.Batch{Accept: []string{id}})
			return err
		})
	})
}

func acceptInALongRound(t *testing.T, mode client.Mode, unaware bool, accept func(*client.Client, context.Context, string) error) {
	var next atomic.Int64
	_, a, b := startStarved(t, func(core node.Core) node.Core { return &longRound{Core: core, rest: &next, unaware: unaware} })
	ctx, o := t.Context(), atomicOrder("timely", "A:0", "B:1", 8*time.Second)
	o.Mode = mode
	must(a.Pay(ctx, o))
	time.Sleep(time.Until(o.Deadline) - goodTime - 500*time.Millisecond)
	offers := must(b.Offers(ctx))
	if len(offers) != 1 {
		t.Fatalf("set-up: the offers are %v", offers)
	}
	time.Sleep(100 * time.Millisecond)
	next.Store(int64(5 * time.Second))
	if !unaware { // An acceptance that goes round the core would not begin the long round.
		go b.Offers(ctx)
		for next.Load() != 0 {
			time.Sleep(time.Millisecond)
		}
	}
	err := accept(b, ctx, offers[0].ID)
	if p := must(a.Wait(ctx, o.Sender, o.Key)); p.State != client.Paid || err != nil {
		t.Errorf("it was accepted over %v before its deadline (error: %v), and was %s", goodTime, err, p.State)
	}
}

// A wallet that does not know itself starved leaves an acceptance to its core. It must not say "sent" before it is.
func TestAnAcceptanceIsNotAnsweredBeforeItsRoundHasEnded(t *testing.T) {
	slow.Heavy(t)
	var next atomic.Int64
	_, a, b := startStarved(t, func(core node.Core) node.Core { return &longRound{Core: core, rest: &next, unaware: true} })
	ctx := t.Context()
	must(a.Pay(ctx, atomicOrder("patient", "A:0", "B:1", time.Minute)))
	var offers []client.Payment
	for began := time.Now(); len(offers) == 0 && time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		offers = must(b.Offers(ctx))
	}
	const round = time.Second
	began := time.Now()
	next.Store(int64(round))
	must(0, b.Accept(ctx, offers[0].ID))
	if took := time.Since(began); took < round {
		t.Errorf("it was answered after %v, and the round that sends it took %v", took, round)
	}
}

// The core has yet to hear that its links to the notaries have ended.
func TestAnAcceptanceIsNotCalledSentOnLinksThatHaveEnded(t *testing.T) {
	slow.Heavy(t)
	var next atomic.Int64
	ctx := t.Context()
	notaries, stop := context.WithCancel(ctx)
	defer stop()
	_, a, b := startStarvedUntil(t, notaries, func(core node.Core) node.Core { return &longRound{Core: core, rest: &next} })
	must(a.Pay(ctx, atomicOrder("patient", "A:0", "B:1", time.Minute)))
	var offers []client.Payment
	for began := time.Now(); len(offers) == 0 && time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		offers = must(b.Offers(ctx))
	}
	const round = 3 * time.Second
	began := time.Now()
	next.Store(int64(round))
	go b.Offers(ctx)
	for next.Load() != 0 {
		time.Sleep(time.Millisecond)
	}
	stop()
	time.Sleep(round / 2)
	must(0, b.Accept(ctx, offers[0].ID))
	if took := time.Since(began); took < round {
		t.Errorf("it was called sent after %v, and the round lasted %v", took, round)
	}
}

// Orders wait for the round, as they do for their ledger. An acceptance in another call of the same token waits for neither.
func TestWaitingOrdersDoNotHoldUpAnAcceptance(t *testing.T) {
	slow.Timed(t)
	acceptInALongRound(t, client.Atomic, false, func(b *client.Client, ctx context.Context, id string) error {
		ordered := make(chan error)
		go func() {
			_, err := b.Batch(ctx, client.Batch{Orders: []client.Order{atomicOrder("waits", "B:2", "A:1", time.Minute)}})
			ordered <- err
		}()
		time.Sleep(100 * time.Millisecond)
		_, err := b.Batch(ctx, client.Batch{Accept: []string{id}, Orders: []client.Order{atomicOrder("beside", "B:3", "A:1", time.Minute)}})
		return errors.Join(err, <-ordered)
	})
}

// orderInALongRound has B:2 send its only order, while its wallet's round goes on for 2 s.
// If it has an offer, the deadline of that is a minute away.
func orderInALongRound(t *testing.T, ownToken, hasOffer bool) error {
	if hasOffer {
		return orderBesideAnOffer(t, ownToken, time.Minute, 2*time.Second)
	}
	return orderBesideAnOffer(t, ownToken, 0, 2*time.Second)
}

// orderBesideAnOffer makes no offer if deadline is zero.
func orderBesideAnOffer(t *testing.T, ownToken bool, deadline, round time.Duration) error {
	var next atomic.Int64
	n, a, b := startStarved(t, func(core node.Core) node.Core { return &longRound{Core: core, rest: &next} })
	ctx, quiet := t.Context(), b
	if ownToken {
		quiet = ownConnections(n.Directory.Member("B/wallet").API, must(b.Token(ctx, "B:2")))
	}
	if deadline > 0 {
		must(a.Pay(ctx, atomicOrder("patient", "A:0", "B:2", deadline)))
		for began := time.Now(); len(must(b.Offers(ctx))) == 0 && time.Since(began) < time.Minute; {
			time.Sleep(100 * time.Millisecond)
		}
	}
	next.Store(int64(round))
	go b.Offers(ctx)
	for next.Load() != 0 {
		time.Sleep(time.Millisecond)
	}
	_, err := quiet.Batch(ctx, client.Batch{Orders: []client.Order{atomicOrder("only", "B:2", "A:1", time.Minute)}})
	return err
}

// The customer has one order, and no offer whose acceptance its call could hold up.
func TestAStarvedWalletDoesNotTellAQuietCustomerThatItIsBusy(t *testing.T) {
	slow.Timed(t)
	if err := orderInALongRound(t, true, false); err != nil {
		t.Errorf("its only order was refused: %v", err)
	}
}

func TestAStarvedWalletDoesNotTellAQuietProviderOrReceiverThatItIsBusy(t *testing.T) {
	slow.Timed(t)
	if err := orderInALongRound(t, false, false); err != nil {
		t.Errorf("under its provider's token, its only order was refused: %v", err)
	}
	if err := orderInALongRound(t, true, true); err != nil {
		t.Errorf("with an offer waiting, its only order was refused: %v", err)
	}
}

func TestAStarvedWalletNeverTellsAQuietCustomerThatItIsBusy(t *testing.T) {
	slow.Timed(t)
	if err := orderBesideAnOffer(t, false, 8*time.Second, 2*time.Second); err != nil {
		t.Errorf("with an offer near its deadline, its only order was refused: %v", err)
	}
	if err := orderBesideAnOffer(t, false, 0, 5*time.Second); err != nil {
		t.Errorf("in a round of 5 s, its only order was refused: %v", err)
	}
}

// starve leaves a process some 1.5% of one processor, which is what a wallet of `meridian` gets on four or five cores.
func starve(t *testing.T, pid int) {
	var ours, one unix.CPUSet
	must(0, unix.SchedGetaffinity(0, &ours))
	slow.Cores(t, 3, "the other nodes are starved too")
	for cpu := 0; one.Count() == 0; cpu++ {
		if ours.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	for _, task := range must(os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))) {
		tid := must(strconv.Atoi(task.Name()))
		must(0, unix.SchedSetaffinity(tid, &one))
		must(0, unix.Setpriority(unix.PRIO_PROCESS, tid, 19))
	}
	ctx := t.Context()
	go func() {
		runtime.LockOSThread() // For good, so that the thread ends with it.
		must(0, unix.SchedSetaffinity(0, &one))
		for ctx.Err() == nil {
		}
	}()
}

// The same without any model. The wallet is as starved in the control, where its own customers order nothing,
// so it has CPU enough for every acceptance. It may refuse orders, and need not show offers. What it shows and has accepted in good time must be paid.
func TestAStarvedWalletPutsAcceptancesAheadOfOrders(t *testing.T) {
	slow.Timed(t)
	for name, perSecond := range map[string]int{"control, no orders": 0, "1,000 orders a second": 1000} {
		t.Run(name, func(t *testing.T) {
			n, a, b := startStarved(t, nil)
			ctx := t.Context()
			stream := must(b.Events(ctx, client.Now))
			defer stream.Close()
			starve(t, n.PID("B/wallet"))

			var accepted sync.Map // By key: how long before the deadline the call was sent, and was answered with success.
			go func() {
				for {
					e, err := stream.Next()
					if err != nil && ctx.Err() == nil {
						if again, err := b.Events(ctx, client.Now); err == nil {
							stream = again
						}
					} else if err != nil {
						return
					} else if p := e.Payment; p.Incoming && p.State == client.Offered && time.Until(p.Deadline) > goodTime {
						time.AfterFunc(time.Until(p.Deadline)-goodTime, func() {
							accepted.LoadOrStore(p.Memo, "no answer")
							if err := b.Accept(ctx, p.ID); err != nil {
								accepted.Store(p.Memo, err.Error())
							} else {
								accepted.Store(p.Memo, fmt.Sprint("200, with ", time.Until(p.Deadline).Round(time.Millisecond), " left"))
							}
						})
					}
				}
			}()

			const seconds = 20
			for tick := range 10 * (seconds + 12) {
				time.Sleep(100 * time.Millisecond)
				if tick%5 == 0 && tick < 10*seconds {
					go a.Batch(ctx, client.Batch{Orders: []client.Order{atomicOrder(fmt.Sprint("in-", tick), fmt.Sprint("A:", 2+tick), "B:1", 12*time.Second)}})
				}
				var batch client.Batch
				for i := range perSecond / 10 {
					batch.Orders = append(batch.Orders, atomicOrder(fmt.Sprint("out-", tick, "-", i), fmt.Sprint("B:", 2+(tick*37+i)%990), "A:1", 12*time.Second))
				}
				if len(batch.Orders) > 0 {
					go b.Batch(ctx, batch)
				}
			}

			timely, unpaid := 0, 0
			for key, answer := range accepted.Range {
				timely++
				if p := must(a.Wait(ctx, fmt.Sprint("A:", 2+must(strconv.Atoi(key.(string)[3:]))), key.(string))); p.State != client.Paid {
					unpaid++
					t.Errorf("%s was accepted %v before its deadline (%s), and was %s", key, goodTime, answer, p.State)
				}
			}
			t.Logf("%d of %d timely acceptances were not paid", unpaid, timely)
			if perSecond == 0 && timely == 0 {
				t.Error("set-up: nothing was offered")
			}
		})
	}
}

// The same for a receiver that accepts automatically. The wallet may refuse a payment, but one that is locked in good time must be paid.
func TestAStarvedWalletPutsAutomaticAcceptancesAheadOfOrders(t *testing.T) {
	bugs.Open(t, 454, bugs.Sometimes)
	slow.Timed(t)
	for name, perSecond := range map[string]int{"control, no orders": 0, "200 orders a second": 200} {
		t.Run(name, func(t *testing.T) {
			n, a, b := startStarved(t, nil)
			ctx := t.Context()
			must(0, b.SetAutoAccept(ctx, "B:1", true))
			starve(t, n.PID("B/wallet"))

			var incoming []client.Order
			for tick := range 150 {
				time.Sleep(100 * time.Millisecond)
				o := atomicOrder(fmt.Sprint("in-", tick), fmt.Sprint("A:", 2+tick), "B:1", goodTime+500*time.Millisecond)
				must(a.Pay(ctx, o))
				incoming = append(incoming, o)
				for i := range perSecond / 10 {
					go b.Pay(ctx, atomicOrder(fmt.Sprint("out-", tick, "-", i), fmt.Sprint("B:", 2+(tick*37+i)%990), "A:1", 12*time.Second))
				}
			}

			var waits []time.Duration
			unpaid := 0
			for _, o := range incoming {
				must(a.Wait(ctx, o.Sender, o.Key))
				p := must(a.Trace(ctx, o.Sender, o.Key))
				if len(p.Hops) == 0 {
					continue
				}
				last := p.Hops[len(p.Hops)-1]
				if last.PreparedAt.IsZero() || o.Deadline.Sub(last.PreparedAt) < goodTime {
					continue
				}
				if p.State == client.Paid {
					waits = append(waits, last.SettledAt.Sub(last.PreparedAt).Round(time.Millisecond))
				} else {
					unpaid++
					t.Errorf("%s was locked %v before its deadline, and was %s: %v", o.Key, o.Deadline.Sub(last.PreparedAt), p.State, p.Failure)
				}
			}
			if len(waits) == 0 {
				t.Fatal("nothing was paid")
			}
			slices.Sort(waits)
			t.Logf("%d were not paid, and %d were, after a median of %v and at most %v", unpaid, len(waits), waits[len(waits)/2], waits[len(waits)-1])
		})
	}
}
