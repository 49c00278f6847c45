package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A candidate is n0 of four, alone and with an empty disk.
type candidate struct {
	*model
	*notary.Notary
}

func newCandidate(t *testing.T, settings config.NotarySettings) candidate {
	m := newModel(t, 4)
	c := m.config("n0")
	c.Notary = &settings
	return candidate{m, notary.New(c, memstore.New(), func(protocol.Committee, protocol.PrivateKey, uint64) notary.Log { return m.members[0] }, protocol.Hash{1})}
}

// answers reports whether a message, after any pledge has lapsed, gets one of some kind in return.
func answers[M wire.Value](c candidate, from string, m wire.Value) bool {
	c.now = c.now.Add(time.Minute)
	c.sends()
	c.Step(c.now, from, m)
	return slices.ContainsFunc(c.sends(), func(e node.Envelope) bool { _, ok := e.Message.(M); return ok })
}

// sends returns what the candidate has to say, once the others have answered its roll call with no seat.
func (c candidate) sends() []node.Envelope {
	sent := synced(c.Notary, c.now)
	for _, e := range sent {
		if _, ok := e.Message.(*protocol.WatchCharters); ok {
			c.Step(c.now, e.To, new(protocol.Charters))
		}
	}
	return append(sent, synced(c.Notary, c.now)...)
}

// synced returns what a core sends in a round, if its syncs take no time.
func synced(core *notary.Notary, now protocol.Instant) []node.Envelope {
	effects := core.Ready(now)
	if len(effects.Jobs) == 0 {
		return effects.Send
	}
	for _, job := range effects.Jobs {
		result, _ := job() // A store in memory does not fail.
		core.Step(now, "", result)
	}
	return append(effects.Send, synced(core, now)...)
}

// A faulty member holds back its signature until n0 is full, and then starts the committee.
func TestANotarySitsWhereverItHasSigned(t *testing.T) {
	c := newCandidate(t, config.NotarySettings{MaxCommittees: 1})
	if !answers[*notary.Founding](c, "wallet", &protocol.Found{Committee: c.committee}) {
		t.Fatal("it did not sign")
	}
	alone := protocol.Committee{Members: c.committee.Members[:1]}
	founded := func(committee protocol.Committee) *notary.Founding {
		m := &notary.Founding{Committee: committee}
		for i := range committee.Members {
			m.Founders = append(m.Founders, protocol.Vote{Member: i, Signature: c.keys[c.names[i]].Sign(committee.ID().Founding())})
		}
		return m
	}
	if c.Step(c.now, "n0", founded(alone)); c.Status().Willing {
		t.Fatal("it is not full")
	}
	if !answers[*notary.Stranger](c, "n1", &notary.Packet{Within: notary.Within{Committee: c.committee.ID()}}) {
		t.Error("it did not ask about a committee that calls it")
	}
	if c.Step(c.now, "n1", founded(c.committee)); len(c.Status().Seats) != 2 {
		t.Error("it left a committee that it had founded a member short")
	}
}

func TestAWalletCannotHoardSignatures(t *testing.T) {
	c := newCandidate(t, config.NotarySettings{MaxCommittees: 3})
	for _, generation := range []uint64{0, 1, 2, 3, 4, 2} {
		committee := protocol.Committee{Members: c.committee.Members, Founded: protocol.Instant(generation)}
		if signed := answers[*notary.Founding](c, "wallet", &protocol.Found{Committee: committee}); signed != (generation < 3) {
			t.Errorf("generation %d was signed: %v", generation, signed)
		}
	}
}

func TestOnlyListedFoundersTakeSeats(t *testing.T) {
	for _, founder := range []string{"wallet", "another"} {
		c := newCandidate(t, config.NotarySettings{MaxCommittees: 3, Founders: []string{founder}})
		c.Step(c.now, "wallet", &protocol.WatchCharters{})
		willing := c.Ready(c.now).Send[0].Message.(*protocol.Charters).Willing
		signed := answers[*notary.Founding](c, "wallet", &protocol.Found{Committee: c.committee})
		if listed := founder == "wallet"; willing != listed || signed != listed {
			t.Errorf("with %s listed, willing is %v and signed %v", founder, willing, signed)
		}
	}
}

func TestRepeatingABatchGainsNoTime(t *testing.T) {
	s := newStory(t, 4)
	batch := s.submit(s.terms(s.now.Add(time.Minute)), true)
	s.do("stick", []string{"n0"})
	for range 5 { // As long as when it is sent once: see liars.txt.
		s.tell(batch, s.names...)
		s.run(100 * time.Millisecond)
	}
	if !s.verdicts[idOf(batch)] {
		t.Error("the payment is still waiting")
	}
}

// A faulty member completes every founding that one wallet has had signed, and the notary restarts again and again.
func TestOneWalletCannotKeepOthersFromFounding(t *testing.T) {
	const seats = 4
	c, disk := newCandidate(t, config.NotarySettings{}), memstore.New()
	c.network.Members = append(c.network.Members, config.Member{Name: "other", Role: config.Wallet, Ledger: "M", Key: keyOf("other").Public()})
	c.network.Ledgers = append(c.network.Ledgers, config.Ledger{ID: "M"})
	if err := c.network.Index(); err != nil {
		t.Fatal(err)
	}
	restart := func() {
		settings := c.config("n0")
		settings.Notary = &config.NotarySettings{MaxCommittees: seats}
		c.Notary = notary.New(settings, disk, func(protocol.Committee, protocol.PrivateKey, uint64) notary.Log { return c.members[0] }, protocol.Hash{1})
	}
	var hoard []protocol.Committee
	for generation := range uint64(100) {
		if generation%seats == 0 {
			restart()
		}
		committee := protocol.Committee{Members: c.committee.Members, Founded: protocol.Instant(generation)}
		if answers[*notary.Founding](c, "wallet", &protocol.Found{Committee: committee}) {
			hoard = append(hoard, committee)
		}
	}
	if len(hoard) != 4*seats {
		t.Errorf("it has had %d foundings signed", len(hoard))
	}
	for _, committee := range hoard {
		m := &notary.Founding{Committee: committee}
		for i, name := range c.names {
			m.Founders = append(m.Founders, protocol.Vote{Member: i, Signature: c.keys[name].Sign(committee.ID().Founding())})
		}
		c.Step(c.now, "n1", m)
	}
	restart()
	for _, wallet := range []string{"wallet", "other"} {
		answers[*notary.Founding](c, wallet, &protocol.Found{Committee: protocol.Committee{Members: c.committee.Members[:1]}})
		if founded := len(c.Status().Seats) > len(hoard); founded != (wallet == "other") {
			t.Errorf("%s has founded a committee: %v", wallet, founded)
		}
	}
}

func TestOtherMembersSignaturesHoldNoSeats(t *testing.T) {
	c := newCandidate(t, config.NotarySettings{MaxCommittees: 2})
	for generation := range uint64(2) {
		committee := protocol.Committee{Members: c.committee.Members, Founded: protocol.Instant(generation)}
		vote := protocol.Vote{Member: 1, Signature: c.keys["n1"].Sign(committee.ID().Founding())}
		c.Step(c.now, "n1", &notary.Founding{Committee: committee, Founders: []protocol.Vote{vote}})
	}
	if c.Step(c.now, "wallet", &protocol.Found{Committee: protocol.Committee{Members: c.committee.Members[:1]}}); len(c.Status().Seats) != 1 {
		t.Error("one member has kept a wallet from founding a committee")
	}
}
