package notary_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// openHeavyTallies has a faulty member open as many tallies as it may, each as large as it can be. The receiver's key is
// its own, the deadline is a year off, and it shows nobody the consents, so the other members never have anything to say of them.
func (m *model) openHeavyTallies(member int) {
	receiver := keyOf(fmt.Sprint("made up by ", member))
	for range tally.MaxOpen / protocol.MaxAnswers {
		terms, verdicts := make([]protocol.Terms, protocol.MaxAnswers), make([]protocol.Verdict, protocol.MaxAnswers)
		for i := range terms {
			terms[i] = m.terms(m.now.Add(365 * 24 * time.Hour))
			terms[i].Receiver, terms[i].Consents = receiver.Public().Key(), protocol.Hash{1}
			verdicts[i] = protocol.Verdict{Payment: terms[i].ID(), Execute: true}
		}
		tree := protocol.NewTree(verdicts)
		signature, e := receiver.Sign(protocol.Answers(tree.Root())), tally.Entry{}
		for i := range terms {
			e.Observations = append(e.Observations, tally.Observe(&terms[i], tally.Accepted, &protocol.Proof{Path: tree.Path(i), Signature: signature}))
		}
		m.pool = append(m.pool, m.forge(member, e))
		m.run(modelBlock)
	}
}

// n0 and n1 of seven are faulty. They keep the log going, at a block every 40 ms, which is slower than the real one, and endorse
// nothing. n2 is stopped for 15 s, and starts again with its disk intact. Every honest member is then needed for a seal.
//
// The trick is only that, asked which checkpoints there are, the two name the oldest that the honest members keep, and answer first.
// They send no piece, and delay none. In the control they do all the rest.
func TestFaultyMembersCannotKeepARestartedOneFromCatchingUp(t *testing.T) {
	slow.Heavy(t)
	const gap, watched = 40 * time.Millisecond, 60 * time.Second
	for _, trick := range []bool{false, true} {
		t.Run(fmt.Sprint("trick=", trick), func(t *testing.T) {
			m := newModel(t, 7)
			for liar := range 2 {
				m.members[liar].core = nil
				m.openHeavyTallies(liar)
			}
			// The liars count the log too, so they know which checkpoints an honest member has. Here they read that off the first honest answer.
			m.tamper = func(from, to string, message wire.Value) wire.Value {
				if piece, ok := message.(*statesync.Piece); ok && trick && from == "n3" && len(piece.Checkpoints) > 0 {
					for _, liar := range m.names[:2] {
						m.members[2].inbox = append(m.members[2].inbox, input{liar, &statesync.Piece{Fetch: piece.Fetch, Checkpoints: piece.Checkpoints[:1]}})
					}
				}
				return message
			}
			busy := func() {
				m.pool = append(m.pool, []byte("junk"))
				m.run(gap)
				for _, it := range m.members {
					_ = it.disk.Sync() // As a real log does with each vote.
				}
			}

			m.kill(2)
			for range 15 * time.Second / gap {
				busy()
			}
			m.start(2, m.members[2].disk)

			lapsed, decided := m.terms(m.now), false
			m.heard = func(_ string, heard wire.Value) { _, ok := heard.(*protocol.Verdicts); decided = decided || ok }
			for tick := time.Duration(0); tick < watched/gap && !decided; tick++ {
				if busy(); tick%25 == 0 {
					m.tell(ask(lapsed), m.names...)
				}
			}
			if late, seat := m.now.Sub(lapsed.Deadline), m.members[2].core.Status().Seats[0]; !decided {
				t.Errorf("%v after its deadline the payment has no certificate; n2 is at height %d of %d, and has caught up: %v",
					late, seat.Height, len(m.blocks), seat.CaughtUp)
			} else {
				t.Logf("decided after %v", late)
			}
		})
	}
}

// However many blocks come while a member fetches, what it was offered is still there. It is not kept for ever.
func TestWhatWasOfferedIsKeptWhileItIsFetched(t *testing.T) {
	m := newModel(t, 4)
	grow := func() {
		for range (statesync.Kept + 1) * statesync.Every {
			m.pool = append(m.pool, []byte("junk"))
			m.run(modelBlock)
		}
	}
	fetch := func(height uint64) (piece *statesync.Piece) {
		m.tamper = func(_, _ string, message wire.Value) wire.Value {
			if p, ok := message.(*statesync.Piece); ok {
				piece = p
			}
			return message
		}
		m.send("n1", "n0", &statesync.Fetch{Committee: m.committee.ID(), Height: height})
		m.run(time.Millisecond)
		return piece
	}
	grow()
	oldest := fetch(0).Checkpoints[0].Height
	grow()
	if len(fetch(oldest).Data) == 0 {
		t.Error("the checkpoint is gone")
	}
	fetch(0)
	grow()
	if kept := m.members[0].keep; kept > oldest {
		t.Errorf("the checkpoint was of block %d, and those below %d are gone", oldest, kept)
	}
	m.now = m.now.Add(time.Minute)
	grow()
	if len(fetch(oldest).Data) != 0 || m.members[0].keep <= oldest {
		t.Error("it is still kept a minute later")
	}
}
