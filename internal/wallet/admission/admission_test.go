package admission

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
)

type payment struct{ Place[*payment] }

type bench struct {
	*Gate[*payment]
	now protocol.Instant
}

func newBench() *bench { return &bench{New[*payment](), 1e15} }

func (b *bench) order(sender string) *Place[*payment] {
	p := new(payment)
	b.Open(&p.Place, p, sender)
	return &p.Place
}

// letIn returns the first of all that may move, or nil.
func (b *bench) letIn() (first *Place[*payment]) {
	for range b.Stuck(b.now) {
	}
	for p, ok := b.Next(b.now); ok; p, ok = b.Next(b.now) {
		first = cmp.Or(first, &p.Place)
	}
	return first
}

func (b *bench) pay(sender string, n int) *Place[*payment] {
	for range n {
		b.Join(b.now, b.order(sender))
	}
	return b.letIn()
}

func TestPaymentsThatAreStuckLeaveTheWindow(t *testing.T) {
	b := newBench()
	letIn := func(after time.Duration) *Place[*payment] {
		b.now = b.now.Add(after)
		return b.pay("", 1)
	}
	stuck, longer, prompt := letIn(0), letIn(TransitTime), letIn(TransitTime/2)
	if b.Arrived(b.now, prompt); stuck.letIn != 0 || longer.letIn == 0 || b.moving != 1 {
		t.Fatalf("%d are moving; want only the one that was barely overtaken", b.moving)
	}
	b.now = b.now.Add(MaxTransit)
	if b.letIn(); b.moving != 0 {
		t.Fatal("with nothing to overtake it, a payment keeps its place for good")
	}
}

func TestOnePromptPaymentWidensTheWindowByOneAtMost(t *testing.T) {
	gain := func(took time.Duration) float64 {
		b := newBench()
		b.StartSlowly(b.now, Headroom)
		b.Arrived(b.now.Add(took), b.pay("", 1))
		return b.size - Headroom
	}
	if slow, prompt := gain(2*TransitTime), gain(TransitTime/2); slow > 0 || prompt <= 0 || prompt > 1 {
		t.Errorf("a slow payment widened it by %.2f, and a prompt one by %.2f", slow, prompt)
	}
}

func TestACustomersSecondPaymentDoesNotWaitForStallersEither(t *testing.T) {
	b := newBench()
	b.StartSlowly(b.now, Headroom)
	for i := range 4 {
		b.pay(fmt.Sprint(i), 32)
	}
	first := b.pay("victim", 2)
	if first == nil || b.moving != Headroom+1 {
		t.Fatalf("%d are moving; want the window, and one of the victim's", b.moving)
	}
	if b.Park(first); b.letIn() == nil || first.Account.moving != 1 {
		t.Error("its second payment waits though its first has ended")
	}
	for i := range Headroom {
		b.pay(fmt.Sprint("crowd", i), 1)
	}
	if b.moving > Headroom+fewAccounts {
		t.Errorf("%d are moving", b.moving)
	}
}

func TestALineWhosePaymentsAreTurnedAwayIsForgotten(t *testing.T) {
	b := newBench()
	var all []*Place[*payment]
	for i := range 2 * MaxPart {
		all = append(all, b.order("0"))
		b.Join(b.now, all[i])
		b.letIn()
	}
	for _, p := range all {
		b.Close(p)
	}
	if b.letIn(); len(b.accounts)+len(b.turns)+len(b.through)+b.moving+b.open+b.bulk+b.starting > 0 {
		t.Errorf("the gate is left as %+v", b.Gate)
	}
}

func TestABusyWalletTakesOnLessOfASiege(t *testing.T) {
	b := newBench()
	b.Siege.admitted = 40
	b.Siege.ration(2 * spare)
	for i := range 100 {
		b.Suspect(b.now, b.order(fmt.Sprint(i)))
		b.letIn()
	}
	if b.moving != 20 {
		t.Errorf("it took on %d, after 40 were too many", b.moving)
	}
}

// offer has so many orders come each 10 ms, to a strained wallet whose network finishes so many in that time. It returns how many are not taken.
func (b *bench) offer(d time.Duration, orders, finished int) (refused int) {
	for end := b.now.Add(d); b.now < end; b.now = b.now.Add(10 * time.Millisecond) {
		b.Step(b.now, 2*OverStrain)
		for i := range orders {
			if sender := fmt.Sprint(b.now, i); b.RoomFor(sender) {
				b.pay(sender, 1)
			} else {
				refused++
			}
		}
		moving := slices.DeleteFunc(slices.Clone(b.through), func(p *Place[*payment]) bool { return p.letIn == 0 })
		for _, p := range moving[:min(finished, len(moving))] {
			b.Arrived(b.now, p)
			b.Close(p)
		}
		b.EndRound(b.now, func() bool { return false })
		b.letIn()
	}
	return refused
}

func TestALastingOverloadIsTurnedAwayBeforeItIsTaken(t *testing.T) {
	b := newBench()
	b.offer(10*time.Second, 20, 10)
	if refused := b.offer(5*time.Second, 20, 10); refused < 4900 || refused > 5100 || len(b.queue) > 500 {
		t.Errorf("of 5,000 too many, %d were not taken, and %d wait", refused, len(b.queue))
	}
	if b.offer(100*time.Millisecond, 5, 10); b.offer(3*time.Second, 5, 10) > 0 || len(b.queue) > 0 {
		t.Error("orders are turned away or wait after the overload")
	}
}

func TestAStallTurnsNoOrderAway(t *testing.T) {
	b := newBench()
	if refused := b.offer(time.Second, 7, 10) + b.offer(5*time.Second, 7, 0) + b.offer(20*time.Second, 7, 10); refused > 0 {
		t.Errorf("%d were not taken", refused)
	}
}
