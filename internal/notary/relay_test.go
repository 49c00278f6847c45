package notary_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// gather has a payment accepted in a batch whose votes n1 is to gather. Its deputies are n2 and n3.
func (m *model) gather() protocol.Terms {
	batch := m.submit(m.terms(m.now.Add(time.Minute)), true)
	batch.Gather, batch.Carrier = true, 1
	m.tell(batch, m.names...)
	return termsOf(batch)
}

// senders runs the model, and returns who sends the ledger each kind of message.
func (m *model) senders(d time.Duration) (seals, votes, reminders []string) {
	sent := [3]map[string]bool{{}, {}, {}}
	was := m.tamper
	defer func() { m.tamper = was }()
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		switch v := message.(type) {
		case *protocol.Seals:
			sent[0][from] = true
		case *protocol.Votes:
			if to == "ledger" && v.Fast {
				sent[1][from] = true
			}
		case *protocol.Reminder:
			sent[2][from] = true
		}
		if was != nil {
			return was(from, to, message)
		}
		return message
	}
	m.run(d)
	return slices.Sorted(maps.Keys(sent[0])), slices.Sorted(maps.Keys(sent[1])), slices.Sorted(maps.Keys(sent[2]))
}

func TestDeputiesStandInForACarrierThatALedgerHasMissed(t *testing.T) {
	m := newModel(t, 7)
	want := func(when string, carriers ...string) {
		t.Helper()
		m.gather()
		if seals, votes, reminders := m.senders(20 * time.Millisecond); !slices.Equal(seals, carriers) || votes != nil || reminders != nil {
			t.Errorf("%s, %v send seals, %v votes and %v reminders", when, seals, votes, reminders)
		}
		if _, _, reminders := m.senders(1100 * time.Millisecond); !slices.Equal(reminders, []string{"n2", "n3"}) {
			t.Errorf("%s, %v send reminders", when, reminders)
		}
	}
	want("at first", "n1")
	for _, name := range m.names {
		m.send("wallet", name, &protocol.Reminder{Committee: m.committee.ID(), Carrier: 1})
	}
	want("on a wallet's word", "n1")
	m.tell(&protocol.Reminder{Committee: m.committee.ID(), Carrier: 1}, m.names...)
	want("once the ledger has missed it", "n1", "n2", "n3")
	m.run(2 * time.Minute)
	want("long after", "n1")
}

// One member gives its vote to all but those on duty, so that the rest have a seal, and endorse nothing.
func TestALedgerIsRemindedOfABatchThatOnlyTheLogDecidedForItsDeputies(t *testing.T) {
	m := newModel(t, 7)
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if _, votes := message.(*protocol.Votes); votes && from == "n0" && slices.Contains([]string{"n1", "n2", "n3"}, to) {
			return nil
		}
		return message
	}
	m.gather()
	if seals, _, reminders := m.senders(1500 * time.Millisecond); seals != nil || !slices.Equal(reminders, []string{"n1", "n2", "n3"}) {
		t.Errorf("%v send seals, and %v reminders", seals, reminders)
	}
}

// Ledgers list a member whose votes are late, and wallets then replace it.
func TestMembersVoteToTheLedgersThemselvesWhileOneStraggles(t *testing.T) {
	m := newModel(t, 7)
	for _, straggles := range []bool{true, false} {
		var votes []string
		for range 40 {
			m.members[0].stuck = straggles
			m.gather()
			_, votes, _ = m.senders(200 * time.Millisecond)
			m.members[0].stuck = false
			m.run(20 * time.Millisecond)
		}
		if direct := len(votes) >= 6; direct != straggles {
			t.Errorf("it straggles is %v, and %v vote to the ledger", straggles, votes)
		}
	}
}
