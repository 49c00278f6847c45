package notary_test

import (
	"os"
	"testing"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/lab/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A liar is a faulty collector in n0's place. It keeps the seals that it gets from the log.
type liar struct {
	*model
	epoch notary.Batch
	votes map[protocol.Hash][]protocol.Vote
	seals []protocol.Seal
}

func newLiar(m *model) *liar {
	l := &liar{model: m, votes: map[protocol.Hash][]protocol.Vote{}}
	m.tamper = func(from, _ string, message wire.Value) wire.Value {
		if b, ok := message.(*notary.Batch); ok && l.epoch.Epoch == 0 {
			l.epoch = *b
		} else if e, ok := message.(*notary.Entry); ok && e.Flushed > l.epoch.Epoch && e.Flushed == e.Seen {
			l.epoch.Epoch, l.epoch.History = e.Seen, e.History
		} else if c, ok := message.(*notary.Countersignature); ok && c.Signed {
			l.gather(int(from[1]-'0'), c)
		}
		return message
	}
	m.tell(m.submit(m.terms(m.now.Add(time.Minute)), true), m.names...)
	m.run(time.Second)
	m.kill(0)
	l.seals = nil
	return l
}

func (l *liar) gather(member int, c *notary.Countersignature) {
	seal := protocol.Seal{Committee: l.committee.ID(), Unanimous: true, Height: l.epoch.Epoch, Root: c.Root}
	if l.votes[c.Root] == nil {
		l.votes[c.Root] = make([]protocol.Vote, len(l.names))
		l.votes[c.Root][0].Signature = l.keys["n0"].Sign(seal.Statement())
	}
	seal.Votes = l.votes[c.Root]
	if seal.Votes[member] = (protocol.Vote{Member: member, Signature: c.Signature}); seal.Genuine(&l.committee) {
		l.seals = append(l.seals, seal)
	}
}

// offer sends a batch. One that is not of the present epoch is observed, and not signed.
func (l *liar) offer(payments []*protocol.Submit, present bool, to ...string) {
	b := floods["batches"](l.cast, 0, payments)[0].(*notary.Batch)
	if present {
		b.Epoch, b.History, b.Hurry = l.epoch.Epoch, l.epoch.History, false
	}
	for _, name := range to {
		l.send("n0", name, b)
	}
}

// invent offers a batch of made-up payments. A member takes one such batch a second.
func (l *liar) invent(present bool, to ...string) (madeUp []protocol.Terms) {
	submits := l.makeUp(1000, l.now.Add(time.Hour))
	l.offer(submits, present, to...)
	l.run(10 * time.Millisecond)
	for _, m := range submits {
		madeUp = append(madeUp, m.Terms)
	}
	return madeUp
}

func (m *model) restart(members ...int) {
	for _, i := range members {
		m.kill(i)
		m.start(i, m.members[i].disk) // A real log syncs with each vote, and this one never.
	}
}

// The liar holds a seal on observations that were on the disks before its batch came. The others restart,
// one of them with an old disk, and the liar keeps their observations from the log but lets their flushes through.
func TestAMarkOnAnOlderObservationOutlivesARestart(t *testing.T) {
	s := newStory(t, 4)
	l := newLiar(s.model)
	old := s.members[3].disk.Synced()
	paid := s.submit(s.terms(s.now.Add(time.Second)), true)
	s.stalled = true
	s.tell(paid, s.names...)
	s.run(10 * time.Millisecond)
	l.offer([]*protocol.Submit{paid}, true, "n1", "n2", "n3")
	if s.run(10 * time.Millisecond); len(l.seals) == 0 {
		t.Fatal("the liar has no seal")
	}
	for i, disk := range []*memstore.Store{s.members[1].disk.Synced(), s.members[2].disk.Synced(), old} {
		s.kill(i + 1)
		s.start(i+1, disk)
	}
	for range 100 {
		s.run(modelBlock)
		var block [][]byte
		for _, data := range s.pool {
			if e := new(notary.Entry); wire.Decode(data, e) == nil && e.Observations == nil {
				block = append(block, data)
			}
		}
		s.blocks, s.pool = append(s.blocks, block), nil
	}
	if s.members[3].core.Status().Seats[0].CaughtUp {
		t.Error("n3 has caught up, and may now say no against the seal")
	}
	s.stalled = false
	if s.run(5 * time.Second); !s.decidedWithin(time.Second, "ledger", ask(paid.Terms), paid.Terms) {
		t.Error("there is no verdict")
	}
}

// While n2 is down, n3 cannot catch up without the liar, so nothing that n1 publishes is decided. The liar has
// n1 publish rumours, and then sign for as many more as it will. Then the power fails, and both need n1 to flush.
func TestRumoursLeaveRoomForAFlush(t *testing.T) {
	if os.Getenv("RELAY_SLOW") == "" {
		t.Skip("set RELAY_SLOW=1")
	}
	for _, rumours := range []int{1, 12} {
		l := newLiar(newModel(t, 4))
		l.kill(2)
		l.restart(3)
		l.run(time.Second)
		for range rumours {
			l.invent(false, "n1")
			l.run(time.Second)
		}
		l.run(28 * time.Second)
		for range 7 {
			l.invent(true, "n1")
			l.run(time.Second)
		}
		l.restart(1, 2, 3)
		l.run(10 * time.Second)
		if honest := l.terms(l.now.Add(time.Minute)); !l.decidedWithin(time.Second, "wallet", l.submit(honest, true), honest) {
			t.Errorf("%d,000 rumours: there is no verdict: %+v", rumours, l.members[2].core.Status().Seats[0])
		}
	}
}

// The liar has made-up payments sealed, and keeps the seals from the log. Left to go on, it filled each member's memory.
func TestSealsThatNeverReachTheLogKeepTheirRoom(t *testing.T) {
	if os.Getenv("RELAY_SLOW") == "" {
		t.Skip("set RELAY_SLOW=1")
	}
	l := newLiar(newModel(t, 4))
	for range 80 {
		l.invent(true, "n1", "n2", "n3")
		for _, seal := range l.seals {
			for _, name := range l.names[1:] {
				l.send("n0", name, &notary.Outcome{Within: notary.Within{Committee: seal.Committee}, Seal: seal})
			}
		}
		l.seals = nil
		l.run(time.Second)
	}
	if held := l.members[1].core.Status().Seats[0].Payments; held < 32_000 || held > 34_000 {
		t.Errorf("n1 holds %d payments, and the liar has room for 32,768", held)
	}
	if honest := l.terms(l.now); !l.decidedWithin(time.Second, "ledger", ask(honest), honest) {
		t.Error("there is no verdict")
	}
}

// A caller asks about each payment that the liar has made up for n1, so as to take over its room.
func TestACallerTakesNoMoreRoomFromTheCollectorThanItsOwn(t *testing.T) {
	if os.Getenv("RELAY_SLOW") == "" {
		t.Skip("set RELAY_SLOW=1")
	}
	l := newLiar(newModel(t, 4))
	l.stalled = true
	for range 80 {
		l.askAll("ledger", "n1", l.invent(true, "n1"), true)
		l.run(time.Second)
	}
	before := l.members[1].core.Status().Seats[0].Payments
	l.send("wallet", "n1", l.submit(l.terms(l.now.Add(time.Minute)), true))
	if l.run(10 * time.Millisecond); l.members[1].core.Status().Seats[0].Payments != before+1 {
		t.Errorf("with %d payments, n1 has no room for another caller's", before)
	}
}

// The liar and a caller tell each member of different payments, which it opens faster than the others take them up.
func TestRumoursLeaveRoomForOtherCallers(t *testing.T) {
	if os.Getenv("RELAY_SLOW") == "" {
		t.Skip("set RELAY_SLOW=1")
	}
	l := newLiar(newModel(t, 4))
	for range 40 {
		for _, name := range l.names[1:] {
			l.askAll("ledger", name, l.invent(false, name), true)
		}
		l.run(970 * time.Millisecond)
	}
	paid := map[protocol.PaymentID]bool{}
	l.heard = func(_ string, m wire.Value) {
		for _, p := range m.(*protocol.Verdicts).Proven {
			paid[p.Verdict.Payment] = true
		}
	}
	honest, unpaid := l.makeUp(2000, l.now.Add(time.Minute)), 0
	l.tell(&protocol.Arrivals{Payments: len(honest)}, l.names...)
	for _, m := range honest {
		m.Ledgers = []string{"L"}
		for _, name := range l.names {
			l.send("wallet", name, m)
		}
	}
	l.run(time.Second)
	for _, m := range honest {
		if !paid[m.Terms.ID()] {
			unpaid++
		}
	}
	if unpaid > 0 {
		t.Errorf("after a second, %d of %d have no verdict", unpaid, len(honest))
	}
}
