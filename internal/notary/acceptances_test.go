package notary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// acceptAll has the wallet accept some payments, of which its ledger has told. It sends so many each millisecond, and none again.
func (m *model) acceptAll(payments, atOnce int, deadline protocol.Instant) (open []protocol.Terms) {
	var answers []protocol.Response
	for range payments {
		open = append(open, m.terms(deadline))
		answers = append(answers, protocol.Response{Terms: open[len(open)-1], Accept: true, Ledgers: []string{"L"}})
	}
	m.tell(&protocol.Arrivals{Payments: payments, Held: payments}, m.names...)
	for burst := range slices.Chunk(answers, atOnce) {
		for some := range slices.Chunk(burst, protocol.MaxAnswers) {
			batch := m.receiver.Submit(some...)
			for _, name := range m.names {
				m.send("wallet", name, batch)
			}
		}
		m.run(time.Millisecond)
	}
	return open
}

// wantExecuted lets a stalled log go on once some payments' deadline has passed. Their ledger asks about those that are left.
func (m *model) wantExecuted(open []protocol.Terms) {
	m.t.Helper()
	verdicts, payments := map[protocol.PaymentID]bool{}, len(open)
	m.heard = func(_ string, heard wire.Value) {
		if v, ok := heard.(*protocol.Verdicts); ok {
			for _, leaf := range v.Leaves {
				verdicts[leaf.Payment] = leaf.Execute
			}
		}
	}
	deadline, executed := open[0].Deadline, 0
	m.run(deadline.Sub(m.now) + time.Second)
	for m.stalled = false; len(open) > 0 && m.now.Sub(deadline) < time.Minute; {
		m.run(time.Second)
		open = slices.DeleteFunc(open, func(p protocol.Terms) bool {
			execute, decided := verdicts[p.ID()]
			if execute {
				executed++
			}
			return decided
		})
		for _, name := range m.names {
			m.askAll("ledger", name, open[:min(len(open), protocol.MaxQuestions)], true)
		}
	}
	if executed != payments {
		m.t.Errorf("of %d acceptances that reached every notary in time, %d were executed", payments, executed)
	}
}

func TestTimelyAcceptancesAreKeptWhileTheLogIsSlow(t *testing.T) {
	slow.Heavy(t)
	m := newModel(t, 4)
	m.stalled = true
	m.wantExecuted(m.acceptAll(50_000, protocol.MaxAnswers, m.now.Add(time.Second)))
}

// They also come faster than they are checked.
func TestAllThatAWalletMayAcceptIsKept(t *testing.T) {
	slow.Heavy(t)
	m := newModel(t, 4)
	m.stalled = true
	m.wantExecuted(m.acceptAll(protocol.MaxAccepted, protocol.MaxAccepted, m.now.Add(time.Second)))
}

func TestTimelyAcceptancesAreKeptThoughTheyWaitToBeChecked(t *testing.T) {
	slow.Heavy(t)
	m := newModel(t, 4)
	m.wantExecuted(m.acceptAll(40_000, 40_000, m.now.Add(100*time.Millisecond)))
}

// Each of the ledgers asks about no more than an honest one may.
func TestAStormOfDeadlinesTakesNoRoomFromAcceptances(t *testing.T) {
	slow.Heavy(t)
	m := newModel(t, 4)
	m.stalled = true
	m.tamper = func(_, to string, message wire.Value) wire.Value {
		if to[0] == 'X' {
			return nil
		}
		return message
	}
	for i := range 40 {
		m.addLedger(fmt.Sprint("X", i, "_"), 1)
	}
	for i := range 40 {
		overdue := m.lapses(protocol.MaxQuestions / 2)
		for _, name := range m.names {
			m.askAll(fmt.Sprint("X", i, "_0"), name, overdue, true)
		}
		m.run(time.Millisecond)
	}
	if seat := m.members[0].core.Status().Seats[0]; seat.DroppedQuestions == 0 {
		t.Errorf("the room is not full: %+v", seat)
	}
	m.wantExecuted(m.acceptAll(5000, protocol.MaxAnswers, m.now.Add(time.Second)))
}
