package notary_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/maystop"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// restartWithout restarts n0 with a directory that lacks some notaries, and may have their expulsions. The log stands still.
func (m *model) restartWithout(disk *memstore.Store, expelled bool, names ...string) {
	whole, keeper := m.network, keyOf("keeper")
	old := &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "L"}}, Signed: directory.New(keeper.Public(), nil)}
	var news protocol.Directory
	for _, member := range whole.Members {
		if !slices.Contains(names, member.Name) {
			old.Members = append(old.Members, member)
		} else if expelled {
			news.Admissions = append(news.Admissions, old.Signed.Admission(keeper, member.Name, member.Identity(), false))
		}
	}
	var err error
	if old.Signed, err = old.Signed.With(&news, directory.Operator); err != nil {
		m.t.Fatal(err)
	}
	if err := old.Index(); err != nil {
		m.t.Fatal(err)
	}
	m.network, m.stalled = old, true
	m.kill(0)
	m.start(0, disk)
	m.network = whole
}

// readyWithin reports whether n0 says at any moment that it is ready.
func (m *model) readyWithin(d time.Duration) (ready bool) {
	for range d / time.Millisecond {
		m.run(time.Millisecond)
		ready = ready || m.members[0].core.Unready() == nil
	}
	return ready
}

func TestOnlyAnExpulsionShowsThatAMemberHasLeft(t *testing.T) {
	for name, test := range map[string]struct{ wiped, expelled, ended, ready bool }{
		"unknown":                            {},
		"unknown, wiped":                     {wiped: true},
		"unknown, wiped, the charter ended":  {wiped: true, ended: true},
		"expelled":                           {expelled: true, ready: true},
		"expelled, wiped":                    {expelled: true, wiped: true}, // They may have been admitted again.
		"expelled, wiped, the charter ended": {expelled: true, wiped: true, ended: true, ready: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 4)
			disk := m.members[0].disk
			if test.wiped {
				disk = memstore.New()
			}
			if test.ended {
				m.now = m.now.Add(3 * time.Hour)
			}
			m.restartWithout(disk, test.expelled, "n2", "n3")
			if ready := m.readyWithin(3 * time.Second); ready != test.ready {
				t.Errorf("it says that it is ready: %v. Its seats are %+v", ready, m.members[0].core.Status().Seats)
			}
		})
	}
}

// The only other notary that n0's file lists says that they share no seat.
func TestAWipedNotaryWaitsForADirectoryThatDiffers(t *testing.T) {
	m := newModel(t, 4)
	m.kill(1)
	m.deliver = func(int) []input { return nil }
	m.restartWithout(memstore.New(), false, "n2", "n3")
	m.members[0].seated = true // No log calls it.
	m.members[0].inbox = []input{{"n1", node.Differs{}}, {"n1", new(protocol.Charters)}}
	if m.readyWithin(time.Second) {
		t.Error("it is ready before it can have heard of the other members")
	}
	m.members[0].inbox = []input{{"n1", node.Differs{}}}
	if !m.readyWithin(1100 * time.Millisecond) {
		t.Error("a liar keeps it unready")
	}
}

func TestAWipedNotaryWhoseFileListsNoOtherIsNotReady(t *testing.T) {
	m := newModel(t, 4)
	m.restartWithout(memstore.New(), false, "n1", "n2", "n3")
	m.members[0].core.DoubtDirectory(func() error { return nil })
	if m.readyWithin(3 * time.Second) {
		t.Error("it has forgotten its seat, and says that it is ready")
	}
}

func TestAWipedNotaryWaitsForItsDirectoryToBeConfirmed(t *testing.T) {
	for name, test := range map[string]struct {
		unknown, confirming []string
		ready               bool
	}{
		"the only notary that it knows is silent":   {unknown: []string{"n2", "n3"}},
		"the only notary that it knows confirms":    {unknown: []string{"n2", "n3"}, confirming: []string{"n1"}},
		"it knows no notary, and a ledger confirms": {unknown: []string{"n1", "n2", "n3"}, confirming: []string{"ledger"}},
		"two notaries list firms that it lacks":     {confirming: []string{"n1", "ledger"}},
		"one notary does, and may be lying":         {confirming: []string{"n1", "n2"}, ready: true},
	} {
		t.Run(name, func(t *testing.T) {
			m, confirmed := newUnfounded(t, 4), false
			m.restartWithout(memstore.New(), false, test.unknown...)
			it := m.members[0]
			it.core.DoubtDirectory(func() error { confirmed = true; return nil })
			for _, member := range test.confirming {
				it.inbox = append(it.inbox, input{member, node.Covered{}})
			}
			if m.readyWithin(time.Second) {
				t.Error("it has not waited for the others")
			}
			if ready := m.readyWithin(5 * time.Second); ready != test.ready || confirmed != test.ready {
				t.Errorf("ready: %v, confirmed: %v", ready, confirmed)
			}
		})
	}
}

// The ledger has lost its disk too, and has the same old file. Nobody else can be reached.
func TestAWipedNotaryIsNotMisledByAMemberThatKnowsNoMore(t *testing.T) {
	m := newModel(t, 4)
	m.restartWithout(memstore.New(), false, "n1", "n2", "n3")
	m.members[0].core.DoubtDirectory(func() error { return nil })
	m.members[0].inbox = []input{{"ledger", node.Covered{}}}
	if m.readyWithin(3 * time.Second) {
		t.Error("it has forgotten its seat, and says that it is ready")
	}
}

// mayStop has a member ask its peers, and gives them time to answer.
func (m *model) mayStop(i int) error {
	m.starts++
	m.members[i].core.AskPeers(protocol.Digest("poll", &m.starts))
	m.run(300 * time.Millisecond)
	return m.members[i].core.MayStop()
}

// n0's disk and file are older than the committee, so nothing that it has can tell it of its seat.
func TestTheNextNotaryMayNotStopWhileOneHasForgottenItsSeat(t *testing.T) {
	m := newModel(t, 4)
	if err := m.mayStop(1); err != nil {
		t.Fatalf("in a sound committee: %v", err)
	}
	m.restartWithout(memstore.New(), false, "n1", "n2", "n3")
	if !m.readyWithin(time.Second) {
		t.Fatal("n0 knows that it is not ready, which is not the case that was meant")
	}
	if err := m.mayStop(1); err == nil || !strings.HasSuffix(err.Error(), ": n0") {
		t.Errorf("while n0 has no seat, n1 says: %v", err)
	}
	m.kill(0)
	m.start(0, memstore.New())
	m.run(time.Second)
	if err := m.mayStop(1); err == nil {
		t.Error("n1 may stop while n0 has its seat, and has not caught up")
	}
	m.stalled = false
	m.run(2 * time.Second)
	if err := m.mayStop(1); err != nil {
		t.Errorf("once n0 has caught up: %v", err)
	}
}

func TestANotaryMayStopOnlyIfAQuorumIsLeft(t *testing.T) {
	m := newModel(t, 7)
	var earlier []input
	m.tamper = func(from, _ string, message wire.Value) wire.Value {
		if _, ok := message.(*maystop.Answer); ok {
			earlier = append(earlier, input{from, message})
		}
		return message
	}
	m.kill(6)
	if err := m.mayStop(0); err != nil {
		t.Errorf("with five others up: %v", err)
	}
	m.kill(5)
	m.members[0].inbox = append(m.members[0].inbox, earlier...) // They come again, after the next question.
	if m.mayStop(0) == nil {
		t.Error("it may stop with four others up")
	}
}
