package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// charters asks a member for its charters.
func (m *model) charters(member int) (charters *protocol.Charters) {
	m.heard = func(_ string, message wire.Value) { charters, _ = message.(*protocol.Charters) }
	m.send("ledger", m.names[member], &protocol.WatchCharters{})
	m.run(time.Millisecond)
	return charters
}

func TestTheCharterIsRenewedLongBeforeItLapses(t *testing.T) {
	m := newModel(t, 4)
	// One member's clock cannot stretch the charter.
	m.pool = append(m.pool, m.forge(3, tally.Entry{Renew: m.now.Add(1000 * time.Hour)}))
	for range 10 {
		m.run(time.Second)
		charter := m.charters(1).Charters[0]
		if left := charter.Until.Sub(m.now); !charter.Genuine() || left < 89*time.Minute || left > 130*time.Minute {
			t.Fatalf("a charter with %v left; genuine: %v", left, charter.Genuine())
		}
		m.now = m.now.Add(25 * time.Minute)
	}
}

func TestACommitteeHasNoCharterUntilItCanVote(t *testing.T) {
	m := newTampered(t, 4, func(_, _ string, m wire.Value) wire.Value {
		if _, ok := m.(*deliver.Endorsement); ok { // Members need these to catch up.
			return nil
		}
		return m
	})
	if len(m.charters(1).Charters) != 0 {
		t.Error("wallets would send it payments")
	}
	m.tamper = nil
	if m.run(time.Second); len(m.charters(1).Charters) != 1 {
		t.Error("it got none once it had caught up")
	}
}

func TestFoundingNeedsEveryMemberAndAFreeSeat(t *testing.T) {
	m := newModel(t, 4)
	found := func(c protocol.Committee) int {
		m.send("wallet", "n0", &protocol.Found{Committee: c})
		m.run(100 * time.Millisecond)
		seats := 0
		m.members[0].disk.Scan([]byte{byte(store.Seats)}, func([]byte) { seats++ })
		return seats
	}
	members := m.committee.Members
	stranger := append(firms.Members(keyOf("ledger").Public()), members[:3]...)
	slices.SortFunc(stranger, protocol.Member.Compare)
	for name, c := range map[string]protocol.Committee{
		"the same again":             m.committee,
		"a twin":                     {Members: members, Founded: 1},
		"the wrong size":             {Members: members[:3]},
		"a member that is no notary": {Members: stranger},
		"others only":                {Members: members[1:2]},
	} {
		if found(c) != 1 {
			t.Errorf("%s was founded", name)
		}
	}

	full := m.config("n0")
	full.Notary = &config.NotarySettings{MaxCommittees: 1}
	roomy := m.members[0].core
	m.members[0].core = notary.New(full, m.members[0].disk, func(protocol.Committee, protocol.PrivateKey, uint64) notary.Log { return m.members[0] }, protocol.Hash{1})
	if found(protocol.Committee{Members: members[:1]}) != 1 || m.charters(0).Willing {
		t.Error("a notary went beyond its limit")
	}
	if m.members[0].core = roomy; found(protocol.Committee{Members: members[:1]}) != 2 {
		t.Error("a notary with room took no second seat")
	}
}

func TestNobodyCanTakeEverySeat(t *testing.T) {
	m := newModel(t, 4)
	seats := func() (n int) {
		m.run(100 * time.Millisecond)
		m.members[0].disk.Scan([]byte{byte(store.Seats)}, func([]byte) { n++ })
		return n
	}
	alone := protocol.Committee{Members: m.committee.Members[:1]}
	m.send("ledger", "n0", &protocol.Found{Committee: alone})
	if seats() != 1 {
		t.Error("a ledger founded a committee")
	}

	// The first member of a new committee hears of it only from the rest.
	fresh := notary.New(m.config("n0"), memstore.New(), nil, protocol.Hash{1})
	for i, name := range m.names[1:] {
		vote := protocol.Vote{Member: i + 1, Signature: m.keys[name].Sign(m.committee.ID().Founding())}
		fresh.Step(m.now, name, &notary.Founding{Committee: m.committee, Founders: []protocol.Vote{vote}})
	}
	rollCall := func(e node.Envelope) bool { _, ok := e.Message.(*protocol.WatchCharters); return ok }
	if sent := slices.DeleteFunc(fresh.Ready(m.now).Send, rollCall); len(sent) > 0 {
		t.Errorf("notaries had another sign a founding: %+v", sent)
	}

	two := m.config("n0")
	two.Notary = &config.NotarySettings{MaxCommittees: 2}
	m.members[0].core.Step(m.now, "", node.Reload{Config: two})
	if m.send("wallet", "n0", &protocol.Found{Committee: alone}); seats() != 1 {
		t.Error("one wallet took both seats")
	}
}

func TestManyDeadlinesAreDecidedButAFloodIsCutOff(t *testing.T) {
	slow.Medium(t)
	m := newModel(t, 1)
	decided := 0
	m.heard = func(_ string, message wire.Value) { decided += len(message.(*protocol.Verdicts).Leaves) }
	const asked = 60 * protocol.MaxAsk
	for range asked / protocol.MaxAsk {
		var some []protocol.Terms
		for range protocol.MaxAsk {
			some = append(some, m.terms(m.now))
		}
		m.send("ledger", "n0", ask(some...))
	}
	if m.run(time.Second); decided < 20_000 || decided >= asked {
		t.Errorf("%d of %d were decided", decided, asked)
	}
}

// FuzzHostileMember has one member send any message to the others, and put
// anything into the log, signed or not. A timely payment must still execute.
func FuzzHostileMember(f *testing.F) {
	seed := newModel(f, 4)
	kinds := map[byte]int{}
	seed.tamper = func(_, _ string, m wire.Value) wire.Value {
		if data := wire.EncodeMessage(m); kinds[data[0]] < 3 {
			kinds[data[0]]++
			f.Add(data, false)
			f.Add(data, true)
		}
		return m
	}
	seed.tell(seed.submit(seed.terms(seed.now.Add(time.Minute)), true), seed.names...)
	seed.send("ledger", "n0", ask(seed.terms(seed.now)))
	seed.run(time.Second)
	seed.start(1, memstore.New())
	seed.floor = 2
	seed.run(time.Second)

	f.Fuzz(func(t *testing.T, data []byte, carrier bool) {
		s, liar := newStory(t, 4), map[bool]int{true: 3, false: 0}[carrier]
		s.do("payment", []string{"p", "1m"}) // The very payment that the seeds speak of.
		s.pool = append(s.pool, data)
		if message, err := wire.DecodeMessage(data); err == nil {
			if m, ok := message.(*protocol.Submit); ok && slices.ContainsFunc(m.Responses(), func(r protocol.Response) bool { return !r.Accept }) {
				t.Skip("a receiver may decline")
			}
			if e, ok := message.(*tally.Entry); ok {
				s.pool = append(s.pool, s.forge(liar, *e))
			}
			s.send(s.names[liar], "n1", &notary.Packet{Within: notary.Within{Committee: s.committee.ID()}, Data: data})
			for _, name := range s.names {
				s.members[1].inbox = append(s.members[1].inbox, input{"", &notary.Pruned{Within: notary.Within{Committee: s.committee.ID()}}})
				s.send(s.names[liar], name, message)
			}
		}
		for range 2 {
			s.run(50 * time.Millisecond)
			s.do("accept", []string{"p", "all"})
			s.run(450 * time.Millisecond)
		}
		if terms := s.named["p"]; !s.verdicts[terms.ID()] {
			t.Errorf("the payment did not execute: %v", s.told)
		}
	})
}
