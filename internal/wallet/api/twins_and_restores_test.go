package api_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// Two accepts share a row. Their caller repeats the first after a crash, and then there is another.
func TestARepeatedAnswerDoesNotEraseThoseThatWereSavedWithIt(t *testing.T) {
	v := newVisitor(t, 1)
	v.pay("B:1")
	v.pay("B:2")
	v.held.Store(true)
	_, err := v.Wallet("B").Batch(t.Context(), client.Batch{Accept: []string{v.offers["k0"], v.offers["k1"]}})
	v.Check(err)
	v.Restart("B/wallet", nil)
	v.Check(v.Wallet("B").Accept(t.Context(), v.offers["k0"]))
	v.Restart("B/wallet", nil)
	offers, err := v.Wallet("B").Offers(t.Context())
	v.Check(err)
	if len(offers) > 0 {
		t.Fatalf("%d offers have come back", len(offers))
	}
	if err := v.Wallet("B").Decline(t.Context(), v.offers["k1"]); wallet.RefusalOf(err) != protocol.KeyReused {
		t.Errorf("to decline an offer that was accepted gets %v", err)
	}
}

// The backup has the order's row. The order is declined in the lost time, and its sender is told that that is final.
func TestARestoreDoesNotSendAnOrderAgainThatHadEnded(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	n.Stop("B/wallet")
	n.Eventually("the news of that", func() bool { info, _ := n.Wallet("A").Info(t.Context()); return info.Unheard > 0 })
	order := client.Order{Key: "k", Sender: "A:1", Receiver: "B:1", Amount: 10, MaxCost: 12, Deadline: time.Now().Add(10 * time.Minute)}
	_, err := n.Wallet("A").Batch(t.Context(), client.Batch{Orders: []client.Order{order}})
	n.Check(err)
	backup := n.Backup("A/0")
	n.Start("B/wallet")
	n.Eventually("the decline", func() bool {
		offers, _ := n.Wallet("B").Offers(t.Context())
		return len(offers) > 0 && n.Wallet("B").Decline(t.Context(), offers[0].ID) == nil
	})
	_, err = n.Wallet("A").Wait(t.Context(), "A:1", "k")
	n.Check(err)
	n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", true))
	restoreLedger(n, "A/0", backup)
	var p client.Payment
	n.Eventually("its end", func() bool { p, _ = n.Wallet("A").Payment(t.Context(), "A:1", "k"); return p.State.Final() })
	if p.State == client.Paid {
		t.Error("it was refunded, and now it is paid")
	}
}

// A sleeper is a process of a wallet whose core can be stopped. It can also be kept from hearing anything of its ledger.
type sleeper struct {
	*client.Client
	stopped <-chan error
	gate    atomic.Pointer[chan struct{}]
	deaf    atomic.Bool
}

type deafCore struct {
	node.Core
	deaf *atomic.Bool
}

func (d deafCore) Step(now protocol.Instant, from string, input any) {
	if !d.deaf.Load() || from == "" {
		d.Core.Step(now, from, input)
	}
}

func startSleeper(n *pocket.Network, ledger string) *sleeper {
	s := new(sleeper)
	n.Stop(ledger + "/wallet")
	s.Client, s.stopped = n.StartTwin(ledger+"/wallet", func(c node.Core) node.Core { return pausedCore{deafCore{c, &s.deaf}, &s.gate} })
	n.Eventually("the first process", func() bool { _, err := s.Account(n.Context(), ledger+":1"); return err == nil })
	return s
}

func (s *sleeper) sleep(t *testing.T) (wake func()) {
	gate := make(chan struct{})
	wake = sync.OnceFunc(func() { close(gate) })
	t.Cleanup(wake)
	s.gate.Store(&gate)
	return wake
}

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

// The twin takes its callers' questions before the news that its links have ended.
func TestAWokenTwinShowsNoOfferOrOrderThatItsSuccessorHasEnded(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", false))
	outcome(n, "offered", "B:1")
	n.Stop("A/wallet")
	twin := startSleeper(n, "B")
	kept := client.Order{Key: "kept", Sender: "B:0", Receiver: "A:1", Amount: 5, MaxCost: 10, Deadline: time.Now().Add(10 * time.Minute)}
	_, err := twin.Batch(t.Context(), client.Batch{Orders: []client.Order{kept}})
	n.Check(err)
	var offers []client.Payment
	n.Eventually("the offer", func() bool { offers, _ = twin.Offers(t.Context()); return len(offers) > 0 })
	wake := twin.sleep(t)
	twin.deaf.Store(true)
	n.Start("A/wallet")
	n.Start("B/wallet")
	n.Ready()
	n.Check(n.Wallet("B").Decline(t.Context(), offers[0].ID))
	n.Eventually("the order to end", func() bool { p, _ := n.Wallet("B").Payment(t.Context(), "B:0", "kept"); return p.State.Final() })
	wake()
	if offers, _ := twin.Offers(briefly(t)); len(offers) > 0 {
		t.Error("the twin lists an offer that was declined")
	}
	if p, err := twin.Payment(briefly(t), "B:0", "kept"); err == nil && !p.State.Final() {
		t.Errorf("the twin says that a payment which has ended is %s", p.State)
	}
}

func TestATwinThatSleepsThroughARestoreLeavesItsSuccessorInPlace(t *testing.T) {
	n := pocket.New(t, local.Options{})
	backup := n.Backup("B/0")
	twin := startSleeper(n, "B")
	wake := twin.sleep(t)
	n.Start("B/wallet")
	n.Ready()
	restoreLedger(n, "B/0", backup)
	n.Eventually("the successor", func() bool { return n.Wallet("B").SetAutoAccept(t.Context(), "B:1", false) == nil })
	wake()
	n.Eventually("the twin to stop", func() bool {
		if twin.SetAutoAccept(briefly(t), "B:1", true) == nil {
			t.Fatal("the twin has taken over again")
		}
		select {
		case err := <-twin.stopped:
			return errors.Is(err, protocol.Deposed)
		default:
			return false
		}
	})
	n.Eventually("the successor to go on", func() bool { return n.Wallet("B").SetAutoAccept(t.Context(), "B:1", false) == nil })
}

// A lateSettler is a ledger to which its wallet's claims and hand-backs come late, even after their link has ended. It loses any Write at first.
type lateSettler struct {
	node.Core
	held, losing *atomic.Bool
	waiting      []*protocol.Request
}

func (s *lateSettler) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok && from == "B/wallet" {
		switch m.Body.(type) {
		case *protocol.Claim, *protocol.HandBack:
			s.waiting, input = append(s.waiting, &protocol.Request{Body: m.Body}), nil
		case *protocol.Write:
			if s.losing.Load() {
				input = nil
			}
		}
	}
	if input != nil {
		s.Core.Step(now, from, input)
	}
	for ; len(s.waiting) > 0 && !s.held.Load(); s.waiting = s.waiting[1:] {
		s.Core.Step(now, "B/wallet", s.waiting[0])
	}
}

func TestAUniversalDeclineThatGot200StandsThoughAnEarlierProcessHadSigned(t *testing.T) {
	slow.Medium(t)
	v := newVisitor(t, 1)
	var losing atomic.Bool
	v.Restart("B/0", func(l *pocket.Node) {
		l.Wrap = func(c node.Core) node.Core { return &lateSettler{Core: c, held: &v.held, losing: &losing} }
	})
	v.pay("B:1")
	v.held.Store(true)
	losing.Store(true)
	if v.Wallet("B").Accept(briefly(t), v.offers["k0"]) == nil {
		t.Fatal("the accept was answered, though it is not saved")
	}
	v.Restart("B/wallet", func(*pocket.Node) { losing.Store(false) })
	declined := v.Wallet("B").Decline(briefly(t), v.offers["k0"]) == nil
	v.held.Store(false)
	if p, err := v.Wallet("B").Wait(t.Context(), "B:0", "k0"); err != nil || declined && p.State == client.Paid {
		t.Errorf("the decline got 200, and the payment is %s (%v)", p.State, err)
	}
}
