package admission

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/node"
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
	b.Open(&p.Place, p, sender, "B")
	return &p.Place
}

// letIn returns the first of all that may move, or nil.
func (b *bench) letIn() (first *Place[*payment]) {
	for range b.Stuck(b.now) {
	}
	for p, ok := b.Next(b.now); ok; p, ok = b.Next(b.now) {
		b.Expect(&p.Place, 0, 0)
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
	stuck, longer, prompt := letIn(0), letIn(Target), letIn(Target/2)
	if b.Arrived(b.now, prompt); stuck.moving || !longer.moving || b.Moving() != 1 {
		t.Fatalf("%d are moving; want only the one that was barely overtaken", b.Moving())
	}
	b.now = b.now.Add(MaxTransit)
	if b.letIn(); b.Moving() != 0 {
		t.Fatal("with nothing to overtake it, a payment keeps its place for good")
	}
}

func TestACustomersSecondPaymentDoesNotWaitForStallersEither(t *testing.T) {
	b := newBench()
	b.StartSlowly(b.now, Spare)
	for i := range 4 {
		b.pay(fmt.Sprint(i), 32)
	}
	first := b.pay("victim", 2)
	if first == nil || b.Moving() != Spare+1 {
		t.Fatalf("%d are moving; want the window, and one of the victim's", b.Moving())
	}
	if b.Park(first); b.letIn() == nil || first.Account.moving != 1 {
		t.Error("its second payment waits though its first has ended")
	}
	for i := range Spare {
		b.pay(fmt.Sprint("crowd", i), 1)
	}
	if b.Moving() > Spare+fewAccounts {
		t.Errorf("%d are moving", b.Moving())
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
		b.Close(b.now, p)
	}
	if b.letIn(); len(b.accounts)+len(b.turns)+b.through.Len()+b.Moving()+b.open+b.bulk+b.starting > 0 {
		t.Errorf("the gate is left as %+v", b.Gate)
	}
}

func TestABusyWalletTakesOnLessOfASiege(t *testing.T) {
	b := newBench()
	b.Siege.admitted = 40
	b.Siege.ration(true)
	for i := range 100 {
		b.Suspect(b.now, b.order(fmt.Sprint(i)))
		b.letIn()
	}
	if b.Moving() != 20 {
		t.Errorf("it took on %d, after 40 were too many", b.Moving())
	}
}

// offer has so many orders come each 10 ms, to a strained wallet whose network finishes so many in that time. It returns how many are not taken.
func (b *bench) offer(d time.Duration, orders, finished int) (refused int) {
	for end := b.now.Add(d); b.now < end; b.now = b.now.Add(10 * time.Millisecond) {
		b.Step(2 * OverStrain)
		for i := range orders {
			if sender := fmt.Sprint(b.now, i); b.Admit(sender, "B", false, 0) {
				b.pay(sender, 1)
			} else {
				refused++
			}
		}
		var moving []*Place[*payment]
		for i := range b.through.Len() {
			if e := b.through.At(i); e.moving {
				moving = append(moving, e.Place)
			}
		}
		for _, p := range moving[:min(finished, len(moving))] {
			b.Arrived(b.now, p)
			b.Close(b.now, p)
		}
		b.EndRound(b.now)
		b.letIn()
	}
	return refused
}

func TestALastingOverloadIsTurnedAwayBeforeItIsTaken(t *testing.T) {
	b := newBench()
	b.offer(10*time.Second, 20, 10)
	if refused := b.offer(5*time.Second, 20, 10); refused < 4900 || refused > 5100 || len(b.turns) > 500 {
		t.Errorf("of 5,000 too many, %d were not taken, and %d wait", refused, len(b.turns))
	}
	if b.offer(100*time.Millisecond, 5, 10); b.offer(3*time.Second, 5, 10) > 0 || len(b.turns) > 0 {
		t.Error("orders are turned away or wait after the overload")
	}
}

func TestAStallTurnsNoOrderAway(t *testing.T) {
	b := newBench()
	if refused := b.offer(time.Second, 7, 10) + b.offer(5*time.Second, 7, 0) + b.offer(20*time.Second, 7, 10); refused > 0 {
		t.Errorf("%d were not taken", refused)
	}
}

func TestTheLastPlacesAreForQuietAccounts(t *testing.T) {
	b := newBench()
	b.offer(10*time.Second, 20, 10)
	b.offer(100*time.Millisecond, 0, 10)
	refused := 0
	for i := range 10_000 {
		if loud := fmt.Sprint("loud", i%20); b.Admit(loud, "B", false, 0) {
			b.pay(loud, 1)
		} else {
			refused++
		}
	}
	if refused < 9000 || !b.Admit("quiet", "B", false, 0) {
		t.Errorf("%d orders of twenty loud accounts were refused, or a quiet one's is", refused)
	}
	if b.Admit("quiet", "B", false, b.Size()) {
		t.Error("in overload an order is taken, though a whole window of others to its ledger are held up")
	}
}

func TestOrdersThatAPauseKeptOutAreNoSurge(t *testing.T) {
	b := newBench()
	b.offer(5*time.Second, 7, 10)
	b.now = b.now.Add(3 * time.Second)
	if refused := b.offer(time.Second/2, 7+42, 10) + b.offer(20*time.Second, 7, 10); refused > 0 {
		t.Errorf("%d were not taken", refused)
	}
}

func TestLongWaitsSwampOnlyAWalletThatIsStarvedOrFull(t *testing.T) {
	for _, c := range []struct {
		strain node.Strain
		open   int
		want   bool
	}{{OverStrain, 0, false}, {20 * OverStrain, 0, true}, {OverStrain, swampedOpen + 1, true}} {
		b := newBench()
		b.Step(c.strain)
		for i := range c.open {
			b.order(fmt.Sprint(i))
		}
		swamped := func(wait node.Wait) bool {
			b.now = b.now.Add(time.Second)
			b.Step(wait)
			b.EndRound(b.now)
			return b.Load.Pressure() == Swamped
		}
		if swamped(2*swampedWait) || swamped(2*swampedWait) != c.want || swamped(0) {
			t.Errorf("with waits of %v for a CPU and %d open, the pressure is %d", time.Duration(c.strain), c.open, b.Load.Pressure())
		}
	}
}

func TestALightDemandThatTriplesInAnOutageIsNotTurnedAway(t *testing.T) {
	b, refused := newBench(), 0
	for range 200 {
		refused += b.offer(10*time.Millisecond, 1, 10) + b.offer(20*time.Millisecond, 0, 10)
	}
	if refused += b.offer(10*time.Second, 1, 0); refused > 0 {
		t.Errorf("%d were not taken", refused)
	}
}

func TestASiegeIsNoOverload(t *testing.T) {
	b := newBench()
	b.offer(5*time.Second, 1, 10)
	for i := range MaxSuspects {
		if !b.Admit(fmt.Sprint(i), "B", true, 0) {
			t.Fatalf("after %d suspects, one is refused before its receiver has been asked", i)
		}
		if b.Suspect(b.now, b.order(fmt.Sprint(i))); i%10 == 0 {
			b.offer(10*time.Millisecond, 1, 1)
		}
	}
}

// All the nodes of a machine that has stalled catch up at once.
func TestOrdersAreRefusedForWantOfCPUOnlyIfThatLasts(t *testing.T) {
	for lasts, refuses := range map[time.Duration]bool{2 * time.Second: false, 6 * time.Second: true} {
		w, r := newTown(), &road{perSecond: 200, fixed: 2 * quick}
		w.run(10*time.Second, r)
		r.fixed = 0
		w.Step(10 * OverStrain)
		w.run(lasts, r)
		refused := r.refused
		r.fixed = 2 * quick
		w.Step(2 * OverStrain)
		if w.run(10*time.Second, r); refused+r.refused > 0 != refuses {
			t.Errorf("it lasted %v, and %d were refused", lasts, refused+r.refused)
		}
	}
}
