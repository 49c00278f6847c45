package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// early returns terms that require one connector's consent, and that consent.
func (m *model) early(label string, wait time.Duration) (protocol.Terms, protocol.Consent) {
	connector, link := keyOf("connector"), protocol.Digest("link", &label)
	terms := m.terms(m.now.Add(wait))
	terms.Consents = protocol.ConsentsOf([]protocol.Hash{protocol.Require(connector.Public(), link)})
	m.made[terms.ID()] = terms
	consented := &protocol.Consented{Payment: terms.ID(), Consent: protocol.Consent{Link: link}}
	connector.SignConsents([]*protocol.Consented{consented})
	return terms, consented.Consent
}

// showAlone has n0 keep a Submit from the others, put its acceptance into the log, and show it with some consents.
func (s *story) showAlone(m *protocol.Submit, consents []protocol.Consent) {
	yes := tally.Observe(new(termsOf(m)), tally.Accepted, proofOf(m))
	s.pool, m.Lines = append(s.pool, s.forge(0, tally.Entry{Observations: []tally.Observation{yes}})), nil
	s.run(2 * modelBlock)
	for _, name := range s.names[1:] {
		s.send("n0", name, &notary.Shown{Within: notary.Within{Committee: m.Committee}, Answers: []observe.Evidence{{Observation: yes, Consents: consents}}})
	}
}

func TestNoYesWithoutEveryConsent(t *testing.T) {
	for name, doctor := range map[string]func(s *story, m *protocol.Submit){
		"complete": func(*story, *protocol.Submit) {},
		"missing":  func(_ *story, m *protocol.Submit) { m.Given = nil },
		"forged":   func(_ *story, m *protocol.Submit) { m.Given[0].Consents[0].Proof.Signature[0]++ },
		"another payment's": func(s *story, m *protocol.Submit) {
			_, m.Given[0].Consents[0] = s.early("p", time.Second)
		},
		"left to a liar's word": func(s *story, m *protocol.Submit) {
			yes := tally.Observe(new(termsOf(m)), tally.Accepted, proofOf(m))
			s.pool = append(s.pool, s.forge(0, tally.Entry{Observations: []tally.Observation{yes}}))
			m.Lines = nil
		},
		"left out of what a liar shows": func(s *story, m *protocol.Submit) { s.showAlone(m, nil) },
		"forged in what a liar shows": func(s *story, m *protocol.Submit) {
			m.Given[0].Consents[0].Proof.Signature[0]++
			s.showAlone(m, m.Given[0].Consents)
		},
		"shown": func(s *story, m *protocol.Submit) { s.showAlone(m, m.Given[0].Consents) },
	} {
		s := newStory(t, 4)
		terms, consent := s.early("p", time.Second)
		m := s.submit(terms, true)
		m.Given = []protocol.Given{{Consents: []protocol.Consent{consent}}}
		doctor(s, m)
		s.tell(m, s.names...)
		s.tell(ask(terms), s.names...)
		s.run(2 * time.Second)
		if execute, decided := s.verdicts[terms.ID()]; !decided || execute != (name == "complete" || name == "shown") {
			t.Errorf("%s: decided is %v, and execute %v", name, decided, execute)
		}
	}
}

func TestAMemberSignsOnceARound(t *testing.T) {
	s := newStory(t, 4)
	signatures := map[protocol.Signature]bool{}
	s.tamper = func(_, _ string, m wire.Value) wire.Value {
		if v, ok := m.(*protocol.Votes); ok {
			signatures[v.Signature] = true
		}
		return m
	}
	s.crowd(protocol.MaxRoots+1, "1m", "accept")
	s.run(10 * time.Millisecond)
	if s.expect(protocol.MaxRoots+1, "execute by votes"); len(signatures) != 2*len(s.names) {
		t.Errorf("the members made %d signatures", len(signatures))
	}
}

// A member votes for no batch with an answer that it has left out.
func TestABatchWithAStrayAnswerGoesByTheLog(t *testing.T) {
	for name, stray := range map[string]func(*protocol.Terms){
		"no deadline":      func(t *protocol.Terms) { t.Deadline = 0 },
		"no consents":      func(t *protocol.Terms) { t.Consents[0]++ },
		"beyond any reach": func(t *protocol.Terms) { t.Deadline = t.Deadline.Add(24 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 4)
			good, bad := s.terms(s.now.Add(time.Minute)), s.terms(s.now.Add(time.Minute))
			stray(&bad)
			s.tell(s.batches([]*protocol.Submit{s.submit(good, true), s.submit(bad, true)}, true, 0)[0], s.names...)
			s.run(50 * time.Millisecond)
			s.expect(1, "execute by the log")
		})
	}
}

// No vote covers the receiver's signature. Were a false one filed, a ledger that asked later could never execute.
func TestACarrierCannotFileAFalseAcceptance(t *testing.T) {
	s := newStory(t, 4)
	forged := false
	s.censored[3] = true
	s.tamper = func(_, _ string, m wire.Value) wire.Value {
		if e, ok := m.(*tally.Entry); ok && len(e.Carried.Batches) > 0 {
			carried := tally.Carried{Batches: slices.Clone(e.Carried.Batches), Votes: e.Carried.Votes}
			carried.Batches[0].Signature[0]++
			s.pool, forged = append(s.pool, s.forge(3, tally.Entry{Carried: carried})), true
			return nil
		}
		return m
	}
	paid := s.submit(s.terms(s.now.Add(time.Second)), true)
	s.tell(paid, s.names...)
	s.run(10 * time.Second)
	clear(s.verdicts)
	s.tell(ask(termsOf(paid)), "n1")
	if s.run(100 * time.Millisecond); !forged || !s.verdicts[idOf(paid)] { // The story checks the acceptance.
		t.Errorf("forged: %v; verdicts: %v", forged, s.verdicts)
	}
}

func TestMembersWaitForVotesAsLongAsTheyTake(t *testing.T) {
	const crossing = 110 * time.Millisecond
	s := newStory(t, 4)
	later, landing, published := map[protocol.Instant][]func(){}, false, 0
	s.tamper = func(from, to string, m wire.Value) wire.Value {
		if e, ok := m.(*tally.Entry); ok {
			published += len(e.Said())
		}
		if landing || from != "n0" && to != "n0" {
			return m
		}
		later[s.now.Add(crossing)] = append(later[s.now.Add(crossing)], func() { s.send(from, to, m) })
		return nil
	}
	for range 8 {
		start, took := s.now, time.Duration(0)
		s.crowd(1, "1m", "accept")
		for told := len(s.told); s.now.Sub(start) < 500*time.Millisecond; s.run(time.Millisecond) {
			landing = true
			for _, land := range later[s.now] {
				land()
			}
			landing = false
			if len(s.told) == told {
				took = s.now.Sub(start)
			}
		}
		if took > 2*crossing+5*time.Millisecond {
			t.Errorf("with one member far away, a verdict took %v", took)
		}
	}
	if s.expect(8, "execute by votes"); published > 0 {
		t.Errorf("%d observations went to the log", published)
	}

	// In one machine room, a silent member is given up on much sooner.
	s = newStory(t, 4)
	s.crowd(1, "1m", "accept")
	s.run(10 * time.Millisecond)
	s.do("stick", []string{"n0"})
	s.crowd(1, "1m", "accept")
	if s.run(150 * time.Millisecond); len(s.told) != 2 {
		t.Errorf("after 150 ms there is only %q", s.told)
	}
}

func TestACallerGetsVotesForOnlySoManyBatches(t *testing.T) {
	m := newModel(t, 4)
	roots := 0
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if v, ok := message.(*protocol.Votes); ok && to == "n0" {
			roots += len(v.Roots)
		}
		return message
	}
	for _, batch := range m.makeUp(2000, m.now.Add(time.Minute)) {
		m.tell(batch, "n1")
	}
	if m.run(100 * time.Millisecond); roots != 1024 {
		t.Errorf("n1 voted for %d", roots)
	}
}

func TestARepeatDoesNotEndTheWaitForVotes(t *testing.T) {
	s := newStory(t, 4)
	published := s.published()
	s.do("stick", []string{"n0"})
	batch := s.submit(s.terms(s.now.Add(time.Minute)), true)
	s.tell(batch, s.names...)
	s.run(100 * time.Millisecond)
	batch.Fast = false
	s.tell(batch, s.names...)
	if s.run(100 * time.Millisecond); *published > 0 {
		t.Errorf("%d observations went to the log", *published)
	}
}

// Callers take turns at being checked, a few answers at a time. That must not cost a row for each.
func TestTheBatchesOfABusyRoundAreSavedInOneRow(t *testing.T) {
	m := newModel(t, 4)
	m.stalled = true
	m.tell(&protocol.Arrivals{Payments: 1 << 20, Held: 1 << 20}, m.names...)
	for i := range 12 {
		batch := m.farBatch(protocol.MaxAnswers)
		batch.Fast = true
		for _, name := range m.names {
			m.send([]string{"wallet", "wallet", "wallet", "ledger"}[i%4], name, batch)
		}
	}
	m.run(100 * time.Millisecond)
	rows := func(table store.Table) (n int) {
		m.members[0].disk.Scan([]byte{byte(table)}, func([]byte) { n++ })
		return n
	}
	if single, bundles := rows(store.Observations), rows(store.Bundles); single > 0 || bundles != 1 {
		t.Errorf("it has saved %d observations by themselves, and %d bundles", single, bundles)
	}
}
