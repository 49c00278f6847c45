package api_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A slowSettler is a ledger that reads no claim or hand-back of its wallet's while it is held. Those are lost with their link.
type slowSettler struct {
	node.Core
	held    *atomic.Bool
	waiting []*protocol.Request
}

func (s *slowSettler) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case node.Down:
		if from == "B/wallet" {
			s.waiting = nil
		}
	case *protocol.Request:
		switch m.Body.(type) {
		case *protocol.Claim, *protocol.HandBack:
			if from == "B/wallet" {
				s.waiting, input = append(s.waiting, m), nil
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

// A visitor makes random calls on B's wallet, and notes each answer without its IDs and times.
type visitor struct {
	*pocket.Network
	random   *rand.Rand
	held     atomic.Bool
	orders   []client.Order
	offers   map[string]string // Their IDs, by key.
	answered []client.Order    // Those that must end once the ledger is no longer held.
	answers  []string
}

func newVisitor(t *testing.T, seed uint64) *visitor {
	v := &visitor{Network: pocket.New(t, local.Options{AutoAccept: seed%2 == 0}), random: rand.New(rand.NewPCG(seed, 0)), offers: map[string]string{}}
	v.Restart("B/0", func(l *pocket.Node) {
		l.Wrap = func(c node.Core) node.Core { return &slowSettler{Core: c, held: &v.held} }
	})
	return v
}

func (v *visitor) note(err error, what ...any) {
	if err != nil && wallet.RefusalOf(err) == protocol.OK {
		v.Fatalf("%v: %v", what, err)
	}
	v.answers = append(v.answers, fmt.Sprintln(wallet.RefusalOf(err), what))
}

func (v *visitor) call() {
	b, ctx, account := v.Wallet("B"), v.Context(), "B:"+strconv.Itoa(1+v.random.IntN(3))
	var order client.Order
	if len(v.orders) > 0 {
		order = v.orders[len(v.orders)-1-v.random.IntN(min(len(v.orders), 3))]
	}
	switch on, pick := v.random.IntN(2) == 0, v.random.IntN(14); {
	case pick < 3 || len(v.orders) == 0:
		v.pay(account)
		if len(v.orders)%3 == 0 { // The process that saw the offer arrive confirms a decline by its row alone.
			v.held.Store(true)
			v.answer(v.orders[len(v.orders)-1], false)
		}
	case pick < 6:
		if !on { // A later one waits for the offer to end.
			v.held.Store(false)
			v.settle()
		}
		v.answer(order, on)
	case pick < 8:
		v.note(b.SetAutoAccept(ctx, account, on), "choose", account, on)
	case pick == 8:
		a, err := b.Account(ctx, account)
		v.note(err, a)
	case pick == 9:
		p, err := b.Payment(ctx, order.Sender, order.Key)
		v.note(err, "read", p.Key, p.State)
	case pick == 10:
		order.Amount += int64(v.random.IntN(2))
		p, err := b.Pay(ctx, order)
		v.note(err, "repeat", p.Key, p.State)
	case pick == 11:
		history, err := b.History(ctx, account, 0)
		var payments []client.Payment
		for _, e := range history.Events {
			// A sender that has yet to hear of a choice makes a prompt attempt first, which is refunded and never offered.
			if e.Payment.ID == v.offers[e.Payment.Memo] || e.Payment.State != client.Refunded {
				payments = append(payments, e.Payment)
			}
		}
		v.note(err, "history", account, listed(payments))
	case pick == 12:
		v.held.Store(!v.held.Load())
	default: // The provider changes its default.
		v.Restart("B/wallet", func(w *pocket.Node) { w.Config.Wallet.AutoAccept = on })
	}
	v.settle()
	offers, err := v.Wallet("B").Offers(ctx)
	v.note(err, "offers", listed(offers))
}

func listed(payments []client.Payment) (lines []string) {
	for _, p := range payments {
		lines = append(lines, fmt.Sprint(p.Memo, " ", p.State))
	}
	slices.Sort(lines)
	return lines
}

func (v *visitor) pay(receiver string) {
	v.held.Store(false) // Or the wallet might find its ledger too slow for a new payment.
	v.settle()
	key := "k" + strconv.Itoa(len(v.orders))
	order := client.Order{Key: key, Memo: key, Sender: "B:0", Receiver: receiver, Amount: 5, MaxCost: 10, Deadline: time.Now().Add(30 * time.Minute)}
	ctx, cancel := context.WithTimeout(v.Context(), 20*time.Second)
	defer cancel()
	events, err := v.Wallet("B").Events(ctx, protocol.Present)
	v.Check(err)
	defer events.Close()
	automatic := autoAccepts(v.Network, receiver)
	v.held.Store(v.random.IntN(2) == 0 && automatic) // If it is asked, a first attempt that is prompt must be handed back.
	_, err = v.Wallet("B").Pay(ctx, order)
	v.note(err, "pay", key, receiver, automatic)
	for v.offers[key] == "" {
		e, err := events.Next()
		if err != nil {
			p, _ := v.Wallet("B").Payment(v.Context(), order.Sender, key)
			v.Fatalf("no event tells of the offer: %v\n%+v\n%s", err, p, v.answers)
		}
		if e.Payment.Incoming && e.Payment.Memo == key && e.Payment.State != client.Refunded {
			v.offers[key] = e.Payment.ID
		}
	}
	if v.orders = append(v.orders, order); automatic {
		v.answered = append(v.answered, order)
	}
}

func (v *visitor) answer(order client.Order, accept bool) {
	b, id := v.Wallet("B"), v.offers[order.Key]
	var err error
	switch batch := v.random.IntN(2) == 0; {
	case batch:
		calls := map[bool]client.Batch{true: {Accept: []string{id}}, false: {Decline: []string{id}}}
		result, failure := b.Batch(v.Context(), calls[accept])
		v.Check(failure)
		for _, refusal := range []*client.Error{result.Accept[0], result.Decline[0]} {
			if refusal != nil {
				err = refusal
			}
		}
	case accept:
		err = b.Accept(v.Context(), id)
	default:
		err = b.Decline(v.Context(), id)
	}
	if v.note(err, "answer", order.Key, accept); err == nil {
		v.answered = append(v.answered, order)
	}
}

// settle waits for all that can end, so that no answer depends on timing.
func (v *visitor) settle() {
	for ; len(v.answered) > 0 && !v.held.Load(); v.answered = v.answered[1:] {
		ctx, cancel := context.WithTimeout(v.Context(), time.Minute)
		p, err := v.Wallet("B").Wait(ctx, v.answered[0].Sender, v.answered[0].Key)
		cancel()
		v.note(err, "ended", p.Key, p.State)
	}
}

func sameAnswersWithAnyDisk(t *testing.T, seed uint64, calls int) {
	calm, shaken := newVisitor(t, seed), newVisitor(t, seed)
	faults, backups := rand.New(rand.NewPCG(seed, 1)), []*memdisk.Disk{memdisk.New()}
	for range calls {
		calm.call()
		shaken.call()
		if !slices.Equal(calm.answers, shaken.answers) {
			t.Fatalf("seed %d, call %d: with its own disk the wallet answers\n%s\nand with others\n%s", seed, len(backups), calm.answers, shaken.answers)
		}
		calm.answers, shaken.answers = nil, nil
		backups = append(backups, shaken.Backup("B/wallet"))
		shaken.Restart("B/wallet", func(w *pocket.Node) {
			if w.Disk = backups[faults.IntN(len(backups))]; faults.IntN(2) == 0 {
				shaken.Wipe("B/wallet")
			}
		})
	}
}

func TestNoAnswerChangesIfTheDiskIsLostOrOldAfterEachCall(t *testing.T) {
	slow.Medium(t)
	sameAnswersWithAnyDisk(t, 2, 20)
}

func TestNoAnswerChangesIfTheDiskIsLostOrOldOnMoreSeeds(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { sameAnswersWithAnyDisk(t, 10+seed, 60) })
	}
}

// The wallet dies before its ledger has read the claim or the hand-back.
func TestAnAnswerThatGot200StandsAfterACrash(t *testing.T) {
	for accept, want := range map[bool]client.State{true: client.Paid, false: client.Refunded} {
		v := newVisitor(t, 1)
		v.pay("B:1")
		v.held.Store(true)
		v.answer(v.orders[0], accept)
		v.Restart("B/wallet", func(*pocket.Node) { v.Wipe("B/wallet") })
		offers, err := v.Wallet("B").Offers(t.Context())
		v.Check(err)
		opposite := map[bool]func(context.Context, string) error{true: v.Wallet("B").Decline, false: v.Wallet("B").Accept}[accept]
		if err := opposite(t.Context(), v.offers["k0"]); len(offers) > 0 || wallet.RefusalOf(err) != protocol.KeyReused {
			t.Errorf("accept=%v: %d offers have come back, and the opposite answer gets %v", accept, len(offers), err)
		}
		v.held.Store(false)
		if p, err := v.Wallet("B").Wait(t.Context(), "B:0", "k0"); err != nil || p.State != want {
			t.Errorf("accept=%v: the payment is %s (%v)", accept, p.State, err)
		}
	}
}

// A pausedCore takes no step until its gate is closed, as if its process were stopped. Its front end still takes calls.
type pausedCore struct {
	node.Core
	gate *atomic.Pointer[chan struct{}]
}

func (p pausedCore) Step(now protocol.Instant, from string, input any) {
	if gate := p.gate.Load(); gate != nil {
		<-*gate
	}
	p.Core.Step(now, from, input)
}

// The first process has B:1 on automatic acceptance. The customer turns that off at its successor.
func TestAPausedTwinThatWakesConfirmsNothing(t *testing.T) {
	v := newVisitor(t, 1)
	var gate atomic.Pointer[chan struct{}]
	v.Stop("B/wallet")
	twin, stopped := v.StartTwin("B/wallet", func(c node.Core) node.Core { return pausedCore{c, &gate} })
	v.Eventually("the first process", func() bool { return twin.SetAutoAccept(t.Context(), "B:1", true) == nil })
	pay := func(by *client.Client, key, sender, receiver string) error {
		_, err := by.Pay(t.Context(), client.Order{Key: key, Memo: key, Sender: sender, Receiver: receiver, Amount: 5, MaxCost: 10, Deadline: time.Now().Add(time.Minute)})
		return err
	}

	wake := make(chan struct{})
	resume := sync.OnceFunc(func() { close(wake) })
	defer resume()
	gate.Store(&wake)
	v.Start("B/wallet")
	v.Ready()
	v.Check(v.Wallet("B").SetAutoAccept(t.Context(), "B:1", false))
	v.Check(pay(v.Wallet("B"), "unwanted", "B:0", "B:1"))
	calls := map[string]func() error{
		"a choice":   func() error { return twin.SetAutoAccept(t.Context(), "B:1", true) },
		"an account": func() error { _, err := twin.Account(t.Context(), "B:1"); return err },
		"an order":   func() error { return pay(twin, "late", "B:0", "A:3") },
		"a refusal":  func() error { return pay(twin, "bad", "B:0", "nowhere:1") },
	}
	confirmed := make(chan string)
	for name, call := range calls {
		go func() { confirmed <- map[bool]string{true: name}[call() == nil] }()
	}
	resume()
	for range calls {
		if name := <-confirmed; name != "" {
			t.Errorf("the twin has confirmed %s", name)
		}
	}
	if err := <-stopped; !errors.Is(err, protocol.Deposed) {
		t.Errorf("the twin has stopped with %v", err)
	}
	v.Ready()
	if autoAccepts(v.Network, "B:1") || awaitOutcome(v.Network, "B:0", "unwanted") != client.Offered {
		t.Error("the twin has overruled the customer's choice")
	}
	for _, key := range []string{"late", "bad"} {
		if _, err := v.Wallet("B").Payment(t.Context(), "B:0", key); wallet.RefusalOf(err) != protocol.NotFound {
			t.Errorf("the twin has filled the slot of %q: %v", key, err)
		}
	}
}
