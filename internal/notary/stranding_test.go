package notary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// These tests are of ways to hold up a verdict, or a member, for good. Each has a control, without the trick.

// The receiver's wallet names no ledger, so only the liar gathers the seal, and can have the receiver paid with it.
// The liar then keeps asking for endorsements of that page, while a connector's ledger asks for the verdict.
func TestALiarCannotKeepAPageFromBeingSealed(t *testing.T) {
	for _, trick := range []bool{false, true} {
		s := newStory(t, 4)
		s.kill(0)
		var page uint64
		s.tamper = func(_, _ string, m wire.Value) wire.Value {
			if e, ok := m.(*deliver.Endorsement); ok {
				page = e.Page
			}
			return m
		}
		paid := s.makeUp(1, s.now.Add(5*time.Second))[0]
		s.tell(paid, s.names...)
		s.run(4 * time.Second)
		for tick := range 300 {
			for i := 1; trick && i < 4; i++ {
				s.send("n0", s.names[i], &deliver.Endorsement{Committee: s.committee.ID(), Page: page, Reply: true})
			}
			if s.run(100 * time.Millisecond); tick%10 == 9 {
				s.tell(ask(termsOf(paid)), s.names...)
			}
		}
		if !s.verdicts[idOf(paid)] {
			t.Errorf("trick %v: the ledger has asked for 30 s, and has no certificate", trick)
		}
	}
}

// A caller tells members of payments that the others have not heard of, and then the power fails everywhere.
// No member may observe until others have flushed, so nothing that they flush can be decided meanwhile.
func TestACommitteeWithABacklogComesBackFromAPowerCut(t *testing.T) {
	slow.Test(t)
	for _, c := range []struct {
		payments int
		told     []string
		silent   int
	}{
		{100, []string{"n0", "n1", "n2", "n3"}, -1},
		{12_000, []string{"n0", "n1", "n2", "n3"}, -1},
		{30_000, []string{"n1"}, 0},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			m := newModel(t, 4)
			for _, name := range c.told {
				m.askAll("ledger", name, m.lapses(c.payments), false)
			}
			m.run(10 * time.Millisecond)
			for i, it := range m.members {
				if m.kill(i); i != c.silent {
					m.start(i, it.disk.Synced())
				}
			}
			m.run(8 * time.Second)
			honest := m.terms(m.now.Add(time.Minute))
			if !m.decidedWithin(time.Second, "wallet", m.submit(honest, true), honest) {
				t.Errorf("there is no verdict: %+v", m.members[2].core.Status().Seats[0])
			}
		})
	}
}

// A faulty proposer puts old entries of the honest members ahead of their new ones. It keeps the
// log going with entries of its own, so that it is its turn again whenever they have something to say.
func TestOldEntriesDoNotSilenceTheirAuthors(t *testing.T) {
	for _, trick := range []bool{false, true} {
		m := newModel(t, 4)
		m.kill(0)
		old := map[string][]byte{}
		m.tamper = func(from, _ string, message wire.Value) wire.Value {
			if e, ok := message.(*tally.Entry); ok && len(e.Said()) > 300 && old[from] == nil {
				old[from] = wire.Encode(e)
			}
			return message
		}
		lapses := m.lapses(1000)
		for _, name := range m.names {
			m.askAll("ledger", name, lapses, false)
		}
		m.run(time.Second)
		if old["n1"] == nil || old["n2"] == nil {
			t.Fatal("there is nothing to replay")
		}

		victim, decided := m.terms(m.now), false
		m.stalled = true // The blocks are made here.
		m.heard = func(string, wire.Value) { decided = true }
		m.tell(ask(victim), m.names...)
		for end := m.now.Add(10 * time.Second); m.now < end && !decided; {
			m.run(200 * time.Millisecond) // Within its time to propose.
			if trick {
				m.pool = slices.Concat(slices.Repeat([][]byte{old["n1"], old["n2"]}, 8), m.pool)
			}
			for range 4 { // Its own block, and then each honest member's.
				m.blocks, m.pool = append(m.blocks, m.pool), nil
				m.run(30 * time.Millisecond)
			}
		}
		if late := m.now.Sub(victim.Deadline); late > time.Second {
			t.Errorf("trick %v: after %v, decided is %v", trick, late, decided)
		}
	}
}

// A wallet has one member vote for made-up payments, and a faulty member asks for flushes, for over a minute.
// Then the other two restart, and each needs that member to flush.
func TestMadeUpPaymentsDoNotHoldUpAFlush(t *testing.T) {
	slow.Heavy(t)
	for _, trick := range []bool{false, true} {
		m := newLiar(newModel(t, 4))
		for life := uint64(2); trick && life < 75; life++ {
			for batches := map[bool]int{true: 30, false: 1}[life == 2]; batches > 0; batches-- {
				m.invent(true, "n1")
			}
			join := &tally.Entry{Committee: m.committee.ID(), Life: life, Nonce: protocol.Hash{byte(life)}}
			join.Signature = m.keys["n0"].Sign(join.Digest())
			m.pool = append(m.pool, wire.Encode(join))
			m.run(time.Second)
		}
		for _, i := range []int{2, 3} {
			m.kill(i)
			m.start(i, m.members[i].disk.Synced())
		}
		m.run(2 * time.Second)
		if honest := m.terms(m.now); !m.decidedWithin(2*time.Second, "ledger", ask(honest), honest) {
			t.Errorf("trick %v: there is no verdict: %+v", trick, m.members[2].core.Status().Seats[0])
		}
	}
}

// A liar keeps the log busy, offers only the checkpoint that is about to be dropped, and sends each piece just in time.
// It answers second, so that it is the one whose word makes f+1.
func TestASlowSourceCannotKeepAMemberOut(t *testing.T) {
	slow.Test(t)
	for _, trick := range []bool{false, true} {
		s := newStory(t, 4)
		s.kill(1)
		for range 8 { // These make a checkpoint of three pieces.
			open := make([]tally.Observation, 3800)
			for i := range open {
				open[i] = tally.Observe(new(s.terms(s.now.Add(time.Hour))), tally.Lapsed, nil)
			}
			s.pool = append(s.pool, s.forge(0, tally.Entry{Observations: open}))
			s.run(modelBlock)
		}
		s.do("blocks", []string{"400"})
		held := map[protocol.Instant][]input{}
		s.tamper = func(from, _ string, m wire.Value) wire.Value {
			piece, ok := m.(*statesync.Piece)
			if !ok || !trick || from == "n2" {
				return m
			}
			delay := 10 * time.Millisecond
			if from == "n0" && piece.Checkpoints != nil {
				piece.Checkpoints, delay = piece.Checkpoints[:1], 5*time.Millisecond
			} else if from == "n0" {
				delay = 480 * time.Millisecond
			}
			held[s.now.Add(delay)] = append(held[s.now.Add(delay)], input{from, piece})
			return nil
		}
		s.start(1, s.members[1].disk.Synced())
		caughtUp := func() bool { return s.members[1].core.Status().Seats[0].CaughtUp }
		for end := s.now.Add(30 * time.Second); s.now < end && !caughtUp(); s.run(time.Millisecond) {
			s.members[1].inbox = append(s.members[1].inbox, held[s.now]...)
			s.members[0].Offer(0, []byte("junk"))
		}
		if !caughtUp() {
			t.Errorf("trick %v: it has not caught up in 30 s", trick)
		}
	}
}

// A wallet offers one member more batches than the count has room for, and then every member restarts.
func TestAFlushHasRoomForAllThatAMemberHasSigned(t *testing.T) {
	slow.Test(t)
	l := newLiar(newModel(t, 4))
	l.stalled = true
	for range 30 {
		l.invent(true, "n1")
	}
	l.run(100 * time.Millisecond)
	l.pool, l.stalled = nil, false
	for i := 1; i < 4; i++ {
		l.kill(i)
		l.start(i, l.members[i].disk.Synced())
	}
	l.run(2 * time.Second)
	seat, signed := l.members[2].core.Status().Seats[0], len(l.votes)
	if signed < 8 || !seat.CaughtUp || seat.Payments < 232*signed {
		t.Errorf("n1 signed %d batches, and n2 is at %+v", signed, seat)
	}
}

// A wallet keeps asking one member to found another committee, and that member tells the others each time.
// They charge it for that, from the same allowance as for the snapshot that it needs.
func TestAWalletCannotUseUpAMembersAllowance(t *testing.T) {
	for _, trick := range []bool{false, true} {
		s := newStory(t, 7)
		s.kill(0)
		s.kill(1)
		s.do("blocks", []string{"400"})
		s.start(1, s.members[1].disk.Synced())
		keys := s.committee.Members
		other := &protocol.Found{Committee: protocol.Committee{Members: []protocol.Member{keys[1], keys[4], keys[5], keys[6]}}}
		for i := 0; trick && i < 500; i++ {
			s.send("wallet", "n1", other)
		}
		for range 1000 {
			if s.run(5 * time.Millisecond); trick {
				s.send("wallet", "n1", other)
			}
		}
		if !s.members[1].core.Status().Seats[0].CaughtUp {
			t.Errorf("trick %v: it has not caught up in 5 s", trick)
		}
	}
}
