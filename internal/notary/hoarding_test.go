package notary_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// These tests are of wallets that make up payments with far deadlines, to take a member's room or memory for hours.

// addCrook adds a wallet whose ledger vouches for all that it makes up.
func (m *model) addCrook(ledger string) (wallet string) {
	wallet = "wallet of " + ledger
	m.network.Members = append(m.network.Members, config.Member{Name: wallet, Role: config.Wallet, Ledger: ledger, Key: keyOf(wallet).Public()})
	m.addLedger(ledger, 1)
	for _, name := range m.names {
		m.send(ledger+"0", name, &protocol.Arrivals{Payments: 1 << 20, Held: 1 << 20})
	}
	return wallet
}

// farBatch accepts some made-up payments, whose deadlines are two hours off.
func (m *model) farBatch(payments int) *protocol.Submit {
	responses := make([]protocol.Response, payments)
	for i := range responses {
		responses[i] = protocol.Response{Terms: m.terms(m.now.Add(2 * time.Hour)), Accept: true}
		delete(m.made, responses[i].Terms.ID())
	}
	return m.receiver.Submit(responses...)
}

func TestAnAnswerThatReachesOneMemberIsDecided(t *testing.T) {
	for name, doctor := range map[string]func(s *story, m *protocol.Submit){
		"an acceptance": func(*story, *protocol.Submit) {},
		"a decline, after a liar's yes": func(s *story, m *protocol.Submit) {
			yes := tally.Observe(new(termsOf(m)), tally.Accepted, proofOf(m))
			s.pool = append(s.pool, s.forge(0, tally.Entry{Observations: []tally.Observation{yes}}))
			s.kill(0)
			*m = *s.submit(termsOf(m), false)
		},
	} {
		for _, restart := range []bool{false, true} {
			s := newStory(t, 4)
			terms, consent := s.early("p", time.Hour)
			m := s.submit(terms, true)
			m.Given = []protocol.Given{{Consents: []protocol.Consent{consent}}}
			doctor(s, m)
			s.tell(m, "n1")
			if s.run(500 * time.Millisecond); restart {
				s.restart(1)
			}
			if s.run(2 * time.Second); s.members[2].core.Status().Seats[0].Executed+s.members[2].core.Status().Seats[0].Aborted != 1 {
				t.Errorf("%s, restart %v: there is no verdict", name, restart)
			}
		}
	}
}

// One wallet after another takes all the room that it can get, with different payments for each member.
func TestWalletsThatSplitTheirBatchesCannotFillACommittee(t *testing.T) {
	slow.Heavy(t)
	for _, crooks := range []int{1, 40} {
		m := newModel(t, 4)
		for i := range crooks {
			wallet := m.addCrook(fmt.Sprint("X", i, "-"))
			for _, name := range m.names {
				for left := max(1<<15>>i, protocol.MaxAnswers); left > 0; left -= protocol.MaxAnswers {
					batch := m.farBatch(protocol.MaxAnswers)
					batch.Fast = true
					m.send(wallet, name, batch)
				}
			}
			m.run(200 * time.Millisecond)
		}
		m.run(2 * time.Second)
		if lapse := m.terms(m.now); !m.decidedWithin(time.Second, "ledger", ask(lapse), lapse) {
			t.Errorf("%d crooks: an overdue payment has no verdict", crooks)
		}
		if paid := m.terms(m.now.Add(time.Minute)); !m.decidedWithin(time.Second, "wallet", m.submit(paid, true), paid) {
			t.Errorf("%d crooks: an accepted payment has no verdict", crooks)
		}
	}
}

// votersBesideCrooks has each crook tell n0 alone of as many payments as it will vote for. It returns who then votes for an honest wallet's batch.
func votersBesideCrooks(t *testing.T, crooks, payments int) map[string]bool {
	m := newModel(t, 4)
	for i := range crooks {
		wallet := m.addCrook(fmt.Sprint("X", i, "-"))
		for left := 1 << 14 >> i; left > 0; left -= protocol.MaxAnswers {
			batch := m.farBatch(min(left, protocol.MaxAnswers))
			batch.Fast = true
			m.send(wallet, "n0", batch)
		}
		m.run(50 * time.Millisecond)
	}
	voters := map[string]bool{}
	m.tamper = func(from, _ string, message wire.Value) wire.Value {
		if v, ok := message.(*protocol.Votes); ok && v.Fast {
			voters[from] = true
		}
		return message
	}
	honest := m.farBatch(payments)
	honest.Fast = true
	for _, name := range m.names {
		m.send("wallet", name, honest)
	}
	m.run(400 * time.Millisecond)
	return voters
}

func TestWalletsThatTellOneMemberDoNotKeepItsVoteFromOthers(t *testing.T) {
	slow.Medium(t)
	for _, crooks := range []int{1, 12} {
		if voters := votersBesideCrooks(t, crooks, 50); len(voters) != 4 {
			t.Errorf("%d crooks: only %v voted for the honest batch", crooks, voters)
		}
	}
}

// A full batch is more than a wallet's own part, so it needs what the others must leave of the shared room.
func TestAFewWalletsDoNotKeepAMembersVoteFromAFullBatch(t *testing.T) {
	slow.Medium(t)
	for _, crooks := range []int{2, 4} {
		if voters := votersBesideCrooks(t, crooks, protocol.MaxAnswers); len(voters) != 4 {
			t.Errorf("%d crooks: only %v voted for the honest batch", crooks, voters)
		}
	}
}

// growth returns how many megabytes the heap keeps of some work.
func growth(work func()) int {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	work()
	runtime.GC()
	runtime.ReadMemStats(&after)
	return (int(after.HeapAlloc) - int(before.HeapAlloc)) >> 20
}

// All but one answer in each batch are of no use. That one waits behind others that have used up the wallet's credit.
func TestAWaitingAnswerDoesNotKeepItsBatchInMemory(t *testing.T) {
	m := newModel(t, 1)
	for range 12 {
		m.send("wallet", "n0", m.farBatch(protocol.MaxAnswers))
	}
	m.run(10 * time.Millisecond)
	grown := growth(func() {
		for range 150 {
			batch := m.farBatch(protocol.MaxAnswers)
			for i := range batch.Lines[1:] {
				batch.Lines[1+i].Deadline = 0
			}
			m.send("wallet", "n0", batch)
			m.run(time.Millisecond)
		}
	})
	if runtime.KeepAlive(m); grown > 4 {
		t.Errorf("150 answers take %d MB", grown)
	}
}

// The wallet tells one member first, so the others begin to wait for the deadlines, and only then the rest.
func TestADecidedPaymentIsNotKeptUntilItsDeadline(t *testing.T) {
	slow.Test(t)
	var grown [2]int
	for trick, wait := range []time.Duration{0, 60 * time.Millisecond} {
		m := newModel(t, 4)
		wallet := m.addCrook("X")
		grown[trick] = growth(func() {
			for range 40 {
				batch := m.farBatch(protocol.MaxAnswers)
				m.send(wallet, "n0", batch)
				m.run(wait)
				for _, name := range m.names[1:] {
					m.send(wallet, name, batch)
				}
				m.run(60 * time.Millisecond)
			}
			m.run(15 * time.Second)
			m.blocks = make([][][]byte, len(m.blocks))
		})
		runtime.KeepAlive(m)
	}
	if grown[1] > grown[0]+4 {
		t.Errorf("decided payments take %d MB with the trick, and %d without", grown[1], grown[0])
	}
}
