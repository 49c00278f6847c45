package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// These tests are of a committee that is behind, and must not add to its own work.

// backlog stalls the log, and gives every member more payments than it may have on
// their way there at once. They are too near their deadlines for the fast path.
func (m *model) backlog(payments int) {
	m.stalled = true
	for range payments {
		m.tell(m.submit(m.terms(m.now.Add(300*time.Millisecond)), true), m.names...)
	}
	m.run(50 * time.Millisecond)
}

// tell sends a message from the ledger, or a Submit from its wallet, for a payment that the ledger has counted.
func (m *model) tell(message wire.Value, members ...string) {
	for _, name := range members {
		if _, ok := message.(*protocol.Submit); ok {
			m.send("ledger", name, &protocol.Arrivals{Payments: 1, Held: 1 << 20})
			m.send("wallet", name, message)
		} else {
			m.send("ledger", name, message)
		}
	}
}

func TestInABacklogMembersSpeakFirstOfDifferentPayments(t *testing.T) {
	slow.Medium(t)
	const payments = 6000
	s := newStory(t, 4)
	s.heard = func(_ string, m wire.Value) {
		for _, p := range m.(*protocol.Verdicts).Leaves {
			s.verdicts[p.Payment] = true
		}
	}
	s.backlog(payments)
	s.do("censor", []string{"all"}) // So that only their first entries count.
	s.stalled = false
	if s.run(100 * time.Millisecond); len(s.verdicts) != payments {
		t.Errorf("the first block decided %d of %d", len(s.verdicts), payments)
	}
}

func TestANotarySaysThatItIsBehindUntilItHasCaughtUp(t *testing.T) {
	slow.Medium(t)
	m := newModel(t, 4)
	behindAfter := func(d time.Duration) bool {
		m.run(d)
		return m.charters(1).Behind
	}
	if m.backlog(1000); behindAfter(300 * time.Millisecond) {
		t.Error("it is behind with a few payments")
	}
	if m.backlog(4000); !behindAfter(300 * time.Millisecond) {
		t.Error("it is not behind with many")
	}
	if m.stalled = false; behindAfter(4 * time.Second) {
		t.Error("it is still behind when all are decided")
	}
}

func TestALateSealSparesTheLogWhatStillWaitsForIt(t *testing.T) {
	slow.Test(t)
	m := newModel(t, 4)
	m.backlog(12_000)
	late := m.terms(m.now.Add(time.Minute))
	sealed, published := false, 0
	m.tamper = func(_, _ string, message wire.Value) wire.Value {
		if message, ok := message.(*tally.Entry); ok {
			if slices.ContainsFunc(message.Said(), func(o tally.Observation) bool { return o.Details == late.Details }) {
				published++
			}
		}
		return message
	}
	m.heard = func(_ string, heard wire.Value) { sealed = sealed || heard.(*protocol.Verdicts).Seal.Fast }
	m.tell(m.submit(late, true), m.names[1:]...)
	m.run(450 * time.Millisecond) // They give up on n0, and queue their observations.
	m.tell(m.submit(late, true), m.names[0])
	m.run(protocol.LongestLedgerBeat/4 + 5*time.Millisecond) // One of its rounds, and a sync.
	m.stalled = false
	if m.run(time.Second); !sealed || published > 0 {
		t.Errorf("sealed: %v; its observations were sent %d times", sealed, published)
	}
}

func TestPromptPaymentsDoNotPassALapseForEver(t *testing.T) {
	slow.Medium(t)
	m := newModel(t, 4)
	m.backlog(8000)
	lapses := map[string]bool{}
	m.tamper = func(from, _ string, message wire.Value) wire.Value {
		if e, ok := message.(*tally.Entry); ok && slices.ContainsFunc(e.Said(), func(o tally.Observation) bool { return o.Finding == tally.Lapsed }) {
			lapses[from] = true
		}
		return message
	}
	m.tell(ask(m.terms(m.now)), m.names...)
	for range 30 {
		m.backlog(1)
	}
	if len(lapses) != len(m.names) {
		t.Errorf("only %d members have published it, after 1.5 s", len(lapses))
	}
}

// published counts the observations that members send to the log.
func (m *model) published() *int {
	count := new(int)
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if e, ok := message.(*tally.Entry); ok && to == m.names[(e.Member+1)%len(m.names)] {
			*count += len(e.Said())
		}
		return message
	}
	return count
}

func TestABacklogCostsLittleMoreThanTheObservationsThatDecideIt(t *testing.T) {
	slow.Test(t)
	const payments = 4000
	// With idle, the first payments all have n0 and n3 as their spares, so that n0 is as quiet as a dead member.
	for _, c := range []struct {
		dead int
		idle bool
	}{{0, false}, {1, false}, {1, true}} {
		m := newModel(t, 4)
		if c.dead > 0 {
			m.kill(3)
			for range 4 { // The others notice.
				terms := m.terms(m.now)
				for c.idle && terms.ID()[0]%4 != 3 {
					terms = m.terms(m.now)
				}
				m.tell(ask(terms), m.names...)
				m.run(200 * time.Millisecond)
			}
		}
		published := m.published()
		m.backlog(payments)
		m.run(2 * time.Second)
		m.stalled = false
		m.run(time.Second)
		if decided := m.members[0].core.Status().Seats[0].Executed; decided != payments || *published > payments*11/4 {
			t.Errorf("with %d dead, %d observations decided %d payments", c.dead, *published, decided)
		}
	}
}

func TestEntriesThatWaitTheirTurnAreNotSentAgain(t *testing.T) {
	m := newModel(t, 4)
	published := m.published()
	for range 6 {
		m.backlog(1)
	}
	sent, waiting := *published, m.pool
	for round := range slices.Chunk(waiting, len(m.names)) { // A block a second, with one entry from each.
		m.blocks = append(m.blocks, round)
		m.run(time.Second)
	}
	if *published != sent {
		t.Errorf("%d observations were sent again", *published-sent)
	}
}

func TestASlowLogGetsFewerEntries(t *testing.T) {
	const payments = 200
	m := newModel(t, 4)
	published := m.published()
	m.stalled = true
	for range payments {
		m.tell(m.submit(m.terms(m.now.Add(300*time.Millisecond)), true), m.names...)
		m.run(10 * time.Millisecond)
	}
	m.run(100 * time.Millisecond)
	if entries := len(m.pool) / len(m.names); entries > payments/4 || *published != payments*len(m.names) {
		t.Errorf("each member made %d entries, with %d observations in all", entries, *published)
	}
}

func TestASnapshotIsTakenThoughEveryPieceIsLate(t *testing.T) {
	const delay = 1200 * time.Millisecond
	s := newStory(t, 4)
	s.kill(1)
	s.tell(ask(s.terms(s.now)), s.names...)
	s.do("blocks", []string{"400"})
	late := map[protocol.Instant][]input{}
	s.tamper = func(from, _ string, m wire.Value) wire.Value {
		if _, ok := m.(*statesync.Piece); ok {
			late[s.now.Add(delay)] = append(late[s.now.Add(delay)], input{from, m})
			return nil
		}
		return m
	}
	s.do("start", []string{"n1", "empty"})
	for range 10_000 {
		s.members[1].inbox = append(s.members[1].inbox, late[s.now]...)
		s.run(time.Millisecond)
	}
	if err := s.members[1].core.Unready(); err != nil {
		t.Errorf("after 10 s %v", err)
	}
}

func TestAForgedEndorsementCostsNoGoodOne(t *testing.T) {
	m := newModel(t, 4)
	var slow wire.Value
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		switch e, ok := message.(*deliver.Endorsement); {
		case ok && from == "n1":
			return &deliver.Endorsement{Committee: e.Committee, Page: e.Page}
		case ok && from == "n3" && to == "n0" && slow == nil:
			slow = e
			return nil
		}
		return message
	}
	m.tell(ask(m.terms(m.now)), m.names...)
	for slow == nil {
		m.run(time.Millisecond)
	}
	m.run(5 * time.Millisecond) // n0 has its own, n2's and the forgery.
	answered := false
	m.heard = func(from string, _ wire.Value) { answered = answered || from == "n0" }
	m.send("n3", "n0", slow)
	if m.run(time.Millisecond); !answered {
		t.Error("n0 has had three good endorsements, and has no seal")
	}
}

func TestAVerdictOutwaitsSlowEndorsements(t *testing.T) {
	m := newModel(t, 4)
	var slow []input
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if _, ok := message.(*deliver.Endorsement); !ok {
			return message
		} else if to == "n0" {
			slow = append(slow, input{from, message})
		}
		return nil
	}
	answered := false
	m.heard = func(string, wire.Value) { answered = true }
	m.tell(ask(m.terms(m.now)), m.names...)
	m.run(3 * time.Second)
	m.members[0].inbox = append(m.members[0].inbox, slow...)
	if m.run(10 * time.Millisecond); !answered {
		t.Error("n0 has forgotten that it was asked")
	}
}

func TestSealsAreLoggedOnceAndTogether(t *testing.T) {
	slow.Medium(t)
	for name, c := range map[string]struct {
		size, authors, entries int
		fault                  func(*model)
	}{
		"a few payments":      {size: 1, authors: 1, entries: 5},
		"full blocks":         {size: 250, authors: 4, entries: 10}, // Such a block gives each member an equal share.
		"a member never logs": {size: 1, authors: 1, entries: 5, fault: func(m *model) { m.censored[1] = true }},
	} {
		m := newModel(t, 4)
		if c.fault != nil {
			c.fault(m)
		}
		authors, entries, logged, observations := map[string]bool{}, 0, 0, 0
		m.tamper = func(from, to string, message wire.Value) wire.Value {
			if e, ok := message.(*tally.Entry); ok && to == m.names[(e.Member+1)%4] && !m.censored[e.Member] {
				authors[from], entries, logged, observations = true, entries+1, logged+len(e.Carried.Batches), observations+len(e.Said())
			}
			return message
		}
		m.tell(&protocol.Arrivals{Payments: 1 << 20, Held: 1 << 20}, m.names...)
		for i := range 80 {
			var submits []*protocol.Submit
			for range c.size {
				submits = append(submits, unsigned(m.terms(m.now.Add(time.Minute))))
			}
			for _, name := range m.names {
				m.send("wallet", name, m.batches(submits, true, i/5%4)[0])
			}
			m.run(25 * time.Millisecond)
		}
		if m.run(10 * time.Second); logged != 80 || observations > 0 || entries > c.entries || len(authors) < c.authors {
			t.Errorf("%s: %v logged %d seals and %d observations, in %d entries", name, authors, logged, observations, entries)
		}
	}
}

func TestASealThatTheLogHasOvertakenIsNotLogged(t *testing.T) {
	m := newModel(t, 4)
	sealed, logged := false, false
	m.tamper = func(_, _ string, message wire.Value) wire.Value {
		if message, ok := message.(*tally.Entry); ok {
			logged = logged || len(message.Carried.Batches) > 0
		}
		return message
	}
	m.heard = func(_ string, heard wire.Value) { sealed = sealed || heard.(*protocol.Verdicts).Seal.Fast }
	for i := range 3 { // So that they publish at once, and vote too.
		m.members[i].inbox = append(m.members[i].inbox, input{"n3", node.Down{}})
	}
	m.tell(m.submit(m.terms(m.now.Add(time.Minute)), true), m.names...)
	if m.run(time.Second); !sealed || logged {
		t.Errorf("sealed: %v; logged: %v", sealed, logged)
	}
}

func TestASlowMemberIsWaitedForOnlyWhileTheLogIsNoQuicker(t *testing.T) {
	slow.Test(t)
	for _, c := range []struct {
		backlog   int
		sinceSeal time.Duration
		waits     bool
	}{{6000, 0, true}, {0, 0, false}, {6000, 3 * time.Second, false}} {
		s := newStory(t, 4)
		s.backlog(c.backlog)
		s.crowd(1, "1m", "accept")
		s.run(500*time.Millisecond + c.sinceSeal)
		s.expect(1, "execute by votes")

		slow, published := s.terms(s.now.Add(time.Minute)), false
		s.tamper = func(_, _ string, m wire.Value) wire.Value {
			if e, ok := m.(*tally.Entry); ok {
				published = published || slices.ContainsFunc(e.Said(), func(o tally.Observation) bool { return o.Details == slow.Details })
			}
			return m
		}
		s.do("stick", []string{"n3"})
		for _, name := range s.names {
			s.send("ledger", name, s.submit(slow, true)) // It has no backlog of its own to wait behind.
		}
		if s.run(600 * time.Millisecond); published == c.waits {
			t.Errorf("%+v: published is %v", c, published)
		}
	}
}
