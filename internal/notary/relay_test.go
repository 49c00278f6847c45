package notary_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/lab/testkit/slow"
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
	slow.Medium(t)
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
	bearers := m.bearers()
	m.gather()
	if seals, _, reminders := m.senders(1500 * time.Millisecond); seals != nil || !slices.Equal(*bearers, []string{"n1"}) || !slices.Equal(reminders, []string{"n2", "n3"}) {
		t.Errorf("%v send seals, %v certificates and %v reminders", seals, *bearers, reminders)
	}
}

// bearers lists, from now on, who sends the ledger each genuine certificate.
func (m *model) bearers() *[]string {
	var names []string
	m.heard = func(from string, message wire.Value) {
		if v, ok := message.(*protocol.Verdicts); ok && m.proves(v) {
			names = append(names, from)
		}
	}
	return &names
}

func TestAGatheredBatchIsDecidedAtThePaceOfAQuorumAndInOneMessage(t *testing.T) {
	for _, c := range []struct {
		name           string
		late, censored []int
		quiet          bool
		bearer         string
		within         time.Duration
	}{
		{name: "two others are late", late: []int{0, 5}, bearer: "n1", within: 60 * time.Millisecond},
		{name: "the carrier is late", late: []int{1}, bearer: "n2", within: 60 * time.Millisecond},
		{name: "so is its first deputy", late: []int{1, 2}, bearer: "n3", within: 60 * time.Millisecond},
		{name: "the wallet expects no seal", late: []int{1}, quiet: true, bearer: "n2", within: 35 * time.Millisecond},
		{name: "the carrier's entry never reaches the log", late: []int{0}, censored: []int{1}, bearer: "n2", within: 370 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := newModel(t, 7)
			for _, i := range c.late {
				m.members[i].stuck = true
			}
			for _, i := range c.censored {
				m.censored[i] = true
			}
			m.tamper = func(from, to string, message wire.Value) wire.Value {
				switch v := message.(type) {
				case *protocol.Submit:
					v.Fast = !c.quiet
				case *protocol.Votes, *protocol.Leaves:
					if to == "ledger" {
						t.Errorf("%s sends the ledger %T", from, v)
					}
				case *tally.Entry:
					if len(v.Said()) > 0 {
						t.Errorf("%s publishes its own observation", from)
					}
				}
				return message
			}
			bearers := m.bearers()
			m.gather()
			m.run(c.within)
			prompt := slices.Clone(*bearers)
			// A carrier that is censored here is otherwise honest, and so sends it too.
			if m.run(2 * time.Second); !slices.Contains(prompt, c.bearer) || len(*bearers) != 1+len(c.censored) {
				t.Errorf("%v send certificates in time, and %v in all", prompt, *bearers)
			}
		})
	}
}

func TestDeputiesSendTheLogsCertificatesToALedgerThatHasMissedTheCarriers(t *testing.T) {
	m := newModel(t, 7)
	m.members[0].stuck = true
	m.tell(&protocol.Reminder{Committee: m.committee.ID(), Carrier: 1}, m.names...)
	bearers := m.bearers()
	m.gather()
	m.run(60 * time.Millisecond)
	if slices.Sort(*bearers); !slices.Equal(*bearers, []string{"n1", "n2", "n3"}) {
		t.Errorf("%v send certificates", *bearers)
	}
}

// It may be the only honest one on duty.
func TestADeputyThatReadsABatchAfterItsVerdictRemindsTheLedgerOnce(t *testing.T) {
	m := newModel(t, 7)
	var withheld wire.Value
	m.tamper = func(_, to string, message wire.Value) wire.Value {
		if _, submit := message.(*protocol.Submit); submit && to == "n3" {
			withheld = message
			return nil
		}
		return message
	}
	m.gather()
	m.run(1500 * time.Millisecond)
	m.tamper = nil
	for _, want := range [][]string{{"n3"}, nil} {
		m.send("wallet", "n3", withheld)
		if _, _, reminders := m.senders(1500 * time.Millisecond); !slices.Equal(reminders, want) {
			t.Errorf("%v send reminders, and not %v", reminders, want)
		}
	}
}

func TestAMemberThatKeepsPausingHasNobodyVoteToTheLedgers(t *testing.T) {
	m := newModel(t, 7)
	for i := range 40 {
		m.members[0].stuck = i%2 == 0
		m.gather()
		if _, votes, _ := m.senders(450 * time.Millisecond); votes != nil {
			t.Fatalf("%v vote to the ledger for batch %d", votes, i)
		}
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

func TestUnderTheLongestBeatALongAbsenceIsShownToTheLedgersInOneCarriersTurns(t *testing.T) {
	m := newModel(t, 4)
	for i, it := range m.members {
		c := m.config(m.names[i])
		c.Beat.Duration = protocol.LongestBeat
		it.core.Step(m.now, "", node.Reload{Config: c})
	}
	m.members[3].stuck = true
	for i := range 28 {
		batch := m.submit(m.terms(m.now.Add(time.Minute)), true)
		batch.Gather, batch.Carrier = true, i%4
		m.tell(batch, m.names...)
		if _, votes, _ := m.senders(480 * time.Millisecond); (len(votes) == 3) != (i == 24) || votes != nil && i != 24 {
			t.Errorf("%v vote to the ledger for batch %d", votes, i)
		}
	}
}
