package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A road is the way to one ledger: a fixed time, and then a queue.
type road struct {
	name      string
	perSecond int           // Are ordered.
	fixed     time.Duration // Zero if nothing arrives.
	told      time.Duration // The part of that which the listings show.
	beats     time.Duration // And the part that its further hops take.
	given     time.Duration // Until each order's deadline.
	capacity  int           // In a second, or zero for no end.
	sender    string        // Empty for a new one each time.

	free protocol.Instant
	most int // That have been under way at once.
	open int
	tally
}

type ride struct {
	Place[*ride]
	road         *road
	ordered, due protocol.Instant
}

// A town is a wallet on a machine of its own, with some roads.
type town struct {
	*Gate[*ride]
	now   protocol.Instant
	rides []*ride
	count int
}

func newTown() *town { return &town{Gate: New[*ride](), now: 1e15} }

const townTick = 10 * time.Millisecond

func (w *town) order(r *road) *ride {
	sender := r.sender
	if w.count++; sender == "" {
		sender = fmt.Sprint(w.count)
	}
	if r.ordered++; !w.Admit(sender, r.name, false, 0) {
		r.refused++
		return nil
	}
	p := &ride{road: r, ordered: w.now}
	w.Open(&p.Place, p, sender, r.name)
	p.Given = r.given
	w.Join(w.now, &p.Place)
	w.letIn()
	return p
}

func (w *town) letIn() {
	for range w.Stuck(w.now) {
	}
	for p, ok := w.Next(w.now); ok; p, ok = w.Next(w.now) {
		r := p.road
		w.Expect(&p.Place, r.told, r.beats)
		w.Saved(&p.Place)
		if r.free = max(r.free, w.now); r.capacity > 0 {
			r.free = r.free.Add(time.Second / time.Duration(r.capacity))
		}
		p.due, w.rides, r.open = r.free, append(w.rides, p), r.open+1
		r.most = max(r.most, r.open)
	}
}

// run counts afresh.
func (w *town) run(d time.Duration, roads ...*road) {
	for _, r := range roads {
		r.tally = tally{}
	}
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(townTick) {
		w.rides = slices.DeleteFunc(w.rides, func(p *ride) bool {
			r := p.road
			if r.fixed == 0 || p.due.Add(r.fixed) > w.now {
				return false
			}
			if r.paid, r.open = r.paid+1, r.open-1; w.now.Sub(p.ordered) < time.Second {
				r.prompt++
			}
			w.Arrived(w.now, &p.Place)
			w.Close(w.now, &p.Place)
			return true
		})
		for _, r := range roads {
			for range r.perSecond / int(time.Second/townTick) {
				w.order(r)
			}
		}
		w.EndRound(w.now)
		for p := range w.Excess() {
			p.road.refused++
			w.Close(w.now, &p.Place)
		}
		w.letIn()
	}
}

const quick = 200 * time.Millisecond

func TestTroubleOnOneRoadLeavesTheOthersTheirCredits(t *testing.T) {
	slow.Medium(t)
	for name, trouble := range map[string]func(*road){
		"a surge":      func(r *road) { r.perSecond = 5000 },
		"it is narrow": func(r *road) { r.capacity = 100 },
		"it is slow":   func(r *road) { r.fixed = 3 * time.Second },
		"it is dead":   func(r *road) { r.fixed = 0 },
	} {
		w := newTown()
		bad, busy, quiet := &road{name: "B", perSecond: 500, fixed: quick, capacity: 1000}, &road{name: "C", perSecond: 2000, fixed: quick}, &road{name: "D", perSecond: 100, fixed: quick}
		w.run(5*time.Second, bad, busy, quiet)
		trouble(bad)
		w.run(30*time.Second, bad, busy, quiet)
		for _, r := range []*road{busy, quiet} {
			if r.refused > 0 || r.prompt != r.paid || r.paid < r.ordered*99/100 {
				t.Errorf("%s on the way to B, and to %s, %v", name, r.name, &r.tally)
			}
		}
	}
}

func TestASwampedRoadCarriesWhatItCanPromptly(t *testing.T) {
	w := newTown()
	swamped, other := &road{name: "B", perSecond: 500, fixed: quick, capacity: 1000}, &road{name: "C", perSecond: 5000, fixed: quick}
	w.run(5*time.Second, swamped, other)
	swamped.perSecond = 5000
	if w.run(20*time.Second, swamped, other); swamped.prompt < 20*swamped.capacity*85/100 {
		t.Error(&swamped.tally)
	}
}

func TestWhatIsMerelySlowOrFarIsAllPaid(t *testing.T) {
	for _, r := range []*road{
		{perSecond: 1000, fixed: 1200 * time.Millisecond},
		{perSecond: 100, fixed: 2 * time.Second},
		{perSecond: 1000, fixed: 3 * time.Second, told: 2800 * time.Millisecond},
	} {
		w := newTown()
		w.run(15*time.Second, r)
		if w.run(15*time.Second, r); r.refused > 0 || w.waiting > 0 {
			t.Errorf("on a road of %v, %d wait, and %v", r.fixed, w.waiting, &r.tally)
		}
	}
}

// Time alone gives no credit back, or every wallet would go on adding to the queue of whatever has stopped.
func TestLittleIsSentAfterPaymentsThatDoNotArrive(t *testing.T) {
	w, r := newTown(), &road{perSecond: 1000, fixed: quick}
	w.run(5*time.Second, r)
	r.fixed = 0
	if w.run(15*time.Second, r); r.most > r.perSecond || r.refused == 0 {
		t.Errorf("%d are under way, and %v", r.most, &r.tally)
	}
	r.fixed = quick
	w.run(5*time.Second, r)
	if w.run(time.Second, r); r.refused > 0 || r.prompt < r.ordered {
		t.Errorf("afterwards, %v", &r.tally)
	}
}

func TestADemandThatCanBeCarriedIsTakenFromItsFirstMoment(t *testing.T) {
	for _, before := range []int{0, 100} {
		w, r := newTown(), &road{perSecond: before, fixed: 2 * quick, capacity: 1100}
		w.run(time.Minute, r)
		r.perSecond = 1000
		if w.run(5*time.Second, r); r.refused > 0 {
			t.Errorf("after %d a second, %v", before, &r.tally)
		}
	}
}

func TestABurstWaitsAndIsNotRefused(t *testing.T) {
	for name, sender := range map[string]string{"a payroll": "employer", "many accounts' orders": ""} {
		w, r := newTown(), &road{perSecond: 300, fixed: quick, capacity: 1000}
		w.run(5*time.Second, r)
		r.sender = sender
		for range 3000 {
			w.order(r)
		}
		burst := r.refused
		r.sender = ""
		if w.run(10*time.Second, r); burst+r.refused > 0 || w.waiting > 0 {
			t.Errorf("%d of %s are refused, and then %v", burst, name, &r.tally)
		}
	}
}

// As many new orders are one.
func TestPaymentsThatComeBackFromAPauseAreNoSurge(t *testing.T) {
	for _, paused := range []bool{true, false} {
		w, r := newTown(), &road{perSecond: 300, fixed: quick, capacity: 500}
		w.run(5*time.Second, r)
		refused := 0
		for range 10 {
			for i := range 120 {
				p := &ride{road: r}
				if w.Open(&p.Place, p, fmt.Sprint("extra", w.now, i), r.name); paused {
					p.joined = w.now
				}
				w.Join(w.now, &p.Place)
			}
			w.run(ReviewEvery, r)
			refused += r.refused
		}
		if w.run(10*time.Second, r); (refused+r.refused == 0) != paused {
			t.Errorf("paused: %v, and %d were refused", paused, refused+r.refused)
		}
	}
}

func TestARiseInDemandThatMeetsNoQueueIsNotRefused(t *testing.T) {
	for _, fixed := range []time.Duration{quick, 2 * quick, 550 * time.Millisecond} {
		for _, perSecond := range []int{1000, 2000} {
			w, r, other := newTown(), &road{name: "B", perSecond: 100, fixed: fixed}, &road{name: "C", perSecond: 100, fixed: quick}
			w.run(time.Minute, r, other)
			r.perSecond = perSecond
			if w.run(5*time.Second, r, other); r.refused+other.refused > 0 || w.waiting > 0 {
				t.Errorf("at %d a second on a road of %v, %v; and beside it, %v", perSecond, fixed, &r.tally, &other.tally)
			}
		}
	}
}

func TestALongRouteKeepsItsCreditsInASurge(t *testing.T) {
	beats := Beats(6, protocol.LongestLedgerBeat, protocol.LongestLedgerBeat)
	w, swamped, long := newTown(), &road{name: "B", perSecond: 500, fixed: quick, capacity: 1000}, &road{name: "C", perSecond: 1000, fixed: Target + beats, beats: beats}
	w.Step(2 * OverStrain)
	w.run(10*time.Second, swamped, long)
	swamped.perSecond = 5000
	if w.run(10*time.Second, swamped, long); long.refused > 0 {
		t.Error(&long.tally)
	}
}

func TestAStarvedMachineIsGivenNoMoreToDoThanAFullOne(t *testing.T) {
	most := func(strain node.Strain) int {
		w, r := newTown(), &road{perSecond: 2000, fixed: 2 * quick, capacity: 1000}
		w.Step(strain)
		w.Step(2 * swampedWait)
		w.Step(2 * swampedWait)
		w.run(10*time.Second, r)
		return r.most
	}
	if starved, full := most(20*OverStrain), most(2*OverStrain); starved > full {
		t.Errorf("%d were under way at once, and on a full machine %d", starved, full)
	}
}

func TestOrdersDoNotWaitForEverInALaneThatWasOnceSlow(t *testing.T) {
	w, busy, sparse := newTown(), &road{name: "B", perSecond: 3000, fixed: quick, capacity: 1000}, &road{name: "C", fixed: quick}
	w.run(5*time.Second, busy)
	w.spares = 0
	p := &ride{road: sparse}
	w.Open(&p.Place, p, "someone", sparse.name)
	p.lane.slow, p.lane.entered = true, w.now
	w.Join(w.now, &p.Place)
	if w.run(2*stallTime, busy); sparse.paid == 0 {
		t.Error("it is still waiting")
	}
}

func TestCreditsComeBackSoonAfterTroubleHasPassed(t *testing.T) {
	w, r := newTown(), &road{perSecond: 1000, fixed: 500 * time.Millisecond, capacity: 1500}
	w.Step(2 * OverStrain)
	w.run(10*time.Second, r)
	r.capacity = 200
	w.run(2*time.Second, r)
	r.capacity = 1500
	w.run(5*time.Second, r) // Its backlog takes three of those.
	if w.run(2*time.Second, r); r.refused > 0 {
		t.Errorf("from 5 s afterwards, %v", &r.tally)
	}
}

func TestASurgeIsRefusedThoughItsCallersWaitForTheirAnswers(t *testing.T) {
	w, r := newTown(), &road{perSecond: 5000, fixed: quick, capacity: 10_000}
	w.run(5*time.Second, r)
	refused := 0
	for range 1200 * time.Millisecond / townTick {
		r.perSecond = min(50_000, max(4000-w.waiting, 0)*int(time.Second/townTick))
		w.run(townTick, r)
		refused += r.refused
	}
	if refused == 0 {
		t.Errorf("none was refused, and %d wait", w.waiting)
	}
}

// Its callers' windows fill at once, and the rest of the surge then waits unseen for as long as those orders do.
func TestAWalletThatIsBehindSoonRefusesTheLineThatASurgeHasLeft(t *testing.T) {
	w, r := newTown(), &road{perSecond: 9000, fixed: quick, capacity: 14_000}
	w.run(5*time.Second, r)
	w.Step(2 * OverWait)
	w.Step(2 * OverWait)
	r.perSecond = 80_000
	w.run(3*ReviewEvery, r)
	r.perSecond = 0
	if w.run(2*ReviewEvery, r); w.waiting > r.capacity/5 {
		t.Errorf("half a second into the surge, %d wait", w.waiting)
	}
}

// The roads share one network, which carries four thirds of their demand. What a stall has kept waiting takes three times as long to pay.
func TestSoonAfterAStallNewOrdersArePromptAndTheBacklogIsPaid(t *testing.T) {
	for name, stall := range map[string]struct{ lasts, fixed time.Duration }{
		"it stops for 1 s": {time.Second, 0}, "it stops for 2 s": {2 * time.Second, 0}, "it is slow for 2 s": {2 * time.Second, 2 * time.Second},
	} {
		for _, perSecond := range []int{100, 3000} {
			w, r := newTown(), &road{perSecond: perSecond, fixed: 2 * quick, capacity: perSecond * 4 / 3}
			w.Step(2 * OverStrain)
			w.run(10*time.Second, r)
			r.fixed = stall.fixed
			w.run(stall.lasts, r)
			r.fixed = 2 * quick
			w.run(2*time.Second, r)
			soon := r.tally
			w.run(time.Second, r)
			if w.run(3*time.Second, r); soon.paid < 2*r.capacity*85/100 || soon.refused+r.refused > 0 || r.prompt < r.ordered*99/100 {
				t.Errorf("%s. In the next 2 s, %v; and from 3 s afterwards, %v", name, &soon, &r.tally)
			}
		}
	}
}

func TestWhatIsMerelySlowIsAllPaidOnAFullMachineToo(t *testing.T) {
	bugs.Open(t, 4080, bugs.Always)
	w, r := newTown(), &road{perSecond: 400, fixed: 850 * time.Millisecond}
	w.Step(2 * OverStrain)
	w.run(15*time.Second, r)
	if w.run(15*time.Second, r); r.refused > 0 {
		t.Error(&r.tally)
	}
}

func TestALightDemandIsNotRefusedThoughTheWalletIsBehind(t *testing.T) {
	w, r := newTown(), &road{fixed: quick, capacity: 5}
	w.Step(2 * OverWait)
	w.Step(2 * OverWait)
	refused := 0
	for tenth := range 200 {
		for range 1 + 2*(tenth/100) {
			w.order(r)
		}
		refused += r.refused
		w.run(ReviewEvery, r)
		refused, r.refused = refused+r.refused, 0
	}
	if refused > 0 {
		t.Errorf("%d of 400 were refused", refused)
	}
}
