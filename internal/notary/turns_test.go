package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wire"
)

// These tests are of a caller or a member that makes a lot of work, which must delay only itself.

// lapses makes up payments whose deadlines have passed.
func (m *model) lapses(payments int) (list []protocol.Terms) {
	for range payments {
		list = append(list, m.terms(m.now))
	}
	return list
}

func (m *model) askAll(from, to string, payments []protocol.Terms, bulk bool) {
	for some := range slices.Chunk(payments, protocol.MaxAsk) {
		m.send(from, to, &protocol.Ask{Payments: some, Bulk: bulk})
	}
}

// decidedWithin sends every member a message about a payment, and reports whether its verdict comes in time.
func (m *model) decidedWithin(d time.Duration, from string, message wire.Value, terms protocol.Terms) (decided bool) {
	id := terms.ID()
	m.heard = func(_ string, heard wire.Value) {
		if v, ok := heard.(*protocol.Verdicts); ok {
			decided = decided || slices.ContainsFunc(v.Proven, func(p protocol.Proven) bool { return p.Verdict.Payment == id })
		}
	}
	for _, name := range m.names {
		m.send(from, name, message)
	}
	m.run(d)
	return decided
}

func TestACallerThatTellsEachMemberOfDifferentPaymentsDelaysNobody(t *testing.T) {
	const each = 6000
	m := newModel(t, 4)
	for _, name := range m.names {
		m.askAll("ledger", name, m.lapses(each), true)
	}
	published := m.passedOn()
	if m.run(300 * time.Millisecond); *published >= each {
		t.Errorf("n1 has put %d into the log", *published)
	}
	for _, from := range []string{"ledger", "wallet"} {
		terms := m.terms(m.now)
		if !m.decidedWithin(60*time.Millisecond, from, ask(terms), terms) {
			t.Errorf("the %s's question waits among them", from)
		}
	}
	if m.run(8 * time.Second); m.members[1].core.Status().Seats[0].Aborted != 4*each+2 {
		t.Errorf("they were not all decided in the end: %+v", m.members[1].core.Status().Seats[0])
	}
}

func TestACallerCannotBuryAPaymentAmongItsOwn(t *testing.T) {
	m := newModel(t, 4)
	victim := m.terms(m.now)
	for _, name := range m.names {
		m.askAll("ledger", name, append(m.lapses(10_000), victim), false)
	}
	m.run(200 * time.Millisecond)
	if !m.decidedWithin(60*time.Millisecond, "wallet", ask(victim), victim) {
		t.Error("it waits in the queue of whoever asked first")
	}
}

func TestForgeriesDoNotHoldBackALapse(t *testing.T) {
	m := newModel(t, 4)
	victim := m.terms(m.now.Add(5 * time.Millisecond))
	for _, terms := range append(m.lapses(30_000), victim) {
		for _, name := range m.names {
			m.send("wallet", name, &protocol.Submit{Terms: terms, Accept: true, Signature: protocol.Signature{63: 0xff}})
		}
	}
	m.run(5 * time.Millisecond)
	m.tell(ask(victim), m.names...)
	// Each job takes a millisecond here, and the forgeries fill fifteen.
	m.run(7 * time.Millisecond)
	for _, it := range m.members {
		it.stuck = true
	}
	if m.run(200 * time.Millisecond); m.members[1].core.Status().Seats[0].Aborted != 1 {
		t.Error("it waits for the forger's turn")
	}
}

func TestALateCopyDoesNotOvertakeATimelySignature(t *testing.T) {
	s := newStory(t, 4)
	s.do("stick", []string{"all"})
	timely := s.submit(s.terms(s.now.Add(50*time.Millisecond)), true)
	for _, m := range append(s.makeUp(5000, s.now.Add(time.Hour)), timely) {
		for _, name := range s.names {
			s.send("wallet", name, m)
		}
	}
	s.run(100 * time.Millisecond)
	s.tell(timely, s.names...)
	s.do("unstick", []string{"all"})
	if s.run(time.Second); !s.verdicts[timely.Terms.ID()] {
		t.Error("it did not execute")
	}
}
