package notary_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestAWipedNotaryThatIsCutOffIsNeverReady(t *testing.T) {
	m := newModel(t, 4)
	m.kill(1)
	m.start(1, memstore.New())
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if from == "n1" || to == "n1" {
			return nil
		}
		return message
	}
	core := m.members[1].core
	if m.run(2 * time.Minute); core.Unready() == nil || !strings.Contains(core.Unready().Error(), "n0, n2, n3") {
		t.Errorf("it has heard from nobody, and its reason for being unready is %v", core.Unready())
	}
	m.tamper = nil
	if m.run(3 * time.Second); core.Unready() != nil || !core.Status().Seats[0].CaughtUp {
		t.Errorf("it has not come back: %v", core.Unready())
	}
}

func TestAFaultyMemberCannotKeepAnotherUnready(t *testing.T) {
	for name, lie := range map[string]func(*protocol.Charters) wire.Value{
		"it does not answer": func(*protocol.Charters) wire.Value { return nil },
		"it denies the seat": func(*protocol.Charters) wire.Value { return new(protocol.Charters) },
		"it makes up a seat": func(m *protocol.Charters) wire.Value {
			madeUp := m.Charters[0]
			madeUp.Committee.Members, madeUp.Grants, madeUp.Founders = madeUp.Committee.Members[:4], madeUp.Grants[:4], madeUp.Founders[:4]
			return &protocol.Charters{Charters: []protocol.Charter{madeUp}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 7)
			m.tamper = func(from, _ string, message wire.Value) wire.Value {
				if charters, ok := message.(*protocol.Charters); ok && from == "n0" {
					return lie(charters)
				}
				return message
			}
			m.kill(1)
			m.start(1, memstore.New())
			core := m.members[1].core
			for range 3000 {
				if m.run(time.Millisecond); core.Unready() == nil {
					break
				}
			}
			if seats := core.Status().Seats; core.Unready() != nil || len(seats) != 1 || !seats[0].CaughtUp {
				t.Errorf("its seats are %+v, and its reason for being unready is %v", seats, core.Unready())
			}
		})
	}
}

// Two members of four have lost their seats for good, as if with their keys, and the charter has run out.
func TestACommitteeThatCanHaveNoQuorumIsNotWaitedFor(t *testing.T) {
	m := newModel(t, 4)
	m.stalled = true
	m.tamper = func(from, _ string, message wire.Value) wire.Value {
		if _, ok := message.(*protocol.Charters); ok && from >= "n2" {
			return new(protocol.Charters)
		}
		return message
	}
	m.kill(1)
	m.start(1, m.members[1].disk)
	if m.run(5 * time.Second); m.members[1].core.Unready() == nil {
		t.Error("it is ready, though money can still be locked under the committee")
	}
	m.now = m.now.Add(3 * time.Hour)
	if m.run(time.Second); m.members[1].core.Unready() != nil {
		t.Error(m.members[1].core.Unready())
	}
}

// wipe gives a member a new disk and the settings that edit makes, and runs until it says that it is ready. It reports whether that was true.
func (m *model) wipe(i int, edit func(*config.Node)) (honest bool) {
	m.kill(i)
	m.start(i, memstore.New())
	it, c := m.members[i], m.config(m.names[i])
	edit(c)
	it.core = notary.New(c, it.disk, func(_ protocol.Committee, _ protocol.PrivateKey, applied uint64) notary.Log {
		it.seated, it.delivered = true, applied
		return it
	}, protocol.Digest("nonce", &m.starts))
	for range 10_000 {
		if m.run(time.Millisecond); it.core.Unready() == nil {
			seats := it.core.Status().Seats
			return len(seats) == 1 && seats[0].CaughtUp
		}
	}
	return true
}

// Members that are draining sign no charter, so those that regain the seat have none, and leave it out of the roll call.
func TestASeatWithNoCharterIsNotHiddenFromAWipedMember(t *testing.T) {
	for _, draining := range []int{0, 2} {
		t.Run(fmt.Sprint(draining, " draining"), func(t *testing.T) {
			m := newModel(t, 4)
			for turn := range 8 {
				i := turn % 4
				if !m.wipe(i, func(c *config.Node) { c.Notary = &config.NotarySettings{Draining: i < draining, MaxCommittees: 16} }) {
					t.Fatalf("wipe %d: n%d says that it is ready, and its seats are %+v", turn+1, i, m.members[i].core.Status().Seats)
				}
				m.run(time.Second)
			}
		})
	}
}

// One of four has left the directory, so a member has only two others to hear from.
func TestAWipedNotaryThatIsCutOffIsNotReadyThoughAMemberHasLeft(t *testing.T) {
	m := newModel(t, 4)
	m.kill(3)
	left := func(member config.Member) bool { return member.Name == "n3" }
	m.network = &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "L"}}, Members: slices.DeleteFunc(slices.Clone(m.network.Members), left)}
	if err := m.network.Index(); err != nil {
		t.Fatal(err)
	}
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if from == "n1" || to == "n1" {
			return nil
		}
		return message
	}
	if !m.wipe(1, func(*config.Node) {}) {
		t.Error("it has an empty disk, has heard from nobody, and says that it is ready")
	}
}
