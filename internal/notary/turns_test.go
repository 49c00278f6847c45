package notary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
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
			decided = decided || slices.ContainsFunc(v.Leaves, func(p protocol.Leaf) bool { return p.Payment == id })
		}
	}
	for _, name := range m.names {
		m.send(from, name, message)
	}
	m.run(d)
	return decided
}

func TestACallerThatTellsEachMemberOfDifferentPaymentsDelaysNobody(t *testing.T) {
	slow.Test(t)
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
	slow.Medium(t)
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
	slow.Test(t)
	m := newModel(t, 4)
	victim := m.terms(m.now.Add(5 * time.Millisecond))
	for _, terms := range append(m.lapses(30_000), victim) {
		for _, name := range m.names {
			m.send("wallet", name, unsigned(terms))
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
	slow.Medium(t)
	s := newStory(t, 4)
	s.do("stick", []string{"all"})
	timely := s.submit(s.terms(s.now.Add(50*time.Millisecond)), true)
	for _, m := range append(s.makeUp(5000, s.now.Add(time.Hour)), timely) {
		for _, name := range s.names {
			s.send("wallet", name, m)
		}
	}
	s.run(100 * time.Millisecond)
	for _, name := range s.names {
		s.send("ledger", name, timely)
	}
	s.do("unstick", []string{"all"})
	if s.run(time.Second); !s.verdicts[idOf(timely)] {
		t.Error("it did not execute")
	}
}

func TestAForgersSignaturesAreNotCheckedAgain(t *testing.T) {
	m := newModel(t, 4)
	published := m.passedOn()
	for _, flood := range []string{"entries", "forgeries", "entries"} {
		m.flood(flood, m.makeUp(10, m.now.Add(time.Hour)))
		m.run(time.Second)
	}
	if *published != 10 {
		t.Errorf("n1 has taken up %d of its payments, and only 10 came before its forgeries", *published)
	}
}

func TestAFaultyProposerCannotMakeABlockLongToCount(t *testing.T) {
	slow.Medium(t)
	m := newModel(t, 4)
	var block [][]byte
	for some := range slices.Chunk(m.makeUp(7000, m.now.Add(time.Hour)), 1000) {
		block = append(block, m.forge(0, tally.Entry{Observations: observations(some)}))
	}
	m.blocks = append(m.blocks, block)
	if m.run(time.Millisecond); m.members[1].core.Status().Seats[0].Payments > 4000 {
		t.Errorf("n1 has checked and counted %d", m.members[1].core.Status().Seats[0].Payments)
	}
}

// A verdict waits for its endorsements. Meanwhile another caller asks for it over and over, or for many old pages.
func TestQuestionsAboutDecidedPaymentsCostNobodyAnAnswer(t *testing.T) {
	slow.Test(t)
	for _, attack := range []string{"repeats", "old pages"} {
		m := newModel(t, 4)
		var old []protocol.Terms
		for attack == "old pages" && len(old) < 1100 {
			old = append(old, m.terms(m.now))
			m.tell(ask(old[len(old)-1]), m.names...)
			m.run(modelBlock)
		}
		m.run(15 * time.Second)
		var slow []input
		m.tamper = func(from, to string, message wire.Value) wire.Value {
			if _, ok := message.(*deliver.Endorsement); ok && to == "n0" {
				slow = append(slow, input{from, message})
				return nil
			}
			return message
		}
		victim := m.terms(m.now)
		m.tell(ask(victim), m.names[1:]...)
		m.run(300 * time.Millisecond)
		if attack == "repeats" {
			old = slices.Repeat([]protocol.Terms{victim}, 20_000)
		}
		m.askAll("ledger", "n0", old, false)
		m.send("wallet", "n0", ask(victim))
		answered := false
		m.run(time.Millisecond)
		m.tamper = func(_, to string, message wire.Value) wire.Value {
			_, verdicts := message.(*protocol.Verdicts)
			answered = answered || verdicts && to == "wallet"
			return message
		}
		m.members[0].inbox = append(m.members[0].inbox, slow...)
		if m.run(time.Millisecond); !answered {
			t.Errorf("%s: the wallet got no answer", attack)
		}
	}
}

// pageCounter counts the pages that are read from a store.
type pageCounter struct {
	store.Store
	reads int
}

func (c *pageCounter) Try(key []byte) []byte {
	if store.Table(key[0]) == store.Pages {
		c.reads++
	}
	return c.Store.Try(key)
}

// n3 asks for n0's endorsement of each page in turn, and there are more than n0 keeps in memory.
// A full one takes about a millisecond to read and hash, so 250 a second are a quarter of a core.
func TestAMemberThatAsksForEveryPageInTurnHasFewRead(t *testing.T) {
	slow.Medium(t)
	const pages, seconds, allowed = deliver.MaxCached + 100, 1, 250
	m := newModel(t, 4)
	for range pages {
		m.tell(ask(m.terms(m.now)), m.names...)
		m.run(2 * modelBlock)
	}
	it, disk := m.members[0], &pageCounter{Store: m.members[0].disk}
	it.core = notary.New(m.config("n0"), disk, func(_ protocol.Committee, _ protocol.PrivateKey, applied uint64) notary.Log {
		it.delivered = applied
		return it
	}, protocol.Hash{1})
	m.run(15 * time.Second)
	// To decide a million payments would take too long, so n0's pages are padded.
	old := archive.Open(it.disk, m.committee.ID())
	for number := uint64(1); number <= pages; number++ {
		p := old.Load(number)
		p.Lines = append(p.Lines, make([]archive.Line, archive.MaxLines-len(p.Lines))...)
		it.disk.Write(store.Change{Key: store.Pages.Key(m.committee.ID(), number), Value: wire.Encode(p)})
	}

	for i := range uint64(1000 * (seconds + 1)) {
		if i == 1000 { // The first second may use up a burst.
			disk.reads = 0
		}
		m.send("n3", "n0", &deliver.Endorsement{Committee: m.committee.ID(), Page: 1 + i%pages, Reply: true})
		m.run(time.Millisecond)
	}
	if disk.reads > seconds*allowed {
		t.Errorf("in %d s n0 read %d full pages for n3", seconds, disk.reads)
	}
}

// Nobody signs the ledgers, the carrier or the path that a Submit names, so whoever has seen one can change them.
func TestAnotherCallerCannotKeepAVerdictFromALedger(t *testing.T) {
	s := newStory(t, 4)
	honest := s.submit(s.terms(s.now.Add(time.Minute)), true)
	copied := s.submit(termsOf(honest), true)
	copied.Audiences = nil
	for i := range 16 {
		s.addLedger(fmt.Sprint("X", i), 0)
		copied.Audiences = append(copied.Audiences, protocol.Audience{Ledger: fmt.Sprint("X", i), Lines: []byte{0}})
	}
	copied.Fast, honest.Fast = false, false
	for _, name := range s.names {
		s.send("ledger", name, copied)
	}
	s.run(2 * time.Millisecond)
	s.tell(honest, s.names...)
	if s.run(300 * time.Millisecond); !s.verdicts[idOf(honest)] {
		t.Error("the wallet's ledger was not told")
	}
}

func TestWorkThatNoLedgerVouchesForGetsASmallPartOfTheLog(t *testing.T) {
	slow.Test(t)
	for name, flood := range map[string]func(*model){
		"questions": func(m *model) { m.askAll("ledger", "n1", m.lapses(5000), false) },
		"bulk":      func(m *model) { m.askAll("ledger", "n1", m.lapses(5000), true) },
		"submits": func(m *model) {
			for _, p := range m.makeUp(1000, m.now.Add(time.Hour)) {
				m.send("wallet", "n1", p)
			}
		},
	} {
		m := newModel(t, 4)
		m.stalled = true
		published := m.passedOn()
		flood(m)
		if m.run(time.Second); *published == 0 || *published > 750 {
			t.Errorf("%s: n1 has %d on their way", name, *published)
		}
		m.tell(&protocol.Arrivals{Payments: 1000}, "n1")
		m.backlog(6000)
		if m.run(time.Second); *published < 3000 {
			t.Errorf("%s: with real payments too, n1 has only %d on their way", name, *published)
		}
	}
}

func TestAMemberProposesFewSignaturesThatNoWalletHasSubmitted(t *testing.T) {
	slow.Medium(t)
	for submitted, want := range map[bool]int{false: 2, true: 5} {
		m := newModel(t, 4)
		m.stalled, m.members[1].stuck = true, true
		for range 5 {
			payments := m.makeUp(1000, m.now.Add(time.Hour))
			for i := 0; submitted && i < len(payments); i++ {
				m.tell(payments[i], "n1")
			}
			m.send("n0", "n1", floods["entries"](m.cast, 0, payments)[0])
		}
		if m.run(time.Millisecond); len(m.pool) != want {
			t.Errorf("submitted: %v; %d entries wait for a block", submitted, len(m.pool))
		}
	}
}

func TestAWalletStartsManyPaymentsOnlyOnItsLedgersWord(t *testing.T) {
	slow.Test(t)
	const submitted = 12_000
	m := newModel(t, 4)
	executed := func(d time.Duration) uint64 {
		m.run(d)
		return m.members[1].core.Status().Seats[0].Executed
	}
	payments := m.makeUp(submitted, m.now.Add(time.Hour))
	pressing := m.submit(m.terms(m.now.Add(500*time.Millisecond)), true)
	for _, name := range m.names {
		m.send("wallet", name, &protocol.Arrivals{Payments: submitted, Held: submitted})
		for _, p := range append(payments, pressing) {
			m.send("wallet", name, p)
		}
	}
	if n := executed(time.Second); n < 1000 || n > 1300 {
		t.Errorf("%d were taken on the wallet's own word", n)
	}
	before := executed(0)
	if !m.decidedWithin(100*time.Millisecond, "ledger", ask(termsOf(pressing)), termsOf(pressing)) || m.members[1].core.Status().Seats[0].Aborted > 0 {
		t.Errorf("a timely signature that waited behind %d did not execute", submitted-before)
	}
	m.tell(&protocol.Arrivals{Payments: submitted, Held: submitted}, m.names...)
	if n := executed(time.Second); n != submitted+1 {
		t.Errorf("%d were taken once its ledger had spoken", n)
	}
}

// A wallet that was broken into, and is itself again, must not wait for minutes behind what was sent in its name.
func TestOldMadeUpPaymentsDoNotHoldUpAWalletsNewOnes(t *testing.T) {
	slow.Test(t)
	m := newModel(t, 4)
	for _, p := range m.makeUp(12_000, m.now.Add(time.Hour)) {
		for _, name := range m.names {
			m.send("wallet", name, p)
		}
	}
	m.run(3 * time.Second)
	m.tell(&protocol.Arrivals{Payments: 500, Held: 500}, m.names...)
	m.run(100 * time.Millisecond)
	var fresh *protocol.Submit
	for range 500 {
		fresh = m.submit(m.terms(m.now.Add(time.Hour)), true)
		for _, name := range m.names {
			m.send("wallet", name, fresh)
		}
	}
	if !m.decidedWithin(500*time.Millisecond, "ledger", ask(termsOf(fresh)), termsOf(fresh)) {
		t.Error("a new payment still waits")
	}
}

func TestAMemberCannotKeepUpItsMadeUpPayments(t *testing.T) {
	slow.Test(t)
	m := newModel(t, 4)
	for range 15 {
		var open []tally.Observation
		for _, terms := range m.lapses(3000) {
			open = append(open, tally.Observe(&terms, tally.Lapsed, nil))
		}
		m.pool = append(m.pool, m.forge(0, tally.Entry{Observations: open}))
		m.run(time.Second)
	}
	published := m.passedOn()
	if m.run(time.Second); *published == 0 || *published > 150 {
		t.Errorf("n1 passes on %d a second", *published)
	}
}

// Another wallet can withdraw the same payments again and again, and ours then repeats its answers.
func TestRepeatsOfDecidedPaymentsUseUpNoCredit(t *testing.T) {
	m := newModel(t, 1)
	decided := m.makeUp(3000, m.now.Add(time.Hour))
	for range 4 {
		for _, answer := range decided {
			m.send("wallet", "n0", answer)
		}
		m.run(3 * time.Second)
	}
	if fresh := m.terms(m.now.Add(time.Minute)); !m.decidedWithin(100*time.Millisecond, "wallet", m.submit(fresh, true), fresh) {
		t.Error("a new payment waits behind them")
	}
}
