package send

import (
	"strconv"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestPaymentsThatAreStuckLeaveTheWindow(t *testing.T) {
	w := &Sender{now: protocol.Instant(time.Hour)}
	letIn := func(after time.Duration) *payment {
		w.now = w.now.Add(after)
		return w.move(&payment{}, w.lineOf(""))
	}
	stuck, longer, prompt := letIn(0), letIn(transitTime), letIn(transitTime/2)
	if w.arrived(prompt); stuck.letIn != 0 || longer.letIn == 0 || w.moving != 1 {
		t.Fatalf("%d are moving; want only the one that was barely overtaken", w.moving)
	}
	w.now = w.now.Add(maxTransit)
	if w.letIn(); w.moving != 0 {
		t.Fatal("with nothing to overtake it, a payment keeps its place for good")
	}
}

// A mill is a machine on which a payment takes a fixed time, and longer for each other that is moving.
type mill struct {
	*counter
	base, each time.Duration
	distance   time.Duration // The part of base that is expected.
	senders    int           // Each payment has its own.
	inside     []*payment
	due        []protocol.Instant
}

func newMill(t *testing.T, base, each time.Duration, strain node.Strain) *mill {
	m := &mill{counter: newCounter(t), base: base, each: each}
	m.Round("", strain)
	return m
}

// run offers so many payments each 10 ms. It returns how many were never let in, and the last one's transit.
func (m *mill) run(d time.Duration, offered int) (waiting int, transit time.Duration) {
	for range int(d / (10 * time.Millisecond)) {
		m.now = m.now.Add(10 * time.Millisecond)
		m.adjust()
		for len(m.due) > 0 && m.due[0] <= m.now {
			m.arrived(m.inside[0])
			m.inside, m.due = m.inside[1:], m.due[1:]
		}
		for range offered {
			m.senders++
			m.queue = append(m.queue, &payment{note: note{Order: order{Sender: strconv.Itoa(m.senders)}}})
		}
		for p := m.next(); p != nil; p = m.next() {
			m.expect(p, m.distance)
			transit = m.base + m.each*time.Duration(len(m.inside))
			m.inside, m.due = append(m.inside, p), append(m.due, m.now.Add(transit))
		}
	}
	return len(m.queue), transit
}

func TestABurstOnAStrainedMachineIsNotHeldBackForLong(t *testing.T) {
	m := newMill(t, 200*time.Millisecond, 0, 2*overStrain)
	m.run(time.Second, 0)
	if waiting, _ := m.run(1500*time.Millisecond, 10); waiting > 0 {
		t.Errorf("%d still wait, though all that were let in were prompt", waiting)
	}
}

func TestDistanceIsNotTakenForOverload(t *testing.T) {
	for _, distance := range []time.Duration{time.Second, 3 * time.Second} {
		m := newMill(t, distance+100*time.Millisecond, 0, 2*overStrain)
		m.distance = distance
		if waiting, _ := m.run(30*time.Second, 2); waiting > 0 {
			t.Errorf("at a distance of %v, %d wait", distance, waiting)
		}
	}
}

func TestOverloadKeepsThoseLetInPrompt(t *testing.T) {
	m := newMill(t, 100*time.Millisecond, time.Millisecond, 2*overStrain) // At most 1,000 a second.
	if waiting, transit := m.run(8*time.Second, 20); waiting == 0 || transit < transitTime*3/4 || transit > transitTime*5/4 {
		t.Errorf("%d wait, and the others take %v", waiting, transit)
	}
}

// The same overload, but the queue is in the network, and no machine is short of CPU.
func TestACongestedNetworkKeepsThoseLetInPrompt(t *testing.T) {
	bugs.Open(t, 412, bugs.Always)
	m := newMill(t, 100*time.Millisecond, time.Millisecond, 0)
	if waiting, transit := m.run(20*time.Second, 20); transit > maxTransit {
		t.Errorf("%d wait, and the others take %v", waiting, transit)
	}
}

func TestPaymentsThatNeverArriveNarrowTheWindow(t *testing.T) {
	m := newMill(t, time.Hour, 0, 2*overStrain)
	if m.run(4*maxTransit, 10); m.window > headroom/2 {
		t.Errorf("the window is still %.0f", m.window)
	}
}

func TestSlowPaymentsDoNotCloseTheGateOfAnIdleMachine(t *testing.T) {
	m := newMill(t, 2*transitTime, 0, 0)
	if waiting, _ := m.run(10*time.Second, 10); waiting > 0 {
		t.Errorf("%d wait", waiting)
	}
}

func TestNotariesThatAreBehindCloseItIfOneMustBeHonest(t *testing.T) {
	waiting := func(f int) int {
		m := newMill(t, 100*time.Millisecond, time.Millisecond, 0)
		m.Config.Trust.F = f
		m.Market.Reload(m.Config)
		m.Round("N", &protocol.Charters{Behind: true})
		waiting, _ := m.run(5*time.Second, 20)
		return waiting
	}
	if honest, doubtful := waiting(0), waiting(1); honest == 0 || doubtful > 0 {
		t.Errorf("%d wait on an honest notary's word, and %d on one that may be lying", honest, doubtful)
	}
}

func TestAPaymentKeepsItsPlaceWhileItWaitsForItsVerdict(t *testing.T) {
	for _, answered := range []bool{false, true} {
		c := newCounter(t)
		c.pay("A:0", "key", "B:0")
		_, prepare := c.agree()
		c.Show(protocol.Escrow{Prepare: *prepare, State: protocol.Prepared, Cursor: 1})
		c.Round("B/wallet", &protocol.Progress{Payment: prepare.Terms.ID(), Answered: answered})
		if (c.moving == 1) != answered {
			t.Errorf("answered: %v, and %d are moving", answered, c.moving)
		}
	}
}

func TestAWalletThatComesBackWidensOnlyForPromptPayments(t *testing.T) {
	windowAfter := func(transit time.Duration) float64 {
		m := newMill(t, transit, 0, 0)
		m.startSlowly()
		m.run(5*time.Second, 20)
		return m.window
	}
	if slow, prompt := windowAfter(2*transitTime), windowAfter(transitTime/2); slow > headroom || prompt < 4*headroom {
		t.Errorf("the window is %.0f after slow payments, and %.0f after prompt ones", slow, prompt)
	}
}

func TestOnePromptPaymentWidensTheWindowByOneAtMost(t *testing.T) {
	gain := func(took time.Duration) float64 {
		w := &Sender{now: clock}
		w.startSlowly()
		w.moving = headroom
		p := w.move(&payment{}, w.lineOf(""))
		p.letIn = clock.Add(-took)
		w.arrived(p)
		return w.window - headroom
	}
	if slow, prompt := gain(2*transitTime), gain(transitTime/2); slow > 0 || prompt <= 0 || prompt > 1 {
		t.Errorf("a slow payment widened it by %.2f, and a prompt one by %.2f", slow, prompt)
	}
}

func TestABusyWalletNarrowsItsWindow(t *testing.T) {
	c, now := newCounter(t), clock
	const period = 10 * time.Millisecond // Rounds are short however far behind it is.
	windowAfter := func(round time.Duration) float64 {
		for end := now.Add(time.Second); now < end; now = now.Add(period) {
			c.Step(now, "", nil)
			c.Ready(now.Add(round))
		}
		return c.window
	}
	if window := windowAfter(period / 2); window != maxPayments {
		t.Errorf("the window is %.0f, though it keeps up", window)
	}
	if window := windowAfter(period * 9 / 10); window != headroom {
		t.Errorf("the window is %.0f, though it is behind and has nothing moving", window)
	}
}

func TestOverloadIsNotTakenForAStall(t *testing.T) {
	for strain, wantAccused := range map[node.Strain]bool{overStrain: true, 10 * overStrain: false} {
		c := newCounter(t)
		c.Round("", strain)
		c.pay("A:0", "k", "B:0")
		tag, prepare := c.agree()
		c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
		const later = 3 * time.Second
		c.At(later)
		accused := false
		if probes := sent[*protocol.Request](c); len(probes) > 0 {
			c.Round("A/0", &protocol.Reply{Tag: probes[0].Tag, Body: &protocol.Sighting{Found: true, PreparedAt: clock}})
			c.Round("B/0", &protocol.Leading{Term: 1})
			c.Round("B/0", &protocol.Reply{Tag: sent[*protocol.Request](c)[0].Tag, Body: &protocol.Sighting{Now: clock.Add(later)}})
			accused = len(sent[*protocol.Request](c)) > 0 // That begins with a question to the ledger.
		}
		if accused != wantAccused {
			t.Errorf("with waits of %v for a CPU, accused is %v", time.Duration(strain), accused)
		}
	}
}

func TestOverloadLocksNothingThatWouldArriveAtTheLastMoment(t *testing.T) {
	for _, test := range []struct {
		strain     node.Strain
		waited     time.Duration
		wantLocked bool
	}{{overStrain, 25 * time.Second, true}, {10 * overStrain, 3 * time.Second, true}, {10 * overStrain, 25 * time.Second, false}} {
		c := newCounter(t)
		c.Round("", test.strain)
		c.pay("A:0", "k", "B:0") // It has 30 s.
		now := clock.Add(test.waited)
		for tag, q := range c.questions {
			c.Step(now, q.to.Name, &protocol.Answer{Tag: tag, Room: 1000, Share: 1000})
		}
		c.At(test.waited)
		locked, voided := len(requests[*protocol.Prepare](c)) > 0, len(requests[*protocol.Void](c)) > 0
		if locked != test.wantLocked || voided == locked {
			t.Errorf("%+v: locked is %v, and voided %v", test, locked, voided)
		}
	}
}
