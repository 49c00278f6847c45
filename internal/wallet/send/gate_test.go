package send

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

const transitTime = 600 * time.Millisecond

// A mill is a machine on which a payment takes a fixed time, and longer for each other that is moving.
type mill struct {
	*counter
	base, each time.Duration
	distance   time.Duration // The part of base that is expected.
	senders    int           // Each payment has its own.
	waiting    int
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
		m.gate.EndRound(m.now)
		for len(m.due) > 0 && m.due[0] <= m.now {
			m.gate.Arrived(m.now, &m.inside[0].place)
			m.inside, m.due = m.inside[1:], m.due[1:]
		}
		for range offered {
			m.senders++
			m.join(strconv.Itoa(m.senders))
			m.waiting++
		}
		for p := m.next(); p != nil; p = m.next() {
			m.waiting--
			m.gate.Expect(&p.place, m.distance, 0)
			transit = m.base + m.each*time.Duration(len(m.inside))
			m.inside, m.due = append(m.inside, p), append(m.due, m.now.Add(transit))
		}
	}
	return m.waiting, transit
}

func TestABurstOnAStrainedMachineIsNotHeldBackForLong(t *testing.T) {
	m := newMill(t, 200*time.Millisecond, 0, 2*admission.OverStrain)
	m.run(time.Second, 0)
	if waiting, _ := m.run(1500*time.Millisecond, 10); waiting > 0 {
		t.Errorf("%d still wait, though all that were let in were prompt", waiting)
	}
}

func TestDistanceIsNotTakenForOverload(t *testing.T) {
	for _, distance := range []time.Duration{time.Second, 3 * time.Second} {
		m := newMill(t, distance+100*time.Millisecond, 0, 2*admission.OverStrain)
		m.distance = distance
		if waiting, _ := m.run(30*time.Second, 2); waiting > 0 {
			t.Errorf("at a distance of %v, %d wait", distance, waiting)
		}
	}
}

func TestOverloadKeepsThoseLetInPrompt(t *testing.T) {
	m := newMill(t, 100*time.Millisecond, time.Millisecond, 2*admission.OverStrain) // At most 1,000 a second.
	if waiting, transit := m.run(8*time.Second, 20); waiting == 0 || transit < transitTime*3/4 || transit > transitTime*5/4 {
		t.Errorf("%d wait, and the others take %v", waiting, transit)
	}
}

// The same overload, but the queue is in the network, and no machine is short of CPU.
func TestACongestedNetworkKeepsThoseLetInPrompt(t *testing.T) {
	m := newMill(t, 100*time.Millisecond, time.Millisecond, 0)
	if waiting, transit := m.run(20*time.Second, 20); transit > admission.MaxTransit {
		t.Errorf("%d wait, and the others take %v", waiting, transit)
	}
}

func TestPaymentsThatNeverArriveKeepOthersOut(t *testing.T) {
	m := newMill(t, time.Hour, 0, 2*admission.OverStrain)
	m.run(4*admission.MaxTransit, 10)
	before := len(m.inside)
	if m.run(admission.MaxTransit, 10); len(m.inside)-before > 2 {
		t.Errorf("%d more were let in", len(m.inside)-before)
	}
}

func TestSlowPaymentsDoNotCloseTheGateOfAnIdleMachine(t *testing.T) {
	m := newMill(t, 2*transitTime, 0, 0)
	if waiting, _ := m.run(10*time.Second, 10); waiting > 0 {
		t.Errorf("%d wait", waiting)
	}
}

func TestAPaymentKeepsItsPlaceWhileItWaitsForItsVerdict(t *testing.T) {
	for _, answered := range []bool{false, true} {
		c := newCounter(t)
		c.pay("A:0", "key", "B:0")
		_, prepare := c.agree()
		c.Show(protocol.Escrow{Prepare: *prepare, State: protocol.Prepared, Cursor: 1})
		c.Round("B/wallet", &protocol.Progress{Payment: prepare.Terms.ID(), Answered: answered})
		if (c.gate.Moving() == 1) != answered {
			t.Errorf("answered: %v, and %d are moving", answered, c.gate.Moving())
		}
	}
}

func TestAWalletThatComesBackWidensOnlyForPromptPayments(t *testing.T) {
	windowAfter := func(transit time.Duration) int {
		m := newMill(t, transit, 0, 0)
		m.gate.StartSlowly(m.now, admission.Spare)
		m.run(5*time.Second, 20)
		return m.gate.Size()
	}
	if slow, prompt := windowAfter(2*transitTime), windowAfter(transitTime/2); slow > admission.Spare || prompt < 4*admission.Spare {
		t.Errorf("the window is %d after slow payments, and %d after prompt ones", slow, prompt)
	}
}

func TestOverloadIsNotTakenForAStall(t *testing.T) {
	for strain, wantAccused := range map[node.Strain]bool{admission.OverStrain: true, 10 * admission.OverStrain: false} {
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
	}{{admission.OverStrain, 25 * time.Second, true}, {10 * admission.OverStrain, 3 * time.Second, true}, {10 * admission.OverStrain, 25 * time.Second, false}} {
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

func TestOnlyOrdersThatHaveHadNoAnswerAreShed(t *testing.T) {
	c := newCounter(t)
	c.narrow(4, 4)
	c.appeals.Charge(clock, "", 1<<20)
	of := func(i int) client.Order {
		return client.Order{Key: "k", Sender: fmt.Sprint("A:", i), Receiver: "B:1", Amount: 10, MaxCost: 100}
	}
	if refusal := c.PayFor(nil, of(0), nil); refusal != nil {
		t.Fatal(refusal)
	}
	taken, shed := 0, 0
	for round := range 8 {
		c.At(time.Duration(round) * admission.ReviewEvery)
		c.Round("", 2*admission.OverWait)
		for i := range 10 << round {
			before, returned := len(c.payments), false
			c.Order(nil, &read(of(10<<round + i))[0], func(_ client.Payment, why *client.Error) {
				if returned {
					shed++
				}
				if why == nil || why.Code != string(protocol.Busy) || why.RetryAfterMS == 0 {
					t.Errorf("a caller is told %v", why)
				}
			})
			taken, returned = taken+len(c.payments)-before, true
		}
	}
	if shed == 0 || len(c.payments) > 2+taken-shed || c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf("k")}] == nil || len(requests[protocol.Void](c)) > 0 {
		t.Errorf("%d were taken, %d shed, and %d are left", taken, shed, len(c.payments))
	}
}
