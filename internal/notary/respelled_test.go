package notary_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A liar carries a genuine batch with genuine votes, but writes out a hash of zeros that the others leave out.
// One honest member never had the Submit. All three then restart with their disks intact.
func TestABatchThatIsSpelledAnotherWayGivesEveryMemberTheSamePage(t *testing.T) {
	const liar = 3
	s := newStory(t, 4)
	var votes []tally.Vote
	s.tamper = func(_, to string, m wire.Value) wire.Value {
		if v, ok := m.(*protocol.Votes); ok && v.Fast && to == s.names[liar] {
			votes = append(votes, tally.Vote{Member: v.Member, Roots: v.Roots, Signature: v.Signature})
		}
		return m
	}
	first := s.submit(s.terms(s.now.Add(time.Minute)), true)
	s.tell(first, s.names[:2]...)
	s.run(20 * time.Millisecond)
	answers := batch.Of(first)
	answers.Answers[0].Parties = new(protocol.Hash)
	s.pool = append(s.pool, s.forge(liar, tally.Entry{Carried: tally.Carried{Batches: []batch.Batch{*answers}, Votes: votes}}))
	s.kill(liar)
	s.run(50 * time.Millisecond)
	s.tell(ask(termsOf(first)), s.names...)
	if s.run(time.Second); !s.verdicts[idOf(first)] {
		t.Fatal("the liar's entry did not decide the payment")
	}
	pages := func(member int) (rows []byte) {
		s.members[member].disk.Scan([]byte{byte(store.Pages)}, func(row []byte) { rows = append(rows, row...) })
		return rows
	}
	if !bytes.Equal(pages(0), pages(2)) {
		t.Error("one log gave two honest members different pages")
	}

	s.restart(0, 1, 2)
	s.run(2 * time.Second)
	for member := range liar {
		if s.members[member].core.Status().Seats[0].Halted {
			t.Errorf("member %d has halted, though the log never forked", member)
		}
	}
	second := s.submit(s.terms(s.now.Add(time.Minute)), true)
	s.tell(second, s.names...)
	if s.run(2 * time.Second); !s.verdicts[idOf(second)] {
		t.Error("the committee decides nothing more")
	}
}
