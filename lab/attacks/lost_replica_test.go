package attacks_test

// Nobody is hostile here. A replica of each ledger goes for good under load, and the others are then restarted in turn.

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// steadyLoad has eight senders on A pay B through C, in both modes. Its end checks every account against what they were told.
func steadyLoad(t *testing.T, n *local.Network) (end func()) {
	count := load(t, n, 0, client.Universal, client.Atomic)
	return func() {
		payments, failures := count()
		if payments < 1000 {
			t.Error("that is too little load")
		}
		if failures > payments/1000 {
			t.Error("that is over one in a thousand")
		}
	}
}

// checkedLoad is the part of that which does not rest on the machine's speed, as a universal payment does.
func checkedLoad(t *testing.T, n *local.Network) (end func() (payments, failures int64)) {
	return load(t, n, time.Minute, client.Atomic)
}

// load gives the balances some time to settle.
func load(t *testing.T, n *local.Network, settle time.Duration, modes ...client.Mode) (end func() (payments, failures int64)) {
	const amount, fee, opening, senders = 10, 2, 1_000_000, 8
	a, b := must(n.Client("A")), must(n.Client("B"))
	var stop atomic.Bool
	var all sync.WaitGroup
	var paid, failed [senders]atomic.Int64
	for i := range senders {
		all.Go(func() {
			for k := 0; !stop.Load(); k++ {
				order := client.Order{
					Key: fmt.Sprint(k), Sender: fmt.Sprint("A:", i), Receiver: fmt.Sprint("B:", i), Amount: amount, MaxCost: amount + fee,
					Mode: modes[k%len(modes)],
				}
				all.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
					defer cancel()
					p, err := a.Pay(ctx, order)
					for ; ctx.Err() == nil && !slices.Contains([]client.State{client.Paid, client.Refunded, client.Refused}, p.State); p, err = a.Pay(ctx, order) {
						time.Sleep(200 * time.Millisecond)
					}
					switch p.State {
					case client.Paid:
						paid[i].Add(1)
					case client.Refunded, client.Refused:
						failed[i].Add(1)
					default:
						t.Errorf("order %s of %s has no final answer: %v", order.Key, order.Sender, err)
					}
				})
				time.Sleep(40 * time.Millisecond)
			}
		})
	}
	return func() (payments, failures int64) {
		stop.Store(true)
		all.Wait()
		for i := range senders {
			payments, failures = payments+paid[i].Load(), failures+failed[i].Load()
			for end := time.Now().Add(settle); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				if receiver, _ := b.Account(t.Context(), fmt.Sprint("B:", i)); receiver.Available-opening >= paid[i].Load()*amount {
					break
				}
			}
			sender, receiver := must(a.Account(t.Context(), fmt.Sprint("A:", i))), must(b.Account(t.Context(), fmt.Sprint("B:", i)))
			if charged, got := opening-sender.Available, receiver.Available-opening; charged != paid[i].Load()*(amount+fee) || got != paid[i].Load()*amount {
				t.Errorf("sender %d was told of %d payments, and was charged %d, and C paid out %d", i, paid[i].Load(), charged, got)
			}
		}
		t.Logf("%d were paid, and %d failed", payments, failures)
		return payments, failures
	}
}

// serves returns how long a ledger's wallet takes to read a balance, which needs a leader with a majority.
func serves(t *testing.T, n *local.Network, ledger string) time.Duration {
	began, wallet := time.Now(), must(n.Client(ledger))
	for ; time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		if _, err := wallet.Account(t.Context(), ledger+":9"); err == nil {
			break
		}
	}
	return time.Since(began)
}

func TestALedgerOutlivesALostReplicaUnderLoad(t *testing.T) {
	slow.Timed(t)
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := create(t, strings.ReplaceAll(spec, `"replicas": 3`, fmt.Sprint(`"replicas": `, replicas)), local.Options{AutoAccept: true})
			run(t, n, "H")
			lock := func() time.Duration {
				quote := must(must(n.Client("A")).Quote(t.Context(), client.Order{Sender: "A:9", Receiver: "B:9", Amount: 1, Mode: client.Universal}))
				return time.Duration(quote.LockMS) * time.Millisecond
			}
			usual, end := lock(), steadyLoad(t, n)
			n.Kill("A/0")
			must(0, n.Signal("B/0", syscall.SIGSTOP)) // It falls silent.
			defer n.Kill("B/0")
			time.Sleep(10 * time.Second)
			if longer, want := lock()-usual, map[int]time.Duration{3: 2 * protocol.ReplicaRestart}[replicas]; longer != want {
				t.Errorf("the connector's gap has grown by %v, want %v", longer, want)
			}

			for round, halt := range []func(string){n.Kill, n.Stop} {
				for _, ledger := range []string{"A", "B"} {
					for i := 1; i < replicas; i++ {
						name, limit := local.Replica(ledger, i), 2*time.Second
						halt(name)
						if replicas == 3 {
							time.Sleep(time.Duration(round) * 3 * time.Second)
						} else {
							limit = n.Directory.Ledger(ledger).Bounds().Failover
						}
						must(0, n.Start(name))
						took := serves(t, n, ledger)
						if t.Logf("%s served %v after the start of %s", ledger, took.Round(time.Millisecond), name); took > limit {
							t.Errorf("that is over %v", limit)
						}
						must(0, waitFor(n, name))
						time.Sleep(time.Second)
					}
				}
			}
			end()
			must(0, n.Err())
		})
	}
}

func waitFor(n *local.Network, name string) error {
	return exec.Command(n.Executable, "admin", "wait", n.Path(name, local.ConfigFile)).Run()
}

// The money is locked under the usual gap. The ledger then loses a replica, and another is down for as long as a restart may take.
func TestAPaymentFromBeforeADemotionOutlastsARestart(t *testing.T) {
	slow.Timed(t)
	n := create(t, spec, local.Options{AutoAccept: true})
	run(t, n, "H")
	a, b, deadline := must(n.Client("A")), must(n.Client("B")), time.Now().Add(14*time.Second)
	must(0, b.SetAutoAccept(t.Context(), "B:1", false))
	order := client.Order{Key: "prize", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Universal, Deadline: deadline}
	must(a.Batch(t.Context(), client.Batch{Orders: []client.Order{order}}))
	time.Sleep(2 * time.Second)
	offers := must(b.OffersTo(t.Context(), "B:1"))
	if len(offers) != 1 {
		t.Fatal("set-up: C did not forward")
	}
	n.Kill("A/0")
	time.Sleep(time.Until(deadline.Add(-300 * time.Millisecond)))
	n.Kill("A/1")
	must(b.Batch(t.Context(), client.Batch{Accept: []string{offers[0].ID}}))
	time.Sleep(protocol.ReplicaRestart)
	must(0, n.Start("A/1"))
	p := must(a.Wait(t.Context(), "A:1", "prize"))
	if received := must(b.Account(t.Context(), "B:1")).Available - 1_000_000; received != 100 || p.State != client.Paid {
		t.Errorf("C paid out %d, and the sender's payment is %s", received, p.State)
	}
}
