package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/relay/protocol"
)

// A machine is a model of forty wallets whose whole network shares some cores. In each cycle every node has one round,
// and every payment takes one step. A cycle has a fixed cost, so the machine does the less, the fewer payments are under way.
type machine struct {
	idle   time.Duration // What a payment takes if there are hardly any,
	most   float64       // and how many it would carry in a second if there were no end of them.
	now    protocol.Instant
	dice   *rand.Rand
	gates  []*Gate[*trip]
	shares []float64 // Of the orders, summed.
	trips  []*trip
	owed   float64 // Orders.
}

type trip struct {
	Place[*trip]
	gate    *Gate[*trip]
	tally   *tally
	ordered protocol.Instant
	steps   int
	begun   bool
}

// A tally is what became of some orders.
type tally struct{ ordered, refused, expired, paid, prompt int }

func (t *tally) String() string {
	return fmt.Sprintf("of %d orders, %d were refused, %d expired, %d were paid, and %d within a second", t.ordered, t.refused, t.expired, t.paid, t.prompt)
}

const usualSteps = 40

func newMachine(idle time.Duration, most float64) *machine {
	m, sum := &machine{idle: idle, most: most, now: 1e15, dice: rand.New(rand.NewPCG(1, 2))}, 0.0
	for i := range 40 {
		sum += math.Pow(float64(i+1), -0.5)
		m.gates, m.shares = append(m.gates, New[*trip]()), append(m.shares, sum)
	}
	return m
}

// carries is how many it pays in a second while they take so long on average.
func (m *machine) carries(took time.Duration) float64 {
	return m.most * (1 - float64(m.idle)/float64(took))
}

// offer returns a tally that goes on changing until its orders have ended.
func (m *machine) offer(d time.Duration, perSecond float64) *tally {
	t := new(tally)
	for end := m.now.Add(d); m.now < end; {
		cycle := (m.idle + time.Duration(float64(m.step())/m.most*float64(time.Second))) / usualSteps
		m.now = m.now.Add(cycle)
		for m.owed += perSecond * cycle.Seconds(); m.owed >= 1; m.owed-- {
			m.order(t)
		}
		for _, g := range m.gates {
			g.Step(2 * OverStrain)
			g.EndRound(m.now)
			for range g.Stuck(m.now) {
			}
			m.letIn(g)
		}
	}
	return t
}

func (m *machine) letIn(g *Gate[*trip]) {
	for p, ok := g.Next(m.now); ok; p, ok = g.Next(m.now) {
		g.Expect(&p.Place, 0, 0)
		g.Saved(&p.Place)
		p.begun = true
	}
}

func (m *machine) order(t *tally) {
	i, _ := slices.BinarySearch(m.shares, m.dice.Float64()*m.shares[len(m.shares)-1])
	g, sender := m.gates[i], strconv.Itoa(m.dice.IntN(10_000))
	if t.ordered++; !g.Admit(sender, "B", false, 0) {
		t.refused++
		return
	}
	p := &trip{gate: g, tally: t, ordered: m.now, steps: usualSteps - 16 + i%5*2 + m.dice.IntN(25)} // Some wallets have longer routes.
	m.trips = append(m.trips, p)
	g.Open(&p.Place, p, sender, "B")
	g.Join(m.now, &p.Place)
	m.letIn(g)
}

// step returns how many payments have taken one.
func (m *machine) step() (work int) {
	m.trips = slices.DeleteFunc(m.trips, func(p *trip) bool {
		if p.begun {
			p.steps, work = p.steps-1, work+1
		}
		switch age := m.now.Sub(p.ordered); {
		case p.steps == 0:
			if p.tally.paid++; age < time.Second {
				p.tally.prompt++
			}
			p.gate.Arrived(m.now, &p.Place)
		case !p.begun && age > 8*time.Second:
			p.tally.expired++
		default:
			return false
		}
		p.gate.Close(m.now, &p.Place)
		return true
	})
	return work
}

// A run passes while payments take about topTook on average.
const topTook = 600 * time.Millisecond

func TestManyWalletsThatStartAboveCapacityPayNearlyAllThatTheyCan(t *testing.T) {
	for _, idle := range []time.Duration{300 * time.Millisecond, 650 * time.Millisecond} { // The second can never be prompt.
		m := newMachine(idle, 4000)
		first, then := m.offer(8*time.Second, m.most), m.offer(10*time.Second, m.most)
		m.offer(9*time.Second, 0)
		if can := 10 * m.carries(time.Second); float64(then.paid) < 0.95*can || first.expired+then.expired > then.paid/100 {
			t.Errorf("it can pay %.0f, and %v; and then %v", can, first, then)
		}
	}
}

func TestASurgeAtManySmallWalletsIsPaidPromptly(t *testing.T) {
	m := newMachine(280*time.Millisecond, 6000)
	top := m.carries(topTook)
	m.offer(5*time.Second, top/2)
	surge := m.offer(10*time.Second, 2*top)
	m.offer(3*time.Second, top/2)
	after := m.offer(time.Second, top/2)
	m.offer(9*time.Second, 0)
	if float64(surge.prompt) < 0.85*10*top || surge.expired > 0 || after.prompt < after.ordered*99/100 {
		t.Errorf("its top rate is %.0f, and in 10 s %v; and 3 s later %v", top, surge, after)
	}
}

func TestALoadThatCanBeCarriedIsNotRefusedAfterASlowSecond(t *testing.T) {
	for _, at := range []time.Duration{0, 4 * time.Second} {
		m := newMachine(280*time.Millisecond, 6000)
		top := m.carries(topTook)
		before := m.offer(at, top)
		m.idle, m.most = 2*m.idle, m.most/2
		during := m.offer(time.Second, top)
		m.idle, m.most = m.idle/2, 2*m.most
		after := m.offer(8*time.Second, top)
		if m.offer(2*time.Second, 0); before.paid+during.paid+after.paid != before.ordered+during.ordered+after.ordered {
			t.Errorf("at %v: %v; %v; %v", at, before, during, after)
		}
	}
}
